package topology

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildOrderProposal(base *Signed) Proposal {
	next := base.Clone()
	recoverGroup(5, false)(next)
	replaceNode(next)
	next.GetMember(2).Lost = true
	return NewProposal(base.rootKey, base, nil, DeriveOrders(base.Topology, next)...)
}

// FuzzParseOrders changes a document with a handover, a certificate, orders and a revocation. Anybody may remove the last three, but nobody may add one.
func FuzzParseOrders(f *testing.F) {
	base := applyChange(f, buildMigrated(f), addCredential, "a", "b")
	review, err := new(buildOrderProposal(base)).Verify()
	require.NoError(f, err)
	orders, err := review.CompleteOrders(collectApprovals(f, review, "a", "b"))
	require.NoError(f, err)
	signed, err := base.AddOrders(orders...)
	require.NoError(f, err)
	signed, err = signed.RevokeCredential("added", getKey("c"))
	require.NoError(f, err)
	require.Len(f, signed.Orders, 3)
	f.Add(signed.Document)
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseReceived(data, operatorPublicKey)
		if err != nil {
			return
		}
		require.Equal(t, signed.ApprovedID, parsed.ApprovedID)
		require.Subset(t, ListOrderIDs(signed.Orders), ListOrderIDs(parsed.Orders))
		if merged, err := signed.Merge(parsed); err == nil {
			require.Equal(t, signed.Topology, merged.Topology)
		}
	})
}

// FuzzVerifyProposal approves whatever passes Verify. The fuzzer does not change the signed base.
func FuzzVerifyProposal(f *testing.F) {
	base := buildMigrated(f)
	handover, rootMove := draftCandidate(base), draftCandidate(base)
	setOperators("a", "b", "x")(handover)
	rootMove.StartTerm(0)
	for _, proposal := range []Proposal{buildOrderProposal(base), NewProposal(base.rootKey, base, handover), NewProposal(base.rootKey, base, rootMove)} {
		_, err := proposal.Verify()
		require.NoError(f, err)
		proposal.Base = nil
		data, err := json.Marshal(proposal)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var proposal Proposal
		if json.Unmarshal(data, &proposal) != nil {
			return
		}
		proposal.Base = base.Document
		review, err := proposal.Verify()
		if err != nil {
			return
		}
		review.DescribeChanges()
		approvals := collectApprovals(t, review, "a", "b")
		orders, err := review.CompleteOrders(approvals)
		require.NoError(t, err)
		ordered, err := base.AddOrders(orders...)
		require.NoError(t, err)
		require.NoError(t, ordered.Validate())
		if proposal.Draft == nil {
			return
		}
		if signed, err := review.Complete(approvals); err == nil {
			require.Equal(t, review.DraftID, signed.ApprovedID)
			require.Equal(t, base.ClusterID, signed.ClusterID)
			require.Greater(t, signed.Version, base.Version)
		}
	})
}
