package auditquery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestRevocationThatNoEarlierFileHasNamesNoOtherApprovers(t *testing.T) {
	// The node has missed version 2, which is the revocation by carol.
	actual, _, _ := queryOrderLines(t, []string{`1 1 3 credentials.client {"id":"client"} null alice`, "1 1 3 settings.shard_size 1 2 alice"})
	require.Contains(t, actual, "settings.shard_size 2 [alice]")
	testenv.ExpectFailure(t, "A revocation before the upgrade can name the wrong approvers", func(t require.TestingT) {
		require.NotContains(t, actual, "credentials.client false [alice]")
	})
}

func TestReplacementOfALostGroupIsNoGap(t *testing.T) {
	f := newModelFleet(t, 0, t.TempDir())
	f.documents = append(f.documents, ordertest.ApproveChange(t, f.documents[0], func(next *topology.Topology) {
		for _, node := range topology.ListNodes(1, seat.Full) {
			next.GetMember(node).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{byte(node)}}
		}
	}, deriveOperatorKeys("alice", "bob")...))
	f.updateNode(f.nodes[0])
	for _, n := range f.nodes {
		n.log.Close()
	}
	_, summaries, gaps := queryChanges(t, f.nodes[0].directory)
	testenv.ExpectFailure(t, "The replacement of a lost group is audited as a gap", func(t require.TestingT) {
		require.Empty(t, append(summaries, gaps...))
	})
}

func TestOrderThatTheLogRefusesIsNoGap(t *testing.T) {
	f := newModelFleet(t, 0, t.TempDir())
	// A running member drops such an order from its document, as it does a late withdrawal.
	ordered := ordertest.ApproveOrders(t, f.documents[0], func(next *topology.Topology) {
		next.GetMember(4).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{4}}
	}, deriveOperatorKeys("alice", "bob")...)
	f.nodes[0].log.AppendTopology(ordered)
	f.nodes[0].log.AppendTopology(f.documents[0])
	for _, n := range f.nodes {
		n.log.Close()
	}
	_, summaries, gaps := queryChanges(t, f.nodes[0].directory)
	require.NotEmpty(t, summaries)
	testenv.ExpectFailure(t, "An order that the log refuses is audited as a gap", func(t require.TestingT) { require.Empty(t, gaps) })
}
