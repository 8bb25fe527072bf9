package groupstate_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// five is the set that remains when an order abandons seats 5 and 6.
var five = quorum.With(4)

func (f *fixture) buildRecoveryOrder(order topology.Recovery) groupstate.Command {
	return f.buildTopology(func(group *topology.Group) {
		order.Serial += group.Recovery.Serial + 1
		group.Recovery = order
	})
}

// abandonSeats applies an order that gives up seats 5 and 6 after sharedIndex.
func (f *fixture) abandonSeats(sharedIndex uint64) {
	f.requireCommands(f.buildRecoveryOrder(topology.Recovery{Abandoned: seat.Full &^ five, SharedIndex: sharedIndex}))
}

// buildFlaggedTick returns a tick of reporters in which setFlag has changed the last report.
func (f *fixture) buildFlaggedTick(reporters seat.Set, setFlag func(*groupstate.Report)) groupstate.Command {
	tick := f.buildTick(reporters)
	report := &tick.Tick[len(tick.Tick)-1]
	setFlag(report)
	report.Signature = f.Members[report.Seat].SignAsMember(report.ComputeDigest(f.State.Scope))
	return tick
}

func (f *fixture) buildConflictTick() groupstate.Command {
	return f.buildFlaggedTick(five, func(report *groupstate.Report) { report.HasConflict = true })
}

func (f *fixture) buildErasureOrder() groupstate.Command {
	return f.buildTopology(func(group *topology.Group) { group.ErasureSerial++ })
}

// losses holds each command that shows the loss of a log after abandonSeats.
var losses = map[string]func(f *fixture) groupstate.Command{
	"replacement": func(f *fixture) groupstate.Command {
		return f.buildTopology(func(group *topology.Group) {
			group.Members[6].Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
		})
	},
	"rejoin":   func(f *fixture) groupstate.Command { return f.buildRejoin(6) },
	"conflict": (*fixture).buildConflictTick,
	"rollback": func(f *fixture) groupstate.Command {
		return f.buildFlaggedTick(seat.Full, func(report *groupstate.Report) { report.WasRolledBack = true })
	},
	"lost log of a named member": func(f *fixture) groupstate.Command {
		return f.buildRecoveryOrder(topology.Recovery{LostLogs: seat.NewSet(0)})
	},
	"skipped order": func(f *fixture) groupstate.Command { return f.buildRecoveryOrder(topology.Recovery{Serial: 1}) },
	"order of another directory": func(f *fixture) groupstate.Command {
		return f.buildTopology(func(group *topology.Group) { group.Recovery.SharedIndex++ })
	},
	"order of an earlier release": func(f *fixture) groupstate.Command {
		return f.buildTopology(func(group *topology.Group) {
			group.Members[0].Adoption.State = topology.StateID{Index: 1, Digest: strings.Repeat("1", 64)}
		})
	},
}

func TestRecoveryOrderClosesEveryFreeSlotOnce(t *testing.T) {
	f := newFixture(t, testScope)
	require.Positive(t, f.State.CountFreeSlots(curve.Ed25519))
	f.abandonSeats(f.State.Index)
	f.runTicks(time.Hour, seat.Full)
	require.Zero(t, f.State.CountFreeSlots(curve.Ed25519))
	f.AddShard(curve.Ed25519)
	f.requireCommands(f.buildTopology(func(*topology.Group) {}))
	require.Positive(t, f.State.CountFreeSlots(curve.Ed25519))
}

