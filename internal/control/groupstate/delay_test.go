package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// countedTickTime is the most that one tick counts for: the period and the permitted lateness.
const countedTickTime = 33 * time.Second

// runDelayCases runs test with a pending deletion and with a pending recovery. One hour of their delay of a day is left.
func runDelayCases(t *testing.T, test func(t *testing.T, f *fixture)) {
	for name, buildCommand := range map[string]func(*fixture) groupstate.Command{
		"deletion": func(f *fixture) groupstate.Command { return f.buildOwnerRequest(auth.ScheduleDeletion, nil, "phone") },
		"recovery": func(f *fixture) groupstate.Command { return f.buildRecoveryRequest("replacement") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRecoveryFixture(t)
			f.requireCommands(buildCommand(f))
			f.runTicks(0, seat.Full)
			f.runTicks(f.getRemainingDelay()-time.Hour, seat.Full)
			f.State = f.cloneState(t)
			require.Equal(t, time.Hour, f.getRemainingDelay())
			test(t, f)
		})
	}
}

// getRemainingDelay returns 0 if no deletion or recovery is pending.
func (f *fixture) getRemainingDelay() time.Duration {
	switch key := f.getKey(); {
	case key.Recovery != nil:
		return time.Duration(key.Recovery.RecoverAtMS-f.ClockMS) * time.Millisecond
	case key.State == keyring.KeyPendingDeletion:
		return time.Duration(key.DeleteAtMS-f.ClockMS) * time.Millisecond
	}
	return 0
}

// applyTickAfter applies one tick after a time without any.
func (f *fixture) applyTickAfter(duration time.Duration) {
	f.ClockMS += duration.Milliseconds()
	f.requireCommands(f.buildTick(quorum))
}

func TestOutageUsesUpNoDelay(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		published := f.State.GetShardKeys(0)
		before := published.GetKey(0)
		f.applyTickAfter(3 * day)
		require.Equal(t, time.Hour-countedTickTime, f.getRemainingDelay())
		require.Equal(t, before, published.GetKey(0), "a published view changed")

		for remaining := f.getRemainingDelay(); remaining > 0; remaining -= 30 * time.Second {
			require.Equal(t, remaining, f.getRemainingDelay(), "a punctual tick moved the deadline")
			f.applyTickAfter(30 * time.Second)
		}
		require.Zero(t, f.getRemainingDelay())
		require.Empty(t, f.State.DeletionDelays)
	})
}

func TestDelayEndsIfEveryTickIsLate(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		for range time.Hour / countedTickTime {
			f.applyTickAfter(time.Minute)
		}
		require.Positive(t, f.getRemainingDelay())
		f.applyTickAfter(time.Minute)
		require.Zero(t, f.getRemainingDelay())
	})
}

func TestClocksThatJumpAndReturnLeaveAtMostTheWholeDelay(t *testing.T) {
	for _, jump := range []time.Duration{365 * day, -365 * day} {
		runDelayCases(t, func(t *testing.T, f *fixture) {
			f.applyTickAfter(jump)
			f.applyTickAfter(-jump)
			require.GreaterOrEqual(t, f.getRemainingDelay(), time.Hour)
			require.LessOrEqual(t, f.getRemainingDelay(), day+auth.MaxLifetime)
		})
	}
}
