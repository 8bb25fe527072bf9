package format4_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

var operatorNames = []string{"a", "b", "c"}

func setOperators(draft *topology.Topology) {
	draft.Operators.Threshold = 2
	for _, name := range operatorNames {
		draft.Operators.Members = append(draft.Operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(exchangetest.DeriveKey(name))})
	}
}

func (f *fixture) listOperatorKeys() []ed25519.PrivateKey {
	keys := []ed25519.PrivateKey{f.OperatorKey}
	for _, name := range operatorNames {
		keys = append(keys, exchangetest.DeriveKey(name))
	}
	return keys
}

// approveChange returns the changed successor of base, with the approvals of all its operators.
func (f *fixture) approveChange(base *topology.Signed, change func(*topology.Topology)) *topology.Signed {
	return ordertest.ApproveChange(f.t, base, change, f.listOperatorKeys()...)
}

// A corrupt leader can log any document, and members sign the roster after it before they apply it.
func TestFormerOperatorKeyChangesNeitherRosterNorState(t *testing.T) {
	f := newFixture(t, testScope)
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(t, err)
	migrated := f.approveChange(base, setOperators)

	f.topology.Version += 10
	forged := f.buildTopology(func(group *topology.Group) {
		group.Members[2].Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{7}}
	})
	forgedEntry := format4.EncodeEntry(nil, []format4.Command{forged})
	require.Equal(t, roster.Key{7}, f.State.AdvanceRoster(f.State.Roster, forgedEntry, [32]byte{}).Keys[2], "the order is valid before the migration")

	after := f.State.AdvanceRoster(f.State.Roster, format4.EncodeEntry(nil, []format4.Command{{Topology: migrated.Document}}), [32]byte{})
	require.Equal(t, after, f.State.AdvanceRoster(after, forgedEntry, [32]byte{}))
	f.requireCommands(format4.Command{Topology: migrated.Document})
	require.Equal(t, after, f.cloneState(t).Roster)
	require.ErrorContains(t, f.requireNoEffect(nil, forged), "have been replaced")
}

func TestOnlyAQuorumRestoresARevokedCredential(t *testing.T) {
	f := newFixture(t, testScope)
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(t, err)
	approved := f.approveChange(base, func(draft *topology.Topology) {
		setOperators(draft)
		draft.Credentials = append(draft.Credentials, topology.Credential{ID: "first"}, topology.Credential{ID: "second"})
	})
	revokeCredentials := func(operator string, ids ...string) *topology.Signed {
		signed := approved
		for _, id := range ids {
			signed, err = signed.RevokeCredential(id, exchangetest.DeriveKey(operator))
			require.NoError(t, err)
		}
		return signed
	}
	// The second document has a higher version, and lacks the first one's revocation.
	revoked, conflicting := revokeCredentials("a", "client"), revokeCredentials("b", "first", "second")
	f.requireCommands(format4.Command{Topology: revoked.Document}, format4.Command{Topology: conflicting.Document})
	request := f.buildKeyRequest(auth.DisableKey)
	require.ErrorContains(t, f.State.CheckCommand(&request), "client")
	require.ErrorContains(t, f.cloneState(t).CheckCommand(&request), "client")

	f.requireCommands(format4.Command{Topology: f.approveChange(conflicting, func(*topology.Topology) {}).Document})
	f.requireCommands(request)
}

func TestRevocationOfADiscardedBranchIsListedUntilItIsRepeated(t *testing.T) {
	f := newFixture(t, testScope)
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(t, err)
	approved := f.approveChange(base, setOperators)
	revoked, err := approved.RevokeCredential("client", exchangetest.DeriveKey("a"))
	require.NoError(t, err)
	f.requireCommands(format4.Command{Topology: revoked.Document})
	require.Equal(t, []string{"client"}, f.State.ListUndoneRevocations(f.approveChange(approved, func(*topology.Topology) {}).Topology))
	require.Empty(t, f.State.ListUndoneRevocations(revoked.Topology))
	require.Empty(t, f.State.ListUndoneRevocations(f.approveChange(revoked, func(draft *topology.Topology) {
		draft.Credentials = append(draft.Credentials, topology.Credential{ID: "client", AddedVersion: draft.Version})
	}).Topology))
}
