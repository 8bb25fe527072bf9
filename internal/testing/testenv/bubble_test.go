package testenv

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With synctest.Test instead of RunInBubble, this test aborts under the race detector.
func TestRunInBubbleWithConcurrentTimers(t *testing.T) {
	const goroutineCount, timerCount = 16, 2000
	maxProcs := runtime.GOMAXPROCS(0)
	var firedCount atomic.Int64
	RunInBubble(t, func(*testing.T) {
		var goroutines sync.WaitGroup
		for range goroutineCount {
			goroutines.Go(func() {
				for range timerCount {
					<-time.After(0)
					firedCount.Add(1)
				}
			})
		}
		goroutines.Wait()
	})
	require.EqualValues(t, goroutineCount*timerCount, firedCount.Load())
	require.Equal(t, maxProcs, runtime.GOMAXPROCS(0))
}
