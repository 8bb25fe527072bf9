package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

func (f *fixture) logOperators() *topology.Signed {
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(f.t, err)
	base = f.approveChange(base, setOperators)
	f.requireCommands(groupstate.Command{Topology: base.Document})
	return base
}

func renameOperator(draft *topology.Topology) {
	draft.Operators = draft.Operators.RemoveBinding()
	draft.Operators.Members[0].Name = "renamed"
}

func (f *fixture) orderReplacement(base *topology.Signed, order topology.Replacement) *topology.Signed {
	return ordertest.ApproveOrders(f.t, base, func(next *topology.Topology) { next.Groups[f.State.Scope.Group].Members[2].Replacement = order }, f.listOperatorKeys()...)
}

func TestConsentAppliesOnlyInAnEntryOfTheCurrentFormat(t *testing.T) {
	f := newFixture(t, testScope)
	base := f.logOperators()
	handedOver, conflicting := f.approveChange(base, renameOperator), f.approveChange(base, func(*topology.Topology) {})
	f.requireCommands(groupstate.Command{Topology: conflicting.Document})
	draft := handedOver.DraftSuccessor()
	draft.StartTerm(0, conflicting)
	review, err := new(topology.NewProposal(base.GetRootKey(), handedOver, draft)).Verify()
	require.NoError(t, err)
	approvals := ordertest.CollectApprovals(review, f.listOperatorKeys()...)
	united, err := review.Complete(approvals)
	require.NoError(t, err)
	require.Error(t, f.requireNoEffect(nil, groupstate.Command{Topology: united.Document}))
	united, err = united.AddConsents(approvals, conflicting)
	require.NoError(t, err)

	for index, expected := range []*topology.Signed{conflicting, united} {
		f.State.ApplyEntry(codec.Marshal(groupstate.Entry{Format: 4 + index, Commands: []groupstate.Command{{Topology: united.Document}}}), [32]byte{})
		require.Equal(t, expected.Version, f.State.GetTopologyVersion())
		require.Equal(t, expected.Authority, f.State.Roster.Authority)
	}
}

// A corrupt leader can log any document, and a restored state must decide as the original does.
func TestLogTakesOneOrderPerSerial(t *testing.T) {
	orders := []topology.Replacement{{Serial: 1, MemberKey: roster.Key{1}}, {Serial: 1, MemberKey: roster.Key{2}}, {Serial: 1, MemberKey: roster.Key{1}, IsWithdrawn: true}}
	for _, first := range orders {
		f := newFixture(t, testScope)
		base := f.logOperators()
		logged := f.orderReplacement(base, first)
		f.requireCommands(groupstate.Command{Topology: logged.Document})
		require.Equal(t, first.IsWithdrawn, f.State.Roster.Keys[2] != first.MemberKey)
		f.State = f.cloneState(t)
		for _, late := range orders {
			alone := f.orderReplacement(base, late)
			both, err := logged.Merge(alone)
			require.NoError(t, err)
			for _, signed := range []*topology.Signed{alone, both} {
				require.Error(t, f.requireNoEffect(nil, groupstate.Command{Topology: signed.Document}))
			}
			kept, err := f.State.ApplyTopologyDecisions(both, true)
			require.NoError(t, err)
			require.True(t, kept.IsEqual(logged))
		}
	}
}

func TestLogTakesNoReplacementOfFormerOperatorsOrOfACandidate(t *testing.T) {
	f := newFixture(t, testScope)
	base, order := f.logOperators(), topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	handedOver := f.approveChange(base, renameOperator)
	f.requireCommands(groupstate.Command{Topology: handedOver.Document})
	forged, err := handedOver.AddSignatures(f.orderReplacement(base, order))
	require.NoError(t, err)
	require.Error(t, f.requireNoEffect(nil, groupstate.Command{Topology: forged.Document}))

	candidate := f.approveChange(handedOver, func(draft *topology.Topology) { draft.Groups[f.State.Scope.Group].Members[2].Replacement = order })
	candidate, err = candidate.AddCertificate(nil)
	require.NoError(t, err)
	require.ErrorContains(t, f.requireNoEffect(nil, groupstate.Command{Topology: candidate.Document}), "lacks the certificate")
}

// Members have confirmed the order without a quorum.
func TestMemberKeepsALostMachineThroughAHandover(t *testing.T) {
	f := newFixture(t, testScope)
	base := f.logOperators()
	own := ordertest.ApproveOrders(t, base, func(next *topology.Topology) { next.Groups[f.State.Scope.Group].Members[2].Lost = true }, f.listOperatorKeys()...)
	f.requireCommands(groupstate.Command{Topology: f.approveChange(base, renameOperator).Document})
	own, err := f.State.ApplyTopologyDecisions(own, true)
	require.NoError(t, err)
	require.True(t, own.Groups[f.State.Scope.Group].Members[2].Lost)
	require.Equal(t, f.State.Authority, own.Authority)
}

// The order may have given up the record of a start, so a revocation must wait for the group.
func TestRecoveryOfTheRootAssumesThatEveryGroupHasStarted(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTopology(func(*topology.Group) { f.topology.Groups[1].RecordsStart = true }))
	require.False(t, f.State.GetGroupStarts().HasStarted(1))
	f.requireCommands(f.buildTopology(func(group *topology.Group) { group.Recovery.Serial = 1 }))
	require.True(t, f.State.GetGroupStarts().HasStarted(1))
}
