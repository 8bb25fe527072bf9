package provision

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestFormerRevocationIsSignedAgainOnlyIfAGroupHoldsIt(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	require.NoError(t, operator.AddCredential(topology.Credential{ID: "other", PublicKey: roster.Key{1}}, t.TempDir()+"/other"))
	base := signHandover(t, operator, operator.Topology, "a", "b", "c")
	revoked, err := base.RevokeCredential(AdminCredentialID, deriveOperatorKey("a"))
	require.NoError(t, err)
	handover := signHandover(t, operator, base, "b", "c", "d")
	merged, err := handover.MergeRevocations(revoked)
	require.NoError(t, err)

	for _, holderCount := range []int{seat.Threshold - 1, seat.Threshold} {
		held := slices.Repeat([]*topology.Signed{handover}, 2*seat.Count)
		copy(held[seat.Count:], slices.Repeat([]*topology.Signed{merged}, holderCount))
		signed, err := RevokeWithOneKey(merged, "other", deriveOperatorKey("b"), held, slices.Repeat([]bool{true}, len(held)))
		require.NoError(t, err)
		require.Nil(t, signed.FindCredential("other"))
		require.Equal(t, holderCount == seat.Threshold, signed.FindCredential(AdminCredentialID) == nil)
		requireAcceptedBy(t, signed, handover)
		kept, err := merged.MergeSuccessor(signed)
		require.NoError(t, err)
		require.Empty(t, kept.Credentials, "a holder keeps both revocations")
	}
}

func deriveOperatorKey(name string) ed25519.PrivateKey { return exchangetest.DeriveKey(name, 0) }

// signHandover appoints the operators names, with the approvals of the single operator, "b" and "c".
func signHandover(t *testing.T, operator *Operator, base *topology.Signed, names ...string) *topology.Signed {
	singleKey, err := operator.loadSingleKey()
	require.NoError(t, err)
	draft := base.DraftSuccessor()
	draft.Operators = topology.OperatorSet{Threshold: 2}
	for _, name := range names {
		draft.Operators.Members = append(draft.Operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(deriveOperatorKey(name))})
	}
	proposal := topology.NewProposal(operator.Manifest.OperatorKey, base, draft)
	review, err := proposal.Verify()
	require.NoError(t, err)
	var approvals []topology.Approval
	for _, key := range []ed25519.PrivateKey{singleKey, deriveOperatorKey("b"), deriveOperatorKey("c")} {
		if approval, err := review.Approve(key); err == nil {
			approvals = append(approvals, approval)
		}
	}
	signed, err := review.Complete(approvals)
	require.NoError(t, err)
	return signed
}
