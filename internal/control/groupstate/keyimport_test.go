package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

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
	importKeys := func(order topology.KeyImport) {
		f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildTopology(func(group *topology.Group) { group.KeyImport = &order })}), [32]byte{})
	}

	foreign, _ := newFixture(t, testScope).State.ExportKeys(0)
	importKeys(foreign)
	importKeys(topology.KeyImport{Data: []byte{0xff}})
	require.Equal(t, freeCount-1, f.State.CountFreeSlots(curve.Ed25519))

	order, keys := discarded.ExportKeys(sharedIndex)
	require.Len(t, keys, 3)
	whole, _ := discarded.ExportKeys(0)
	for _, order := range []topology.KeyImport{order, whole} {
		importKeys(order)
		require.Equal(t, freeCount-3, f.State.CountFreeSlots(curve.Ed25519))
		require.Equal(t, keyring.KeyEnabled, f.getKey().State)
		require.Nil(t, f.State.FindOutcome(collided.Request))
		require.Equal(t, keys[0].ID, f.State.ListKeys(f.State.FindOutcome(repeated.Request))[0].ID)
		require.Equal(t, keys[2].ID, f.State.ListKeys(f.cloneState(t).FindOutcome(lost.Request))[0].ID)
	}
}
