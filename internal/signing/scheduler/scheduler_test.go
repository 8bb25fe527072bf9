package scheduler

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runBackgroundWorker queues 2 background tasks and then taskCount others that take taskDuration each, and returns the order in which one worker runs them.
func runBackgroundWorker(taskCount int, taskDuration time.Duration) (order string) {
	pool := &WorkerPool{tasks: make(chan func(), taskCount), backgroundTasks: make(chan func(), 2), stopped: make(chan struct{})}
	pool.workerCount.Store(workerQueueLength)
	var finished sync.WaitGroup
	finished.Add(2)
	for range 2 {
		pool.SubmitBackground(func() { order += "b"; finished.Done() })
	}
	for range taskCount {
		pool.Submit(func() { order += "s"; time.Sleep(taskDuration) })
	}
	pool.workers.Go(pool.runBackgroundWorker)
	finished.Wait()
	pool.StopWorkers()
	return order
}

func TestOtherTasksOvertakeBackgroundTasksForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, "ssssbb", runBackgroundWorker(4, 0))
		require.Equal(t, "ssbbss", runBackgroundWorker(4, maxBackgroundWait/2))
	})
}

type countedBatch struct {
	holdCount atomic.Int64
	isHolding atomic.Bool
}

func (b *countedBatch) HoldWrites()    { b.holdCount.Add(1); b.isHolding.Store(true) }
func (b *countedBatch) ReleaseWrites() { b.isHolding.Store(false) }

func TestWritesAreHeldOnlyWhileTasksWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, batch := StartWorkerPool(), &countedBatch{}
		defer pool.StopWorkers()
		pool.Writes = batch
		for _, taskCount := range []int{1, 10 * int(pool.workerCount.Load())} {
			for range taskCount {
				pool.Submit(func() { time.Sleep(time.Millisecond) })
			}
			time.Sleep(time.Second)
			require.Equal(t, taskCount > 1, batch.holdCount.Load() > 0)
			require.False(t, batch.isHolding.Load())
		}
	})
}
