package scheduler

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
)

// requireOvertaking waits for 10 consecutive rounds in which request runs before secondStep. Single rounds prove nothing: the
// runtime sometimes polls the network by itself, or prefers its global queue, and a starved host suspends the yields.
// startRound runs on a background worker, and must lead to one call of each argument.
func requireOvertaking(t *testing.T, pool *WorkerPool, startRound func(request, secondStep func())) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	processors.EnableYielding()
	for count, deadline := 0, time.Now().Add(time.Minute); count < 10; {
		require.True(t, time.Now().Before(deadline), "background work does not yield to requests")
		var hasRun atomic.Bool
		var finished sync.WaitGroup
		finished.Add(2)
		pool.SubmitBackground(func() {
			// That is longer than the least time between two yields.
			for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
			}
			startRound(func() { hasRun.Store(true); finished.Done() }, func() {
				if count++; !hasRun.Load() {
					count = 0
				}
				finished.Done()
			})
		})
		finished.Wait()
		time.Sleep(time.Millisecond)
	}
}

func TestTaskOvertakesQueuedBackgroundTask(t *testing.T) {
	pool := StartWorkerPool()
	defer pool.StopWorkers()
	requireOvertaking(t, pool, func(request, secondStep func()) {
		pool.Submit(request)
		pool.SubmitBackground(secondStep)
	})
}

func TestRequestFromSocketInterruptsBackgroundTask(t *testing.T) {
	pool := StartWorkerPool()
	defer pool.StopWorkers()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	defer reader.Close()
	requests := make(chan func(), 1)
	go func() {
		for {
			if _, err := reader.Read(make([]byte, 1)); err != nil {
				return
			}
			pool.Submit(<-requests)
		}
	}()
	requireOvertaking(t, pool, func(request, secondStep func()) {
		requests <- request
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Error(err)
			request()
		}
		processors.YieldToForeground()
		secondStep()
	})
}

func TestBackgroundTasksRunOnEveryProcessor(t *testing.T) {
	pool := StartWorkerPool()
	defer pool.StopWorkers()
	var startedCount atomic.Int64
	for range processors.GetMaxCount() {
		pool.SubmitBackground(func() { startedCount.Add(1); <-pool.stopped })
	}
	require.Eventually(t, func() bool { return startedCount.Load() == int64(processors.GetMaxCount()) }, time.Minute, time.Millisecond)
}

func TestBackgroundWorkersFollowTheProcessorCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	pool := StartWorkerPool()
	defer pool.StopWorkers()
	for _, step := range []struct{ processorCount, workerCount int }{{2, 3}, {1, 1}, {3, 5}} {
		runtime.GOMAXPROCS(step.processorCount)
		require.Eventually(t, func() bool {
			pool.SubmitBackground(func() {})
			return pool.backgroundWorkerCount.Load() == int64(step.workerCount)
		}, time.Minute, time.Millisecond)
	}
}
