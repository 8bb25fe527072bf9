package scheduler

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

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
