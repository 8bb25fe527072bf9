// Package ordertest approves and certifies topologies for tests that have no root group.
package ordertest

import (
	"crypto/ed25519"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// groupKeyShare is every share of a constant polynomial.
var groupKeyShare = append([]byte{7}, make([]byte, 31)...)

// GetGroupKey returns the key under which Certify signs.
func GetGroupKey() roster.Key {
	signature, _ := rosterproof.SignWithShare([32]byte{}, groupKeyShare) // The share is valid.
	return signature.PublicShare
}

// Certify returns candidate with a certificate under GetGroupKey.
func Certify(candidate *topology.Signed) (*topology.Signed, error) {
	signature, err := rosterproof.SignWithShare(candidate.ComputeCertifiedDigest(), groupKeyShare)
	if err != nil {
		return nil, err
	}
	return candidate.AddCertificate(&rosterproof.Certificate{signature, signature, signature, signature})
}

// DraftSuccessor returns the next body, which needs a certificate under GetGroupKey.
func DraftSuccessor(base *topology.Signed) *topology.Topology {
	draft := base.DraftSuccessor()
	if draft.Root.Term == "" {
		draft.StartTerm(0)
		draft.Parent, draft.Root.Term = base.ApprovedID, "first"
	}
	draft.Root.GroupKey = GetGroupKey()
	return draft
}

// CollectApprovals returns the approval of each of keys that may give one.
func CollectApprovals(review *topology.Review, keys ...ed25519.PrivateKey) (approvals []topology.Approval) {
	for _, key := range keys {
		if approval, err := review.Approve(key); err == nil {
			approvals = append(approvals, approval)
		}
	}
	return approvals
}

// ApproveChange returns the changed successor of base, approved by keys and certified.
func ApproveChange(t require.TestingT, base *topology.Signed, change func(*topology.Topology), keys ...ed25519.PrivateKey) *topology.Signed {
	draft := DraftSuccessor(base)
	change(draft)
	review, err := new(topology.NewProposal(base.GetRootKey(), base, draft)).Verify()
	require.NoError(t, err)
	signed, err := review.Complete(CollectApprovals(review, keys...))
	require.NoError(t, err)
	signed, err = Certify(signed)
	require.NoError(t, err)
	return signed
}

// ApproveOrders returns base with the orders that change makes, approved by keys.
func ApproveOrders(t require.TestingT, base *topology.Signed, change func(*topology.Topology), keys ...ed25519.PrivateKey) *topology.Signed {
	next := base.Clone()
	change(next)
	review, err := new(topology.NewProposal(base.GetRootKey(), base, nil, topology.DeriveOrders(base.Topology, next)...)).Verify()
	require.NoError(t, err)
	orders, err := review.CompleteOrders(CollectApprovals(review, keys...))
	require.NoError(t, err)
	signed, err := base.AddOrders(orders...)
	require.NoError(t, err)
	return signed
}
