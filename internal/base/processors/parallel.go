package processors

import (
	"sync"
	"sync/atomic"
)

// RunInParallel calls task with each index below count, on up to GetMaxCount goroutines, and returns when all calls have.
func RunInParallel(count int, task func(index int)) {
	var startedCount atomic.Int64
	runTasks := func() {
		for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
			task(index)
		}
	}
	var workers sync.WaitGroup
	for range min(count, maxCount) - 1 {
		workers.Go(runTasks)
	}
	runTasks()
	workers.Wait()
}
