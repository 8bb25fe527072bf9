package groupstate_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A corrupt leader can log any document, and members sign the roster after it before they apply it.
func TestFormerOperatorKeyChangesNeitherRosterNorState(t *testing.T) {
	f := newFixture(t, testScope)
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(t, err)
	proposal := topology.Proposal{RootKey: roster.GetPublicKey(f.OperatorKey), Base: base.Document, Draft: base.DraftSuccessor()}
	keys, operators := []ed25519.PrivateKey{f.OperatorKey}, &proposal.Draft.Operators
	for _, name := range []string{"a", "b", "c"} {
		keys = append(keys, exchangetest.DeriveKey(name))
		operators.Threshold, operators.Members = 2, append(operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(keys[len(keys)-1])})
	}
	review, err := proposal.Verify()
	require.NoError(t, err)
	var approvals []topology.Approval
	for _, key := range keys {
		approval, err := review.Approve(key)
		require.NoError(t, err)
		approvals = append(approvals, approval)
	}
	migrated, err := review.Complete(approvals)
	require.NoError(t, err)

	f.topology.Version += 10
	forged := f.buildTopology(func(group *topology.Group) {
		group.Members[2].Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{7}}
	})
	forgedEntry := groupstate.EncodeEntry(nil, []groupstate.Command{forged})
	require.Equal(t, roster.Key{7}, f.State.AdvanceRoster(f.State.Roster, forgedEntry).Keys[2], "the order is valid before the migration")

	after := f.State.AdvanceRoster(f.State.Roster, groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: migrated.Document}}))
	require.Equal(t, after, f.State.AdvanceRoster(after, forgedEntry))
	f.requireCommands(groupstate.Command{Topology: migrated.Document})
	require.Equal(t, after, f.cloneState(t).Roster)
	require.ErrorContains(t, f.requireNoEffect(nil, forged), "have been replaced")
}
