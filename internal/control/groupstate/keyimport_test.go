package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func (f *fixture) importKeys(order topology.KeyImport) {
	f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildTopology(func(group *topology.Group) { group.KeyImport = &order })}), [32]byte{})
}

func (f *fixture) requireKey(id keyid.ID) keyring.Key {
	f.t.Helper()
	key, err := f.State.GetShardKeys(id.Shard).FindKey(id)
	require.NoError(f.t, err)
	return key
}

func TestImportChangesNoKeyAndNoRequestIDOfTheSurvivingBranch(t *testing.T) {
	f := newFixture(t, testScope)
	f.AddShard(curve.Ed25519)
	freeCount := f.State.CountFreeSlots(curve.Ed25519)
	buildCreation := func(requestID string) groupstate.Command {
		return f.buildRequest(auth.Request{Operation: auth.CreateKey, HomeGroup: &testScope.Group, Scheme: keyid.Ed25519, Count: 1, RequestID: requestID})
	}
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	collided, repeated, lost := buildCreation("collided"), buildCreation("repeated"), buildCreation("lost")
	disabling := f.buildRequest(auth.Request{Operation: auth.DisableKey, KeyID: f.keyID})
	require.Empty(t, discarded.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{collided, repeated, lost, disabling}), [32]byte{}).Errors)
	f.requireCommands(repeated)
	surviving := f.State.ListKeys(f.State.FindOutcome(repeated.Request))

	foreign, _ := newFixture(t, testScope).State.ExportKeys(0)
	f.importKeys(foreign)
	f.importKeys(topology.KeyImport{Data: []byte{0xff}})
	require.Equal(t, freeCount-1, f.State.CountFreeSlots(curve.Ed25519))

	order, keys := discarded.ExportKeys(sharedIndex)
	require.Len(t, keys, 4)
	require.Equal(t, f.keyID, keys[0].ID, "the key that the branch disabled")
	keys = keys[1:]
	whole, _ := discarded.ExportKeys(0)
	for _, order := range []topology.KeyImport{order, whole} {
		f.importKeys(order)
		require.Len(t, f.State.Shards[0].Slots, 4)
		require.Equal(t, freeCount-3, f.State.CountFreeSlots(curve.Ed25519))
		require.Equal(t, keyring.KeyEnabled, f.getKey().State)
		require.Equal(t, keys[0].ID, f.State.ListKeys(f.State.FindOutcome(collided.Request))[0].ID)
		require.Equal(t, surviving, f.State.ListKeys(f.State.FindOutcome(repeated.Request)))
		require.Equal(t, keyring.KeyEnabled, f.requireKey(keys[1].ID).State)
		require.Equal(t, keys[2].ID, f.State.ListKeys(f.cloneState(t).FindOutcome(lost.Request))[0].ID)
	}
}

func TestSlotWithTwoKeysIsErasedAfterBothAreDeleted(t *testing.T) {
	for firstDeleted := range 2 {
		f := newFixture(t, testScope)
		discarded, creation := f.cloneState(t), auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1}
		require.Empty(t, discarded.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildRequest(creation)}), [32]byte{}).Errors)
		order, imported := discarded.ExportKeys(f.State.Index)
		f.requireCommands(f.buildRequest(creation))
		f.importKeys(order)
		ids := []keyid.ID{f.State.GetShardKeys(0).GetKey(1).ID, imported[0].ID}

		f.requireCommands(f.buildDeletion(ids[firstDeleted]))
		f.runTicks(2*day, seat.Full)
		require.Equal(t, keyring.KeyDeleted, f.requireKey(ids[firstDeleted]).State)
		require.Equal(t, keyring.KeyEnabled, f.requireKey(ids[1-firstDeleted]).State)
		f.requireRefreshErases(0)

		f.requireCommands(f.buildDeletion(ids[1-firstDeleted]))
		f.runTicks(2*day, seat.Full)
		f.requireRefreshErases(0, 1)
	}
}

// A corrupt member supplies the log from which the order is made.
func TestImportAddsNoSecondRecordOfAPrivateKey(t *testing.T) {
	f := newFixture(t, testScope)
	f.runTicks(time.Minute, seat.Full)
	f.AddShard(curve.Secp256k1)
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: 1}))
	forged := f.cloneState(t)
	forged.Shards[1].Slots[0].Scheme = keyid.ECDSA
	forged.Shards[0].Bindings[0] = keyring.Binding{FirstSlot: uint16(forged.Shards[0].SlotCount - 1), Count: 1}
	require.True(t, forged.Shards[0].HasGroupKey)
	order, keys := forged.ExportKeys(0)
	require.Len(t, keys, 2)
	f.importKeys(order)
	for _, shard := range f.State.Shards {
		require.Len(t, shard.Slots, 1)
	}
}

func TestImportNamesEveryKeyOfABatchThatSpansALostShard(t *testing.T) {
	for _, format := range []int{1, 4} {
		f := newFixture(t, testScope)
		require.Equal(t, 2, f.State.CountFreeSlots(curve.Ed25519))
		survivor := f.cloneState(t)
		f.AddShard(curve.Ed25519)
		if format == 1 {
		}
		applyCommands(t, f.State, format, f.buildRequest(auth.Request{Operation: auth.CreateKey, Route: &auth.Route{BatchSize: 3}, Scheme: keyid.Ed25519, Count: 3, RequestID: "batch"}))
		order, keys := f.State.ExportKeys(survivor.Index)
		require.Len(t, keys, 3)
		f.State = survivor
		f.importKeys(order)
		require.Equal(t, []groupstate.ImportFailure{
			{Count: 2, Reason: groupstate.ImportLacksBatch}, {FirstPosition: 2, Count: 1, Reason: groupstate.ImportLacksShard},
		}, f.State.ImportReport.Failures, "format %d", format)
	}
}
