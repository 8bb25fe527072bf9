package groupstate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// differences is indexed by key. The zero ID stands for the names without keys.
type differences = map[keyid.ID]recovery.Difference

// buildNamedStep returns the first step of a creation. An empty requestID names no key.
func (f *fixture) buildNamedStep(requestID, label string, nextGroup uint16) groupstate.Command {
	if requestID == "" {
		requestID = auth.GeneratedIDPrefix + label
	}
	route := &auth.Route{BatchSize: 1, NextGroup: nextGroup}
	return f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, RequestID: requestID, Label: label, Route: route})
}

func applyCommands(t *testing.T, state *groupstate.State, format int, commands ...groupstate.Command) {
	t.Helper()
	if format < 4 {
		exchangetest.ApplyEarlierEntry(t, state, format, commands...)
	} else {
		require.Empty(t, state.ApplyEntry(groupstate.EncodeEntry(nil, commands), [32]byte{}).Errors)
	}
}

func (f *fixture) findKeyID(state *groupstate.State, requestID, label string) keyid.ID {
	f.t.Helper()
	outcome := state.FindOutcome(f.buildNamedStep(requestID, label, 0).Request)
	require.NotNil(f.t, outcome, "request ID %q, label %q", requestID, label)
	require.NotEmpty(f.t, outcome.Slots)
	return state.ListKeys(outcome)[0].ID
}

func (f *fixture) requireKey(id keyid.ID) keyring.Key {
	f.t.Helper()
	key, err := f.State.GetShardKeys(id.Shard).FindKey(id)
	require.NoError(f.t, err)
	return key
}

func (f *fixture) buildRestore(data []byte) groupstate.Command {
	command := f.buildTopology(func(group *topology.Group) { group.KeyRestore = &topology.KeyRestore{Data: data} })
	f.topology.Groups[f.State.Scope.Group].KeyRestore = nil
	return command
}

// restoreBranch orders all parts of branch, and returns the differences. It requires that nothing is then missing, and that no present record has changed.
func (f *fixture) restoreBranch(branch *groupstate.State) differences {
	found, before := differences{}, f.cloneState(f.t)
	for _, part := range branch.SplitRestoreItems(branch.ListRestoreItems(), groupstate.MaxRestorePartSize) {
		for _, difference := range f.State.CompareBranch(&part).Differences {
			var id keyid.ID
			if records := part.Items[difference.Item].Records; len(records) > 0 {
				id = branch.GetRecordID(records[difference.Record])
			}
			found[id] = difference.Reason
		}
		f.requireCommands(f.buildRestore(codec.Marshal(part)))
		require.Empty(f.t, f.State.CompareBranch(&part).MissingItems)
	}
	for number, shard := range f.cloneState(f.t).Shards {
		earlier := before.Shards[number]
		for index, expected := range earlier.Slots.All() {
			require.Equal(f.t, expected, shard.Slots.Get(index))
		}
		require.Equal(f.t, earlier.Recoveries, shard.Recoveries)
	}
	return found
}

func TestRestoreChangesNoKeyAndNoRequestIDOfTheSurvivingBranch(t *testing.T) {
	f := newFixture(t, testScope)
	f.AddShard(curve.Ed25519)
	freeCount, lost := f.State.CountFreeSlots(curve.Ed25519), f.cloneState(t)
	applyCommands(t, lost, groupstate.FormatVersion,
		f.buildNamedStep("collided", "", 0), f.buildNamedStep("repeated", "", 0), f.buildNamedStep("lost", "", 0), f.buildKeyRequest(auth.DisableKey))
	f.requireCommands(f.buildNamedStep("repeated", "", 0))
	surviving, displaced := f.findKeyID(f.State, "repeated", ""), f.findKeyID(lost, "repeated", "")

	foreign := newFixture(t, testScope)
	require.Equal(t, differences{foreign.keyID: recovery.LacksShard}, f.restoreBranch(foreign.State))
	require.NotEmpty(t, f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildRestore([]byte{0xff})}), [32]byte{}).Errors)
	require.Equal(t, freeCount-1, f.State.CountFreeSlots(curve.Ed25519))

	require.Equal(t, differences{f.keyID: recovery.HasOtherRecord, displaced: recovery.LacksName}, f.restoreBranch(lost))
	f.restoreBranch(lost)
	require.Equal(t, 4, f.State.Shards[0].Slots.Len())
	require.Equal(t, freeCount-3, f.State.CountFreeSlots(curve.Ed25519))
	require.Equal(t, surviving, f.findKeyID(f.State, "repeated", ""))
	require.Equal(t, keyring.KeyDisabled, f.requireKey(displaced).State)
	for _, requestID := range []string{"collided", "lost"} {
		require.Equal(t, f.findKeyID(lost, requestID, ""), f.findKeyID(f.cloneState(t), requestID, ""))
	}
}

