package absence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	day     = 24 * time.Hour
	startMS = 1_800_000_000_000
)

type testClock struct{ uptime time.Duration }

func (c *testClock) GetUptime() time.Duration { return c.uptime }
func (c *testClock) GetWallTime() time.Time   { return time.UnixMilli(startMS).Add(c.uptime) }

func TestRecordStaysSmallAndDatesTheTicksOfALongAbsence(t *testing.T) {
	clock, settings := &testClock{}, topology.NewSettings()
	tracker := NewTracker(0, clock, settings, Record{}, 0, 0)
	period := settings.GetTickPeriod()
	for index := range uint64(20 * day / period) {
		clock.uptime += period
		tracker.AddTick(index+1, clock.GetWallTime().UnixMilli(), seat.Full.Without(1), settings.GetMaxAbsence(), 1)
	}
	data := tracker.TakeRecord()
	require.Less(t, len(data), 16<<10)
	var record Record
	require.NoError(t, codec.UnmarshalTrusted(data, &record))
	for lag, isAdmitted := range map[time.Duration]bool{7*day - time.Minute: true, 7*day + 15*time.Minute: false, 19 * day: false} {
		tracker = NewTracker(0, clock, settings, record, 0, 0)
		statement := Statement{TickIndex: record.Ticks.getLastIndex(), Admitted: seat.Full, TickLags: [seat.Count]uint64{1: uint64(lag / period)}}
		tracker.AddStatement(2, &statement, seat.Full, 0, statement.TickIndex)
		require.Equal(t, isAdmitted, tracker.IsAdmitted(1), lag)
	}
}

func TestLongerTickPeriodEndsNoExpiry(t *testing.T) {
	for name, previous := range map[string]topology.Settings{
		"raised maximum absence":  {MaxAbsenceMS: 15_000, RefreshIntervalMS: topology.DefaultRefreshInterval.Milliseconds()},
		"raised refresh interval": {MaxAbsenceMS: topology.DefaultMaxAbsence.Milliseconds(), RefreshIntervalMS: 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			clock, next := &testClock{}, topology.NewSettings()
			tracker := NewTracker(0, clock, previous, Record{}, 0, 0)
			tracker.AddPresence(1)
			for tracker.IsAdmitted(1) {
				clock.uptime += time.Second
			}
			require.LessOrEqual(t, clock.uptime, previous.GetMaxAbsence()+next.GetTickPeriod()+time.Second)
			tracker.Advance(next)
			require.False(t, tracker.IsAdmitted(1))
		})
	}
}