func TestDelayIsSuspendedUntilEveryAbandonedMemberHasReturned(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		f.runTicks(time.Hour-time.Second, seat.Full)
		require.False(t, f.State.HasDueDelay(f.ClockMS))
		require.True(t, f.State.HasDueDelay(f.ClockMS+1000))
		pending, sharedIndex := f.getKey(), f.State.Index
		f.abandonSeats(sharedIndex)
		f.runTicks(day, five)
		f.State = f.cloneState(t)
		f.runTicks(day, five.With(5))
		// A member that has yet to apply the order has not shown that it can follow this log.
		f.requireCommands(f.buildFlaggedTick(seat.Full, func(report *groupstate.Report) { report.SettledIndex = sharedIndex }))
		require.Equal(t, [2]any{pending.State, pending.Recovery}, [2]any{f.getKey().State, f.getKey().Recovery})

		f.requireCommands(f.buildTick(seat.Full))
		require.Nil(t, f.getKey().Recovery)
		require.True(t, f.getKey().State == keyring.KeyDeleted || string(f.getKey().Owner) == string(pending.Recovery.Owner))
	})
}

func TestLossOfALogEndsEachSuspendedDelay(t *testing.T) {
	for name, buildLoss := range losses {
		// A report proves no loss. TestUnrefutedConflictSuspendsEachDelayUntilAnOrderCancelsIt has that case.
		if name == "conflict" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			runDelayCases(t, func(t *testing.T, f *fixture) {
				expected := f.getKey()
				f.abandonSeats(f.State.Index)
				f.runTicks(day, five)
				effects := f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{buildLoss(f)}), [32]byte{})
				isRecovery := expected.Recovery != nil
				if expected.Recovery = nil; !isRecovery {
					expected.State, expected.DeleteAtMS = keyring.KeyDisabled, 0
				}
				require.Equal(t, []groupstate.KeyChange{{IsRecovery: isRecovery, IsCancelled: true, Keys: []keyring.Key{expected}}}, effects.KeyChanges)
				require.Equal(t, []keyring.Key{expected}, f.cloneState(t).ListCancelledKeys(16))
				f.runTicks(2*day, five)
				require.Equal(t, expected, f.getKey())
				require.Empty(t, f.State.ListCancelledKeys(16))
				require.Empty(t, f.State.Shards[0].ErasureEpochs)
			})
		})
	}
}

// The conflicts of the other abandoned member must still halt nothing.
func TestSeatStaysAwaitedAfterTheLossOfAnother(t *testing.T) {
	f := newFixture(t, testScope)
	f.abandonSeats(f.State.Index)
	f.requireCommands(f.buildConflictTick(), f.buildRejoin(6))
	require.Equal(t, seat.NewSet(5), f.State.Abandonment.Awaited)
}

func TestDeletionThatIsScheduledAfterTheOrderCompletes(t *testing.T) {
	for name, buildLoss := range losses {
		if strings.Contains(name, "order") || strings.Contains(name, "named") {
			continue
		}
		f := newFixture(t, testScope)
		f.requireCommands(f.buildDeletion(f.keyID))
		f.abandonSeats(f.State.Index)
		f.requireCommands(f.buildKeyRequest(auth.CancelDeletion))
		f.requireCommands(f.buildDeletion(f.keyID))
		f.requireCommands(buildLoss(f))
		// The conflict may be a second fork, until 6 members refute it.
		if name == "conflict" {
			f.requireDelayPending(five)
			f.requireCommands(f.buildTick(five.With(5)))
		}
		f.runTicks(2*day, five)
		require.Equal(t, keyring.KeyDeleted, f.getKey().State, name)
	}
}

func TestDisablingEndsNoSuspensionOfARecovery(t *testing.T) {
	f := newRecoveryFixture(t)
	f.requireCommands(f.buildRecoveryRequest("thief"))
	f.abandonSeats(f.State.Index)
	f.requireCommands(f.buildKeyRequest(auth.DisableKey))
	f.runTicks(10*day, five)
	require.NotNil(t, f.getKey().Recovery)
}

func TestDeletedKeyIsErasedOnlyAfterFiveReports(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildDeletion(f.keyID))
	earlierIndex := f.State.Index
	f.runTicks(2*day, quorum)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	f.requireCommands(f.buildFlaggedTick(five, func(report *groupstate.Report) { report.SettledIndex = earlierIndex }))
	require.Equal(t, 1, f.State.PostponedErasureCount)
	f.requireRefreshErases(0)
	f.requireCommands(f.buildTick(five))
	require.Zero(t, f.State.PostponedErasureCount)
	f.requireRefreshErases(0, 0)
}

