package migration_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/absence"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

type fixedClock int64

func (c fixedClock) GetUptime() time.Duration { return 0 }
func (c fixedClock) GetWallTime() time.Time   { return time.UnixMilli(int64(c)) }

func TestConversionAdmitsOnlyWhatTheLogAndTheRecordAdmitted(t *testing.T) {
	const day, nowMS = 24 * time.Hour, 1_800_000_000_000
	settings, earlier := topology.NewSettings(), migration.AbsenceRecord{ClockMS: nowMS, Unseen: seat.NewSet(2)}
	earlier.Seats[3].Silence, earlier.Seats[4].OrderSerial = 8*day, 3
	earlier.Seats[6].HeartbeatAge, earlier.SeatLimits[6] = 2*day, day
	state := &groupstate.State{Seats: [seat.Count]groupstate.Seat{
		1: {BehindIndex: 1, BehindSinceMS: nowMS - (6 * day).Milliseconds()},
		4: {BehindIndex: 1, BehindSinceMS: nowMS, IsExpired: true},
		5: {BehindIndex: 1, BehindSinceMS: nowMS - (8 * day).Milliseconds()},
	}}
	state.Roster.Serials[4] = 2
	convertRecord := func(record *migration.AbsenceRecord) *absence.Tracker {
		return absence.NewTracker(0, fixedClock(nowMS), settings, migration.ConvertAbsences(record, state, 0, settings), 1, nowMS)
	}
	tracker := convertRecord(&earlier)
	require.Equal(t, seat.NewSet(0, 1), seat.Full.Filter(tracker.IsAdmitted))
	tracker.AddOrder(4, 1)
	require.False(t, tracker.IsAdmitted(4), "that order has counted before")
	tracker.AddOrder(4, 2)
	require.True(t, tracker.IsAdmitted(4))
	require.Equal(t, seat.NewSet(1), seat.Full.Filter(convertRecord(nil).IsAdmitted))
}
