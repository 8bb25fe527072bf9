package processors

import (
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