func TestRestoredKeyIsDisabledUnlessItWasDeleted(t *testing.T) {
	for duration, expected := range map[time.Duration]keyring.KeyState{time.Hour: keyring.KeyDisabled, 2 * day: keyring.KeyDeleted} {
		f := newFixture(t, testScope)
		surviving := f.cloneState(t)
		f.requireCommands(f.buildNamedStep("lost", "", 0))
		id := f.findKeyID(f.State, "lost", "")
		f.requireCommands(f.buildDeletion(id))
		f.runTicks(duration, seat.Full)
		lost := f.State
		f.State = surviving
		require.Empty(t, f.restoreBranch(lost))
		f.runTicks(10*day, seat.Full)
		require.Equal(t, expected, f.requireKey(id).State)
	}
}

func TestSlotWithTwoKeysIsErasedAfterBothAreDeleted(t *testing.T) {
	for firstDeleted := range 2 {
		f := newFixture(t, testScope)
		lost := f.cloneState(t)
		applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep("lost", "", 0))
		f.requireCommands(f.buildNamedStep("surviving", "", 0))
		f.restoreBranch(lost)
		ids := []keyid.ID{f.findKeyID(f.State, "surviving", ""), f.findKeyID(lost, "lost", "")}

		f.requireCommands(f.buildDeletion(ids[firstDeleted]))
		f.runTicks(2*day, seat.Full)
		require.Equal(t, keyring.KeyDeleted, f.requireKey(ids[firstDeleted]).State)
		require.NotEqual(t, keyring.KeyDeleted, f.requireKey(ids[1-firstDeleted]).State)
		f.requireRefreshErases(0)

		f.requireCommands(f.buildDeletion(ids[1-firstDeleted]))
		f.runTicks(2*day, seat.Full)
		f.requireRefreshErases(0, 1)
	}
}

// A corrupt member supplies the log from which the order is made.
func TestRestoreAddsNoSecondRecordOfAPrivateKey(t *testing.T) {
	f := newFixture(t, testScope)
	f.runTicks(time.Minute, seat.Full)
	f.AddShard(curve.Secp256k1)
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: 1}))
	forged := f.cloneState(t)
	exchangetest.ChangeSlot(forged.Shards[1], 0, func(slot *keyring.Slot) { slot.Scheme = keyid.ECDSA })
	forged.Shards[0].Bindings[0] = keyring.Binding{FirstSlot: uint16(forged.Shards[0].SlotCount - 1), Count: 1}
	require.True(t, forged.Shards[0].HasGroupKey)
	require.Len(t, f.restoreBranch(forged), 2)
	for _, shard := range f.State.Shards {
		require.Equal(t, 1, shard.Slots.Len())
	}
}

func TestRestoreNamesEveryKeyOfABatchThatSpansALostShard(t *testing.T) {
	f := newFixture(t, testScope)
	require.Equal(t, 2, f.State.CountFreeSlots(curve.Ed25519))
	surviving := f.cloneState(t)
	f.AddShard(curve.Ed25519)
	creation := f.buildRequest(auth.Request{Operation: auth.CreateKey, Route: &auth.Route{BatchSize: 3}, Scheme: keyid.Ed25519, Count: 3, RequestID: "batch"})
	f.requireCommands(creation)
	lost, keys := f.State, f.State.ListKeys(f.State.FindOutcome(creation.Request))
	f.State = surviving
	require.Equal(t, differences{keys[0].ID: recovery.LacksName, keys[1].ID: recovery.LacksName, keys[2].ID: recovery.LacksShard}, f.restoreBranch(lost))
	require.Nil(t, f.State.FindOutcome(creation.Request))
	f.requireKey(keys[1].ID)
}

