package groupstate_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func (f *fixture) buildSignUp(scheme keyid.Scheme, count uint32) groupstate.Command {
	ownerKey := exchangetest.DeriveKey("owner")
	command := f.buildRequest(auth.Request{
		Operation: auth.CreateKey, Scheme: scheme, Count: count, Owner: auth.Owner(ownerKey.Public().(ed25519.PublicKey)), OwnerType: auth.OwnerEd25519,
	})
	require.NoError(f.t, command.Request.SignAsNewOwner(testScope.ClusterID, ownerKey))
	return command
}

func TestCachedVerdictHoldsOnlyForItsWholeInput(t *testing.T) {
	changeTopology := func(change func(*topology.Topology)) func(*fixture, *auth.Request) {
		return func(f *fixture, _ *auth.Request) {
			f.requireCommands(f.buildTopology(func(*topology.Group) { change(f.topology) }))
		}
	}
	for name, alter := range map[string]func(*fixture, *auth.Request){
		"signature":       func(_ *fixture, request *auth.Request) { request.Signature[0] ^= 1 },
		"owner signature": func(_ *fixture, request *auth.Request) { request.NewOwnerSignatures[0][0] ^= 1 },
		"statement":       func(_ *fixture, request *auth.Request) { request.ExpiresAtMS++ },
		"revocation":      changeTopology(func(next *topology.Topology) { next.Credentials = nil }),
		"credential key": changeTopology(func(next *topology.Topology) {
			next.Credentials[0].PublicKey = roster.GetPublicKey(exchangetest.DeriveKey("other"))
		}),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			command := f.buildSignUp(keyid.Ed25519, 1)
			f.State.VerifyRequests([]*auth.Request{command.Request, f.buildSignUp(keyid.Ed25519, 1).Request})
			require.NoError(t, f.State.CheckCommand(&command))
			alter(f, command.Request)
			require.Error(t, f.requireNoEffect(nil, command))
		})
	}
}

// A loaded snapshot computes each public key by itself, at its first use.
func TestEntryReportsTheKeysOfEachOfItsCreations(t *testing.T) {
	f := newFixture(t, testScope)
	var commands []groupstate.Command
	for count := range uint32(4) {
		for _, c := range curve.IDs {
			f.AddShard(c)
		}
		commands = append(commands, f.buildSignUp(keyid.Ed25519, count+1), f.buildSignUp(keyid.ECDSA, 4-count))
	}
	effects := f.State.ApplyEntry(groupstate.EncodeEntry(nil, append(commands, commands[0])), [32]byte{})
	require.Equal(t, []error{groupstate.ErrAlreadyDecided}, effects.Errors)
	var expected, actual [][]keyring.Key
	loaded := f.cloneState(t)
	for i, command := range commands {
		expected, actual = append(expected, loaded.ListKeys(loaded.FindOutcome(command.Request))), append(actual, effects.KeyChanges[i].Keys)
	}
	require.Len(t, effects.KeyChanges, len(commands))
	require.Equal(t, expected, actual)
}
