package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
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

func TestReturnWithoutAnOrderIsFlaggedForADay(t *testing.T) {
	for name, buildReturn := range map[string]func(*fixture) groupstate.Command{
		"report": func(f *fixture) groupstate.Command { return f.buildTick(seat.Full) },
		"rejoin": func(f *fixture) groupstate.Command { return f.buildRejoin(6) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			f.State.Seats[6].IsExpired = true
			f.requireCommands(buildReturn(f))
			f.runTicks(23*time.Hour, seat.Full)
			require.NotZero(t, f.State.Seats[6].UnorderedReturnMS)
			require.Zero(t, f.State.Seats[5].UnorderedReturnMS)
			f.runTicks(2*time.Hour, seat.Full)
			require.Zero(t, f.State.Seats[6].UnorderedReturnMS)
		})
	}
}