// deleteDisputedKey gives one slot to a key on each of two branches, and returns the lost branch once this one has deleted its key.
func (f *fixture) deleteDisputedKey(t *testing.T, noticeFork func(sharedIndex uint64), reporters seat.Set) *groupstate.State {
	f.requireCommands(f.buildTick(seat.Full))
	lost, sharedIndex, creation := f.cloneState(t), f.State.Index, auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1}
	applyCommands(t, lost, groupstate.FormatVersion, f.buildRequest(creation))
	f.requireCommands(f.buildRequest(creation))
	noticeFork(sharedIndex)
	f.requireCommands(f.buildDeletion(f.State.GetShardKeys(0).GetKey(1).ID))
	f.runTicks(100*day, reporters)
	require.Equal(t, keyring.KeyDeleted, f.State.GetShardKeys(0).GetKey(1).State)
	f.State = f.cloneState(t)
	return lost
}

func TestDeletionBeforeARestoreErasesNoKeyOfTheOtherBranch(t *testing.T) {
	type test struct {
		noticeFork func(f *fixture, sharedIndex uint64)
		reporters  seat.Set
	}
	tests := map[string]test{
		"unnoticed by the 4 members of the branch": {func(*fixture, uint64) {}, quorum},
		"conflict without an order":                {func(f *fixture, _ uint64) { f.requireCommands(f.buildConflictTick()) }, seat.Full},
		"order that awaits its members":            {(*fixture).abandonSeats, five},
	}
	for name, buildLoss := range losses {
		tests["order and "+name] = test{func(f *fixture, sharedIndex uint64) { f.abandonSeats(sharedIndex); f.requireCommands(buildLoss(f)) }, five}
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			lost := f.deleteDisputedKey(t, func(sharedIndex uint64) { test.noticeFork(f, sharedIndex) }, test.reporters)
			require.Equal(t, 1, f.State.PostponedErasureCount)
			require.Empty(t, f.restoreBranch(lost))
			f.requireCommands(f.buildErasureOrder(), f.buildTick(five))
			require.False(t, f.State.IsErasureHeld())
			require.Equal(t, keyring.KeyDisabled, f.requireKey(lost.GetShardKeys(0).GetKey(1).ID).State)
			require.Empty(t, f.State.Shards[0].ErasureEpochs)
		})
	}
}

func TestHoldEndsWithAnOrderOrWithTheReturnOfEveryMember(t *testing.T) {
	for _, isOrdered := range []bool{false, true} {
		f := newFixture(t, testScope)
		f.deleteDisputedKey(t, f.abandonSeats, five)
		require.True(t, f.State.IsErasureHeld())
		if isOrdered {
			f.requireCommands(f.buildConflictTick(), f.buildErasureOrder())
			f.requireCommands(f.buildTick(five))
		} else {
			f.requireCommands(f.buildTick(seat.Full))
		}
		f.requireRefreshErases(0, 1)
	}
}

func TestLossHoldsNoShardWhoseSlotsAllBranchesAgreeOn(t *testing.T) {
	f := newFixture(t, testScope)
	f.abandonSeats(f.State.Index)
	f.requireCommands(f.buildRejoin(6))
	f.requireCommands(f.buildDeletion(f.keyID))
	f.runTicks(2*day, five)
	f.requireRefreshErases(0, 0)
}

func TestConflictFlagIsSigned(t *testing.T) {
	f := newFixture(t, testScope)
	tick := f.buildConflictTick()
	require.NoError(t, f.State.CheckCommand(&tick))
	tick.Tick[4].HasConflict = false
	require.Error(t, f.State.CheckCommand(&tick))
}
