package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkGetsHalfOfTheTimeAfterItsDebt(t *testing.T) {
	const waitTime = 10 * time.Millisecond
	for _, workerCount := range []int{1, 4} {
		var b yieldBudget
		var uptime time.Duration
		measureRunTime := func(wait time.Duration) time.Duration {
			startUptime := uptime
			for range workerCount {
				uptime = b.addWait(startUptime, startUptime+wait)
			}
			return uptime - startUptime - wait
		}
		for range maxYieldDebt / waitTime {
			require.Equal(t, yieldInterval, measureRunTime(waitTime))
		}
		measureRunTime(waitTime)
		for range 100 {
			require.Equal(t, waitTime, measureRunTime(waitTime))
		}
		require.Equal(t, maxYieldDebt, measureRunTime(time.Hour), "after a pause of the process")
		uptime += maxYieldDebt
		require.Equal(t, yieldInterval, measureRunTime(waitTime), "after idle time")
	}
}
