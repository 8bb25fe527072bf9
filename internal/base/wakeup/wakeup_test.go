package wakeup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedTimersReachTheInstantsWithBoundedIntervals(t *testing.T) {
	const lateness = time.Millisecond
	for _, interval := range []time.Duration{250 * time.Millisecond, time.Second} {
		for offset := time.Duration(0); offset < period; offset += 7 * time.Millisecond {
			now := time.Unix(1<<30, int64(offset))
			for run := range 20 {
				extended := extendInterval(now, interval)
				require.InDelta(t, interval+interval/20, extended, float64(interval/20))
				if now = now.Add(extended + lateness); run >= 13 {
					require.Equal(t, period-lateness, computeDelay(now))
				}
			}
		}
	}
}