func TestRestoreAddsEveryKindOfName(t *testing.T) {
	for _, formats := range [][2]int{{2, 3}, {3, 3}, {2, 5}, {5, 5}} {
		f := newFixture(t, testScope)
		f.AddShard(curve.Ed25519)
		applyCommands(t, f.State, formats[0], f.buildNamedStep("older", "", 0))
		lost := f.cloneState(t)
		applyCommands(t, lost, formats[1], f.buildNamedStep("older", "later", 0), f.buildNamedStep("signup", "alice", 0), f.buildNamedStep("", "elsewhere", 1))
		f.requireCommands(f.buildNamedStep("", "survivor", 0))
		for range 2 {
			f.restoreBranch(lost)
			for _, label := range []string{"later", "alice"} {
				require.Equal(t, f.findKeyID(lost, "", label), f.findKeyID(f.State, "", label), formats)
			}
			require.Equal(t, f.findKeyID(lost, "signup", ""), f.findKeyID(f.State, "signup", "alice"))
			require.Equal(t, apierror.Conflict, f.State.FindDecision(f.buildNamedStep("signup", "bob", 0).Request).Err.Code)
			require.EqualValues(t, 1, f.State.FindDecision(f.buildNamedStep("", "elsewhere", 0).Request).NextGroup)
		}
	}
}

func TestRestoreAddsMoreThan8192Names(t *testing.T) {
	f := newFixture(t, testScope)
	for range 5 {
		f.CommitRecord(f.RequireRecord(f.State.GetKeygenSubject(curve.Ed25519, 1024), seat.Full))
	}
	lost := f.cloneState(t)
	const userCount = codec.MaxElementCount/2 + 4
	for user := range userCount {
		applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep(fmt.Sprint("signup-", user), fmt.Sprint("user-", user), 0))
	}
	require.Empty(t, f.restoreBranch(lost))
	for user := range userCount {
		requestID, label := fmt.Sprint("signup-", user), fmt.Sprint("user-", user)
		require.Equal(t, f.findKeyID(lost, requestID, label), f.findKeyID(f.State, requestID, label))
	}
	require.Equal(t, lost.CountFreeSlots(curve.Ed25519), f.State.CountFreeSlots(curve.Ed25519))
}

func TestPartsOfARestoreApplyInAnyOrderAndRepeatedly(t *testing.T) {
	f := newFixture(t, testScope)
	f.AddShard(curve.Ed25519)
	lost := f.cloneState(t)
	applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep("", "first", 0), f.buildNamedStep("", "elsewhere", 1), f.buildNamedStep("signup", "last", 0))
	parts := lost.SplitRestoreItems(lost.ListRestoreItems(), 1)
	require.Greater(t, len(parts), 2)
	for position := range 2 * len(parts) {
		f.requireCommands(f.buildRestore(codec.Marshal(parts[len(parts)-1-position/2])))
	}
	require.Equal(t, lost.Shards[0].Slots.Len(), f.State.Shards[0].Slots.Len())
	require.Equal(t, f.findKeyID(lost, "", "first"), f.findKeyID(f.State, "", "first"))
	require.Equal(t, f.findKeyID(lost, "signup", "last"), f.findKeyID(f.State, "signup", "last"))
}

func TestRestoreReportsWhatItCannotAdd(t *testing.T) {
	f := newFixture(t, testScope)
	f.AddShard(curve.Ed25519)
	lost := f.cloneState(t)
	applyCommands(t, lost, 2, f.buildNamedStep("untweaked", "", 0))
	applyCommands(t, f.State, 2, f.buildNamedStep("other", "", 0))
	applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep("", "erased", 0), f.buildNamedStep("signup", "repeated", 0))
	f.requireCommands(f.buildNamedStep("", "deleted", 0), f.buildNamedStep("", "filler", 0), f.buildNamedStep("", "repeated", 0), f.buildNamedStep("signup", "second", 0))
	f.requireCommands(f.buildDeletion(f.findKeyID(f.State, "", "deleted")))
	f.runTicks(2*day, seat.Full)
	require.Equal(t, differences{
		f.findKeyID(lost, "untweaked", ""): recovery.IsReassigned, f.findKeyID(lost, "", "erased"): recovery.IsDeleted,
		f.findKeyID(lost, "", "repeated"): recovery.LacksName, {}: recovery.HasOtherRoute,
	}, f.restoreBranch(lost))
	require.Nil(t, f.State.FindOutcome(f.buildNamedStep("untweaked", "", 0).Request))
	require.Equal(t, keyring.KeyDeleted, f.requireKey(f.findKeyID(lost, "", "erased")).State)
}

