package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// One operator revokes a credential, and a corrupt node shows that version to the client alone.
func TestRevocationByOneOperatorHidesNoApprovedOrderFromAClient(t *testing.T) {
	names := []string{"alice", "bob", "carol"}
	draft := &topology.Topology{
		ClusterID: "cluster", Version: 1, Settings: topology.NewSettings(), Groups: []topology.Group{{Generation: 1}},
		Credentials: []topology.Credential{{ID: "unused", PublicKey: roster.GetPublicKey(exchangetest.DeriveKey("unused")), Roles: topology.AllRoles}},
		Operators:   topology.OperatorSet{Threshold: 2},
	}
	for _, name := range names {
		draft.Operators.Members = append(draft.Operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(exchangetest.DeriveKey(name))})
	}
	for node := range draft.GetNodeCount() {
		*draft.GetMember(node) = topology.Member{PeerAddress: "peer.invalid:1", APIAddress: "api.invalid:1"}
	}
	draft.Operators = draft.Operators.BindToCluster(draft.ClusterID)
	rootKey := draft.Operators.ComputeRootKey()
	approveProposal := func(proposal topology.Proposal) *topology.Signed {
		review, err := proposal.Verify()
		require.NoError(t, err)
		var approvals []topology.Approval
		for _, name := range names[:2] {
			approval, err := review.Approve(exchangetest.DeriveKey(name))
			require.NoError(t, err)
			approvals = append(approvals, approval)
		}
		signed, err := review.Complete(approvals)
		require.NoError(t, err)
		return signed
	}
	draft.StartTerm(0)
	base := approveProposal(topology.Proposal{RootKey: rootKey, Draft: draft})
	revoked, err := base.RevokeCredential("unused", exchangetest.DeriveKey("carol"))
	require.NoError(t, err)
	draft = base.DraftSuccessor()
	draft.GetMember(0).APIAddress = "moved.invalid:1"
	draft.StartTerm(0)
	approved := approveProposal(topology.NewProposal(rootKey, base, draft))

	c := &Client{session: &session{operatorKey: rootKey, roots: new(pki.Roots)}}
	for _, signed := range []*topology.Signed{base, revoked, approved} {
		require.NoError(t, c.replaceTopology(signed.Document, nil))
	}
	require.Equal(t, "moved.invalid:1", c.topology.Load().GetMember(0).APIAddress)
}
