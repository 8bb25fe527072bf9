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

// requireDelayPending requires that 10 days of ticks from reporters neither complete nor cancel the key's delay.
func (f *fixture) requireDelayPending(reporters seat.Set) {
	f.t.Helper()
	pending := f.getKey()
	require.True(f.t, pending.State == keyring.KeyPendingDeletion || pending.Recovery != nil)
	f.State = f.cloneState(f.t)
	f.runTicks(10*day, reporters)
	require.Equal(f.t, [3]any{pending.State, pending.Recovery, pending.Owner}, [3]any{f.getKey().State, f.getKey().Recovery, f.getKey().Owner})
}

// requireDelayCancelledByOrder gives up the other branch.
func (f *fixture) requireDelayCancelledByOrder() {
	f.t.Helper()
	owner := f.getKey().Owner
	f.requireCommands(f.buildErasureOrder())
	require.Len(f.t, f.State.ListCancelledKeys(16), 1)
	f.runTicks(10*day, seat.Full)
	require.Equal(f.t, owner, f.getKey().Owner)
	require.NotEqual(f.t, keyring.KeyDeleted, f.getKey().State)
}

func TestFalseConflictDelaysNoDeletionOrRecoveryOfSixMembers(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		owner := f.getKey().Owner
		for range 4 {
			f.advanceClocks(time.Hour.Milliseconds() / 4)
			f.requireCommands(f.buildFlaggedTick(five.With(5), func(report *groupstate.Report) { report.HasConflict = true }))
		}
		require.Empty(t, f.State.ListCancelledKeys(16))
		require.True(t, f.getKey().State == keyring.KeyDeleted || string(f.getKey().Owner) != string(owner))
		require.True(t, f.State.IsErasureHeld())
	})
}

func TestRejoinedMembersRefuteAConflictAfterATickOfAllSeats(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		owner := f.getKey().Owner
		f.requireCommands(f.buildRejoin(4), f.buildRejoin(5))
		f.runTicks(time.Minute, seat.Full)
		f.requireCommands(f.buildConflictTick())
		f.runTicks(day, five.With(5))
		require.True(t, f.getKey().State == keyring.KeyDeleted || string(f.getKey().Owner) != string(owner))
	})
}

// The other branch may have acknowledged a cancellation.
func TestUnrefutedConflictSuspendsEachDelayUntilAnOrderCancelsIt(t *testing.T) {
	for name, test := range map[string]func(*fixture){
		"5 members report": func(f *fixture) {
			f.requireCommands(f.buildConflictTick())
			f.requireDelayPending(five)
		},
		"the sixth has not applied the report": func(f *fixture) {
			earlierIndex := f.State.Index
			f.requireCommands(f.buildConflictTick())
			f.requireCommands(f.buildFlaggedTick(five.With(5), func(report *groupstate.Report) { report.SettledIndex = earlierIndex }))
			f.requireDelayPending(five)
		},
		"2 members rejoin after the report": func(f *fixture) {
			f.requireCommands(f.buildConflictTick())
			f.requireCommands(f.buildRejoin(5), f.buildRejoin(6))
			f.requireDelayPending(seat.Full)
		},
		"2 members rejoin before the report": func(f *fixture) {
			f.requireCommands(f.buildRejoin(5), f.buildRejoin(6))
			f.requireCommands(f.buildConflictTick())
			f.requireDelayPending(seat.Full)
		},
		"2 members rejoin while the last holder of the other branch is absent": func(f *fixture) {
			f.requireCommands(f.buildRejoin(4), f.buildRejoin(5))
			f.runTicks(time.Minute, five.With(5))
			f.requireCommands(f.buildConflictTick())
			f.requireDelayPending(five.With(5))
		},
		"an earlier conflict was refuted": func(f *fixture) {
			f.requireCommands(f.buildConflictTick())
			f.runTicks(time.Minute, seat.Full)
			f.requireCommands(f.buildConflictTick())
			f.requireDelayPending(five)
		},
		"an order awaits members": func(f *fixture) {
			f.abandonSeats(f.State.Index)
			f.requireCommands(f.buildConflictTick())
			f.requireDelayPending(five)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDelayCases(t, func(_ *testing.T, f *fixture) {
				test(f)
				f.requireDelayCancelledByOrder()
			})
		})
	}
}

func TestConflictAfterARefutedOneSuspendsALaterDeletion(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildConflictTick())
	f.runTicks(time.Minute, seat.Full)
	f.requireCommands(f.buildDeletion(f.keyID))
	f.requireCommands(f.buildConflictTick())
	f.requireDelayPending(five)
	f.requireDelayCancelledByOrder()
}

// The second claim may be that of a second fork. Without one, a later deletion completes.
func TestEachClaimBesideFiveMembersSuspendsALaterDeletion(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildConflictTick())
	f.runTicks(time.Minute, five)
	f.requireCommands(f.buildDeletion(f.keyID))
	f.requireCommands(f.buildConflictTick())
	f.requireDelayPending(five)
	f.requireCommands(f.buildKeyRequest(auth.CancelDeletion), f.buildDeletion(f.keyID))
	f.runTicks(2*day, five)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
}

func TestDeletionThatIsScheduledAgainAfterAConflictCompletes(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildDeletion(f.keyID))
	f.requireCommands(f.buildConflictTick())
	f.requireCommands(f.buildKeyRequest(auth.CancelDeletion), f.buildDeletion(f.keyID))
	f.requireCommands(f.buildErasureOrder())
	f.runTicks(2*day, five)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
}

func TestConflictOfFormat5CancelsEachDelay(t *testing.T) {
	for _, hasOrder := range []bool{false, true} {
		f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
		f.requireCommands(f.buildDeletion(f.keyID))
		if hasOrder {
			f.abandonSeats(f.State.Index)
		}
		f.requireCommands(f.buildConflictTick())
		require.Equal(t, keyring.KeyDisabled, f.getKey().State)
		require.Len(t, f.State.ListCancelledKeys(16), 1)
	}
}