func TestRestoreReportsANameThatOneBranchPassedToAnotherGroup(t *testing.T) {
	for _, format := range []int{3, groupstate.FormatVersion} {
		for lostGroup := range uint16(2) {
			f := newFixture(t, testScope)
			lost := f.cloneState(t)
			applyCommands(t, lost, format, f.buildNamedStep("", "alice", lostGroup))
			applyCommands(t, f.State, format, f.buildNamedStep("", "alice", 1-lostGroup))
			found := f.restoreBranch(lost)
			require.Len(t, found, 1, "format %d", format)
			for _, difference := range found {
				require.True(t, difference.IsLoss())
			}
			require.Equal(t, 1-lostGroup, f.State.FindDecision(f.buildNamedStep("", "alice", 0).Request).NextGroup)
		}
	}
}

func TestRestoreReportsNoPassThatBothBranchesHave(t *testing.T) {
	for _, format := range []int{3, groupstate.FormatVersion} {
		f := newFixture(t, testScope)
		applyCommands(t, f.State, format, f.buildNamedStep("", "elsewhere", 1))
		lost := f.cloneState(t)
		applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep("", "alice", 0))
		require.Empty(t, f.restoreBranch(lost))
	}
}

func TestImportGivesNoKeyASecondLabel(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildNamedStep("signup", "", 0))
	lost := f.cloneState(t)
	applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep("signup", "alice", 0))
	f.requireCommands(f.buildNamedStep("signup", "bob", 0))
	require.Equal(t, differences{f.findKeyID(f.State, "", "bob"): recovery.GainsName, {}: recovery.HasOtherRoute}, f.restoreBranch(lost))
	testenv.ExpectLimit(t, "A restored key can have two labels", func(t require.TestingT) {
		require.Nil(t, f.State.FindOutcome(f.buildNamedStep("", "alice", 0).Request))
	})
}

// Each case makes its changes on the lost branch alone.
func TestRestoreReportsAndKeepsEachRecordThatDiffers(t *testing.T) {
	startRecovery := func(f *fixture) { f.requireCommands(f.buildRecoveryRequest("new phone")) }
	scheduleDeletion := func(f *fixture) { f.requireCommands(f.buildOwnerRequest(auth.ScheduleDeletion, nil, "phone")) }
	cancelDeletion := func(f *fixture) { f.requireCommands(f.buildKeyRequest(auth.CancelDeletion)) }
	for name, test := range map[string]struct{ prepare, change func(f *fixture) }{
		"disabling":             {func(*fixture) {}, func(f *fixture) { f.requireCommands(f.buildKeyRequest(auth.DisableKey)) }},
		"cancelled deletion":    {scheduleDeletion, cancelDeletion},
		"postponed deletion":    {scheduleDeletion, func(f *fixture) { cancelDeletion(f); scheduleDeletion(f) }},
		"cancelled recovery":    {startRecovery, func(f *fixture) { f.requireCommands(f.buildOwnerRequest(auth.CancelRecovery, nil, "phone")) }},
		"completed recovery":    {startRecovery, func(f *fixture) { f.runTicks(30*day, seat.Full) }},
		"restart of a recovery": {startRecovery, startRecovery},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRecoveryFixture(t)
			test.prepare(f)
			f.runTicks(time.Hour, seat.Full)
			surviving := f.cloneState(t)
			require.Empty(t, f.restoreBranch(surviving))
			test.change(f)
			lost := f.State
			f.State = surviving
			require.Equal(t, differences{f.keyID: recovery.HasOtherRecord}, f.restoreBranch(lost))
		})
	}
}

