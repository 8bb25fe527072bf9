package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeIncludesASuspensionButNoJumpOfTheWallClock(t *testing.T) {
	const startTime, runningTime, week = time.Hour, time.Minute, 7 * 24 * time.Hour
	bootTime := startTime + runningTime
	meter := suspendMeter{readBootClock: func() time.Duration { return bootTime }, startTime: startTime}
	for _, wallLead := range []time.Duration{0, week, -week, 0} {
		require.Equal(t, runningTime, meter.addSuspendedTime(runningTime, runningTime+wallLead))
	}
	bootTime += week
	for _, wallLead := range []time.Duration{week, week, 0} {
		require.Equal(t, runningTime+week, meter.addSuspendedTime(runningTime, runningTime+wallLead))
	}
}
