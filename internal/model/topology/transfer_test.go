package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two operator directories order a handover and a new credential at once, and each order reaches one group.
func TestSomeOrderUnitesAHandoverAndItsRival(t *testing.T) {
	base := buildMigrated(t)
	handedOver := applyChange(t, base, setOperators("x", "y", "z"), "a", "b", "x", "y")
	rival := applyChange(t, base, addCredential, "a", "b")
	completeOrder := func(kept, discarded *Signed, operatorNames []string, approverNames ...string) *Signed {
		return applyChange(t, kept, func(next *Topology) {
			*next = *kept.DraftSuccessor(discarded)
			next.Operators = buildSet(operatorNames...)
		}, approverNames...)
	}
	formerNames, newNames := []string{"a", "b", "c"}, []string{"x", "y", "z"}
	handedBack := completeOrder(handedOver, rival, formerNames, "x", "y", "a", "b")
	var acceptedCount int
	for _, order := range []*Signed{
		completeOrder(handedOver, rival, newNames, "x", "y"),
		completeOrder(rival, handedOver, formerNames, "a", "b"),
		completeOrder(rival, handedOver, newNames, "a", "b", "x", "y"),
		handedBack,
		completeTransfer(t, handedOver, rival, func(*Topology) {}, "a", "b", "x", "y"),
		completeOrder(handedBack, rival, newNames, "a", "b", "x", "y"),
	} {
		_, handoverErr := handedOver.MergeSuccessor(order)
		_, rivalErr := rival.MergeSuccessor(order)
		require.True(t, handoverErr == nil || rivalErr == nil, "the order is invalid on both sides")
		if handoverErr == nil && rivalErr == nil {
			acceptedCount++
		}
	}
	require.Equal(t, 1, acceptedCount, "both groups must accept the order with a transfer, and no other")
}

func proposeTransfer(t *testing.T, kept, rival *Signed, change func(*Topology)) (*Review, error) {
	draft := kept.DraftSuccessor(rival)
	change(draft)
	proposal := NewProposal(kept.rootKey, kept, draft)
	require.NoError(t, proposal.AddTransfers(rival))
	return proposal.Verify()
}

func completeTransfer(t *testing.T, kept, rival *Signed, change func(*Topology), names ...string) *Signed {
	review, err := proposeTransfer(t, kept, rival, change)
	require.NoError(t, err)
	signed, err := review.Complete(collectApprovals(t, review, names...))
	require.NoError(t, err)
	return signed
}

func TestTransferNeedsThePresentConsentOfItsOperators(t *testing.T) {
	base := buildMigrated(t)
	handedOver, rival := applyChange(t, base, setOperators("x", "y", "z"), "a", "b", "x", "y"), applyChange(t, base, addCredential, "a", "b")
	review, err := proposeTransfer(t, handedOver, rival, func(*Topology) {})
	require.NoError(t, err)
	require.Contains(t, review.DescribeChanges(), fmt.Sprintf(`On the nodes that hold the conflicting version %d: Revoke credential "added".`, rival.Version))
	_, err = review.Complete(collectApprovals(t, review, "a", "x", "y"))
	require.ErrorContains(t, err, "must approve too")

	united := completeTransfer(t, handedOver, rival, func(*Topology) {}, "a", "b", "x", "y")
	later := applyChange(t, united, addCredential, "y", "z")
	_, err = rival.MergeSuccessor(later)
	require.NoError(t, err, "a node that missed the resolution")
	require.Error(t, later.CheckAuthority(applyChange(t, rival, func(*Topology) {}, "a", "b").Authority), "a later order voids the transfer")

	outer := united.envelope
	outer.TransferApprovals = []byte("7")
	stripped, err := outer.encodeAndParse(base.rootKey)
	require.NoError(t, err)
	require.Error(t, stripped.CheckAuthority(rival.Authority))
	_, err = handedOver.MergeSuccessor(stripped)
	require.ErrorContains(t, err, "lacks the approvals")

	_, err = proposeTransfer(t, rival, handedOver, func(*Topology) {})
	require.Error(t, err, "the former operators would regain the fleet")
}
