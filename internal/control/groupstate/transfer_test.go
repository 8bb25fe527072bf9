package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestTransferAppliesOnlyInAnEntryOfTheCurrentFormat(t *testing.T) {
	f := newFixture(t, testScope)
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(t, err)
	base = f.approveChange(base, setOperators)
	completeProposal := func(kept *topology.Signed, draft *topology.Topology, rivals ...*topology.Signed) *topology.Signed {
		proposal := topology.NewProposal(base.GetRootKey(), kept, draft)
		require.NoError(t, proposal.AddTransfers(rivals...))
		review, err := proposal.Verify()
		require.NoError(t, err)
		var approvals []topology.Approval
		for _, name := range operatorNames {
			approval, err := review.Approve(exchangetest.DeriveKey(name))
			require.NoError(t, err)
			approvals = append(approvals, approval)
		}
		signed, err := review.Complete(approvals)
		require.NoError(t, err)
		return signed
	}
	draft := base.DraftSuccessor()
	draft.Operators = draft.Operators.RemoveBinding()
	draft.Operators.Members[0].Name = "renamed"
	handedOver, rival := completeProposal(base, draft), completeProposal(base, base.DraftSuccessor())
	f.requireCommands(groupstate.Command{Topology: rival.Document})
	united := completeProposal(handedOver, handedOver.DraftSuccessor(rival), rival)

	for index, expected := range []*topology.Signed{rival, united} {
		f.State.ApplyEntry(codec.Marshal(groupstate.Entry{Format: 4 + index, Commands: []groupstate.Command{{Topology: united.Document}}}), [32]byte{})
		require.Equal(t, expected.Version, f.State.GetTopologyVersion())
		require.Equal(t, expected.Authority, f.State.Roster.Authority)
	}
}
