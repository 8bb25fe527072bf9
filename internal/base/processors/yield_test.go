package processors

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkRunsForHalfOfTheTimeAfterItsDebt(t *testing.T) {
	const stallTime = 10 * time.Millisecond
	var b yieldBudget
	var uptime time.Duration
	// measureRunTime returns the time from the end of a wait to the next yield.
	measureRunTime := func(wait time.Duration) time.Duration {
		endUptime := uptime + wait
		uptime = b.addWait(uptime, endUptime)
		return uptime - endUptime
	}
	for range 10 * maxYieldDebt / maxStepTime {
		require.Equal(t, yieldInterval, measureRunTime(maxStepTime), "while another worker runs")
	}
	for range maxYieldDebt / stallTime {
		require.Equal(t, yieldInterval, measureRunTime(stallTime), "in a burst of requests")
	}
	measureRunTime(stallTime)
	for range 100 {
		require.InDelta(t, stallTime, measureRunTime(stallTime), float64(2*maxStepTime), "in a lasting overload")
	}
	require.Equal(t, maxYieldDebt, measureRunTime(time.Hour), "after a pause of the process")
	uptime += maxYieldDebt
	require.Equal(t, yieldInterval, measureRunTime(stallTime), "after idle time")
}

func TestBusyForegroundSuspendsTheYields(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	EnableYielding()
	defer isYieldEnabled.Store(false)
	defer nextYieldUptime.Store(0)
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	go func() {
		for !isStopped.Load() {
		}
	}()
	deadline := time.Now().Add(time.Minute)
	for time.Duration(nextYieldUptime.Load())-time.Since(startTime) <= maxStepTime {
		require.True(t, time.Now().Before(deadline), "a goroutine that never blocks starves background work")
		YieldToForeground()
	}
	dueUptime := nextYieldUptime.Add(int64(time.Hour))
	YieldToForeground()
	require.Equal(t, dueUptime, nextYieldUptime.Load(), "a suspended yield has run")
}
