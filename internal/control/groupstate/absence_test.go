package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestAbsenceStartsAtTheFirstEntryThatASeatLacks(t *testing.T) {
	f := newFixture(t, testScope)
	requireStart := func(heldIndex uint64, expectedMS int64) {
		t.Helper()
		startMS, isAbsent := f.State.GetAbsenceStart(6, heldIndex)
		require.True(t, isAbsent)
		require.InDelta(t, expectedMS, startMS, float64((7 * day / 1000).Milliseconds()))
	}
	f.requireCommands(f.buildTick(seat.Full))
	firstIndex, firstMS := f.State.Index, f.ClockMS
	f.runTicks(time.Minute, quorum)
	f.runTicks(4*day, quorum)
	heldIndex := f.State.Index
	_, isAbsent := f.State.GetAbsenceStart(6, heldIndex)
	require.False(t, isAbsent)

	// The clocks of this tick are read before an outage, and it is certified after it.
	f.requireCommands(f.buildTick(quorum))
	f.ClockMS += (2 * day).Milliseconds()
	resumedMS := f.ClockMS
	f.runTicks(time.Minute, quorum)
	f.runTicks(4*day, quorum)
	require.True(t, f.State.Seats[6].IsExpired)
	requireStart(heldIndex, resumedMS)
	requireStart(firstIndex, firstMS)

	f.requireCommands(f.buildTick(seat.Full))
	require.False(t, f.State.Seats[6].IsExpired)
	f.requireCommands(f.buildTick(seat.Full))
	require.LessOrEqual(t, len(f.State.EntryTimes), 2)
}

func TestEntryTimesStayBoundedDuringAnAbsence(t *testing.T) {
	f := newFixture(t, testScope)
	for range 80 {
		f.runTicks(2*time.Hour, quorum)
	}
	f.runTicks(day, quorum)
	require.LessOrEqual(t, len(f.State.EntryTimes), 1003)
}

// A later start would admit the seat whenever a member's estimate of the time is slightly behind the last entry's.
func TestMergedEntryTimesDoNotShortenAnAbsence(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTick(seat.Full))
	f.runTicks(time.Hour, quorum)
	heldIndex := f.State.Seats[6].BehindIndex
	require.NotZero(t, heldIndex)
	f.runTicks(day, quorum)
	expectedMS, _ := f.State.GetAbsenceStart(6, heldIndex)

	f.runTicks(10*day, quorum)
	startMS, isAbsent := f.State.GetAbsenceStart(6, heldIndex)
	require.True(t, isAbsent)
	require.Equal(t, expectedMS, startMS)
}
