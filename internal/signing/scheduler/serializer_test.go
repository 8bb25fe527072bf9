package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// singleWorker runs its tasks in order, on the test's goroutine.
type singleWorker struct {
	System
	tasks []func()
}

func (w *singleWorker) Submit(task func()) { w.tasks = append(w.tasks, task) }

// A peer sends its next message before the last one has been handled, so the serializer's queue is never empty.
func TestBusySerializerLetsOtherTasksUseItsWorker(t *testing.T) {
	const messageCount = 1000
	var worker singleWorker
	var serializer Serializer
	var handled []int
	var submitMessage func(index int)
	submitMessage = func(index int) {
		serializer.SubmitTask(&worker, func() {
			if handled = append(handled, index); index+2 < messageCount {
				submitMessage(index + 2)
			}
		})
	}
	submitMessage(0)
	submitMessage(1)
	worker.Submit(func() { require.LessOrEqual(t, len(handled), maxTasksPerTurn) })
	for ; len(worker.tasks) > 0; worker.tasks = worker.tasks[1:] {
		worker.tasks[0]()
	}
	require.Len(t, handled, messageCount)
	require.IsIncreasing(t, handled)
}
