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

// The last reporter claims the first conflict. After the delay has begun, seat 3 reports a second, whose other branch may have acknowledged a cancellation.
func TestSecondForkSuspendsALaterDelay(t *testing.T) {
	setConflict := func(report *groupstate.Report) { report.HasConflict = true }
	for conflictName, reporters := range map[string]seat.Set{"unrefuted": five, "refuted and still reported": seat.Full} {
		for delayName, buildCommand := range map[string]func(*fixture) groupstate.Command{
			"deletion": func(f *fixture) groupstate.Command { return f.buildOwnerRequest(auth.ScheduleDeletion, nil, "phone") },
			"recovery": func(f *fixture) groupstate.Command { return f.buildRecoveryRequest("replacement") },
		} {
			t.Run(conflictName+"/"+delayName, func(t *testing.T) {
				f := newRecoveryFixture(t)
				for range 3 {
					f.advanceClocks(time.Second.Milliseconds())
					f.requireCommands(f.buildFlaggedTick(reporters, setConflict))
				}
				f.requireCommands(buildCommand(f))
				pending := f.getKey()
				require.True(t, pending.State == keyring.KeyPendingDeletion || pending.Recovery != nil)
				f.requireCommands(f.buildFlaggedTick(five.Without(4), setConflict))
				f.runTicks(10*day, five)
				key := f.getKey()
				require.Equal(t, [2]any{pending.State, pending.Owner}, [2]any{key.State, key.Owner})
				f.requireDelayCancelledByOrder()
			})
		}
	}
}

func TestSecondForkSuspendsADeletionWhileAnOrderAwaitsSeats(t *testing.T) {
	f := newFixture(t, testScope)
	f.abandonSeats(f.State.Index)
	f.requireCommands(f.buildDeletion(f.keyID))
	f.requireCommands(f.buildConflictTick())
	f.requireDelayPending(five)
}

// Each tick follows a new deletion, and every other one lacks the sixth report.
func TestContinuousFalseClaimSuspendsDeletionsOnlyInTicksOfFiveMembers(t *testing.T) {
	f := newFixture(t, testScope)
	applyTick := func(reporters seat.Set) {
		f.advanceClocks(time.Second.Milliseconds())
		f.requireCommands(f.buildFlaggedTick(reporters, func(report *groupstate.Report) { report.HasConflict = true }))
	}
	applyTick(seat.Full)
	f.requireCommands(f.buildDeletion(f.keyID))
	for _, reporters := range []seat.Set{seat.Full, five, five.With(5), five.With(6), five, five, seat.Full} {
		f.requireCommands(f.buildKeyRequest(auth.CancelDeletion), f.buildDeletion(f.keyID))
		applyTick(reporters)
		require.Equal(t, reporters == five, len(f.State.Conflict.Suspended) > 0)
	}
}
