package format4_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// shortMaxAbsence has the default tick period of 30 s.
const shortMaxAbsence = 35 * time.Minute

func newShortAbsenceFixture(t *testing.T) *fixture {
	f := newFixture(t, testScope)
	f.topology.Settings.MaxAbsenceMS = shortMaxAbsence.Milliseconds()
	f.requireCommands(f.buildTopology(func(*topology.Group) {}))
	return f
}

// runPeriodicTicks applies one tick per tick period.
func (f *fixture) runPeriodicTicks(duration time.Duration, reporters seat.Set) {
	period := f.topology.Settings.GetTickPeriod()
	for range duration / period {
		f.ClockMS += period.Milliseconds()
		f.requireCommands(f.buildTick(reporters))
	}
}

func TestJumpsOfTheGroupTimeNeitherExtendNorShortenAnAbsence(t *testing.T) {
	f := newShortAbsenceFixture(t)
	for _, jump := range []time.Duration{8 * day, -20 * day, time.Hour, -time.Hour, 30 * day} {
		f.runPeriodicTicks(shortMaxAbsence/5, quorum)
		f.ClockMS += jump.Milliseconds()
		f.requireCommands(f.buildTick(quorum))
		f.RequireRecord(f.State.GetSubject(0), seat.Full.Without(6))
		require.False(t, f.State.Seats[6].IsExpired)
	}
	f.runPeriodicTicks(2*time.Minute, quorum)
	require.True(t, f.State.Seats[6].IsExpired)
}

func TestAbsenceCountsFromTheEntryAfterAProvenOne(t *testing.T) {
	f := newShortAbsenceFixture(t)
	f.runPeriodicTicks(20*time.Minute, quorum)
	heldIndex := f.State.Index
	f.ClockMS += (2 * day).Milliseconds()
	f.runPeriodicTicks(20*time.Minute, quorum)
	require.True(t, f.State.Seats[6].IsExpired)
	startMS, isAbsent := f.State.GetAbsenceStart(6, heldIndex)
	require.True(t, isAbsent)
	require.Equal(t, 19*time.Minute, time.Duration(f.State.TimeMS-startMS)*time.Millisecond)
}

// The tests below replay format 2, in which a tick counts all the time since the previous one.
func newFormat2Fixture(t *testing.T) *fixture {
	f := newFixture(t, testScope)
	f.State.Format = 2
	return f
}

func (f *fixture) runFormat2Tick(reporters seat.Set) {
	entry := format4.Entry{Format: 2, Commands: []format4.Command{f.buildTick(reporters)}}
	require.Empty(f.t, f.State.ApplyEntry(codec.Marshal(entry), [32]byte{}).Errors)
}

func (f *fixture) runFormat2Ticks(duration time.Duration, reporters seat.Set) {
	for range 20 {
		f.ClockMS += duration.Milliseconds() / 20
		f.runFormat2Tick(reporters)
	}
}

func TestAbsenceStartsAtTheFirstEntryThatASeatLacks(t *testing.T) {
	f := newFormat2Fixture(t)
	requireStart := func(heldIndex uint64, expectedMS int64) {
		t.Helper()
		startMS, isAbsent := f.State.GetAbsenceStart(6, heldIndex)
		require.True(t, isAbsent)
		require.InDelta(t, expectedMS, startMS, float64((7 * day / 1000).Milliseconds()))
	}
	f.runFormat2Tick(seat.Full)
	firstIndex, firstMS := f.State.Index, f.ClockMS
	f.runFormat2Ticks(time.Minute, quorum)
	f.runFormat2Ticks(4*day, quorum)
	heldIndex := f.State.Index
	_, isAbsent := f.State.GetAbsenceStart(6, heldIndex)
	require.False(t, isAbsent)

	// The clocks of this tick are read before an outage, and it is certified after it.
	f.runFormat2Tick(quorum)
	f.ClockMS += (2 * day).Milliseconds()
	resumedMS := f.ClockMS
	f.runFormat2Ticks(time.Minute, quorum)
	f.runFormat2Ticks(4*day, quorum)
	require.True(t, f.State.Seats[6].IsExpired)
	requireStart(heldIndex, resumedMS)
	requireStart(firstIndex, firstMS)

	f.runFormat2Tick(seat.Full)
	require.False(t, f.State.Seats[6].IsExpired)
	f.runFormat2Tick(seat.Full)
	require.LessOrEqual(t, len(f.State.EntryTimes), 2)
}

func TestEntryTimesStayBoundedDuringAnAbsence(t *testing.T) {
	f := newFormat2Fixture(t)
	for range 80 {
		f.runFormat2Ticks(2*time.Hour, quorum)
	}
	f.runFormat2Ticks(day, quorum)
	require.LessOrEqual(t, len(f.State.EntryTimes), 1003)
}

// A later start would admit the seat whenever a member's estimate of the time is slightly behind the last entry's.
func TestMergedEntryTimesDoNotShortenAnAbsence(t *testing.T) {
	f := newFormat2Fixture(t)
	f.runFormat2Tick(seat.Full)
	f.runFormat2Ticks(time.Hour, quorum)
	heldIndex := f.State.Seats[6].BehindIndex
	require.NotZero(t, heldIndex)
	f.runFormat2Ticks(day, quorum)
	expectedMS, _ := f.State.GetAbsenceStart(6, heldIndex)

	f.runFormat2Ticks(10*day, quorum)
	startMS, isAbsent := f.State.GetAbsenceStart(6, heldIndex)
	require.True(t, isAbsent)
	require.Equal(t, expectedMS, startMS)
}