// The deletion is pending at the order, and the order's loss of a log ends it, whichever release logged it and its cancellation.
func TestKeyWhoseDeletionTheLostBranchCancelledIsNotDeleted(t *testing.T) {
	for _, format := range []int{1, 2, 3, groupstate.FormatVersion} {
		f := newFixture(t, testScope)
		applyCommands(t, f.State, format, f.buildDeletion(f.keyID))
		lost := f.cloneState(t)
		applyCommands(t, lost, format, f.buildKeyRequest(auth.CancelDeletion))
		f.requireCommands(f.buildRecoveryOrder(topology.Recovery{LostLogs: quorum, SharedIndex: f.State.Index}))
		f.runTicks(100*day, seat.Full)
		require.Empty(t, f.restoreBranch(lost))
		require.Equal(t, keyring.KeyDisabled, f.getKey().State, "format %d", format)
		f.requireRefreshErases(0)
	}
}

func TestRestoreKeepsADeletionThatWasScheduledAfterTheFork(t *testing.T) {
	for _, format := range []int{3, groupstate.FormatVersion} {
		f := newFixture(t, testScope)
		lost := f.cloneState(t)
		f.requireCommands(f.buildConflictTick())
		applyCommands(t, f.State, format, f.buildDeletion(f.keyID))
		for range 10 {
			applyCommands(t, lost, format)
		}
		f.restoreBranch(lost)
		require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
	}
}

// The home group of such a request ID may be another one, and may have given it other keys since.
func TestRestoreNamesEveryBatchOfACreationOfRelease51e2c67(t *testing.T) {
	f := newFixture(t, testScope)
	lost := f.cloneState(t)
	applyCommands(t, lost, 1, f.buildNamedStep("bulk", "", 0), f.buildNamedStep("bulk#1", "", 0))
	keys := lost.GetShardKeys(0)
	require.Equal(t, differences{keys.GetKey(1).ID: recovery.HasUnsureRoute, keys.GetKey(2).ID: recovery.HasUnsureRoute}, f.restoreBranch(lost))
	require.Equal(t, keys.GetKey(1).ID, f.findKeyID(f.State, "bulk", ""))
}

// listDifferences returns the reasons that a comparison with branch gives for the key id.
func (f *fixture) listDifferences(branch *groupstate.State, id keyid.ID) (reasons []recovery.Difference) {
	for _, part := range branch.SplitRestoreItems(branch.ListRestoreItems(), groupstate.MaxRestorePartSize) {
		for _, difference := range f.State.CompareBranch(&part).Differences {
			if records := part.Items[difference.Item].Records; len(records) > 0 && branch.GetRecordID(records[difference.Record]) == id {
				reasons = append(reasons, difference.Reason)
			}
		}
	}
	return reasons
}

func TestDifferenceOfANameHidesNoLostChangeOfItsKey(t *testing.T) {
	for _, nameReason := range []recovery.Difference{recovery.GainsName, recovery.LacksName} {
		f := newFixture(t, testScope)
		f.requireCommands(f.buildNamedStep("signup", "", 0))
		f.keyID = f.findKeyID(f.State, "signup", "")
		lost := f.cloneState(t)
		applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep("signup", "alice", 0), f.buildKeyRequest(auth.DisableKey))
		if nameReason == recovery.LacksName {
			f.requireCommands(f.buildNamedStep("", "alice", 0))
		}
		require.Equal(t, []recovery.Difference{nameReason, recovery.HasOtherRecord}, f.listDifferences(lost, f.keyID))
	}
}

func TestRepeatedRestoreTellsARestoredKeyFromALostChange(t *testing.T) {
	f := newFixture(t, testScope)
	lost := f.cloneState(t)
	applyCommands(t, lost, groupstate.FormatVersion, f.buildNamedStep("lost", "", 0), f.buildKeyRequest(auth.DisableKey))
	f.restoreBranch(lost)
	require.Equal(t, differences{f.keyID: recovery.HasOtherRecord, f.findKeyID(lost, "lost", ""): recovery.IsDisabled}, f.restoreBranch(lost))
}
