package auditquery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

func TestRevocationThatNoEarlierFileHasNamesNoOtherApprovers(t *testing.T) {
	// The node has missed version 2, which is the revocation by carol.
	lines := []string{`1 1 3 credentials.client {"id":"client"} null alice`, "1 1 3 settings.shard_size 1 2 alice"}
	actual, summaries, gaps := queryOrderLines(t, lines, lines, lines)
	require.Equal(t, []string{"settings.shard_size 2 [alice]"}, actual)
	require.Len(t, summaries, 1)
	require.Len(t, gaps, 1)

	// One of 4 members would have had a revocation.
	actual, summaries, gaps = queryOrderLines(t, lines, lines, lines, lines)
	require.Equal(t, []string{"credentials.client false [alice]", "settings.shard_size 2 [alice]"}, actual)
	require.Empty(t, append(summaries, gaps...))
}

func TestRemovalInABodyOfAnEarlierReleaseNamesNoApprovers(t *testing.T) {
	f := newModelFleet(t, 0, t.TempDir())
	f.addVersion(func(next *topology.Topology) { next.Credentials = []topology.Credential{{ID: "client"}} })
	f.addVersion(func(next *topology.Topology) { next.Credentials, next.SchemaVersion = nil, 3 })
	actual, summaries, _ := f.queryFirstNode()
	require.Equal(t, []string{"credentials.client true [alice bob]"}, actual)
	require.Len(t, summaries, 1)
}

// addVersion gives the first node a version that alice and bob have approved.
func (f *modelFleet) addVersion(change func(*topology.Topology)) {
	f.documents = append(f.documents, ordertest.ApproveChange(f.t, f.documents[len(f.documents)-1], change, deriveOperatorKeys("alice", "bob")...))
	f.updateNode(f.nodes[0])
}

// queryFirstNode stops all nodes.
func (f *modelFleet) queryFirstNode() (actual, summaries, gaps []string) {
	for _, n := range f.nodes {
		n.log.Close()
	}
	return queryChanges(f.t, f.nodes[0].directory)
}

func TestReplacementOfALostGroupIsNoGap(t *testing.T) {
	f := newModelFleet(t, 0, t.TempDir())
	f.addVersion(func(next *topology.Topology) {
		next.ReplacedNodes = topology.ListNodes(1, seat.Full)
		for _, node := range next.ReplacedNodes {
			next.GetMember(node).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{byte(node)}}
		}
		next.GetMember(7).PeerAddress = "new.invalid:1"
	})
	actual, summaries, gaps := f.queryFirstNode()
	require.Equal(t, []string{"nodes.7.peer_address new.invalid:1 [alice bob]"}, actual)
	require.Empty(t, append(summaries, gaps...))
}

func TestDraftThatClaimsAnotherReplacementIsInvalid(t *testing.T) {
	f := newModelFleet(t, 0, t.TempDir())
	for _, n := range f.nodes {
		n.log.Close()
	}
	for _, node := range []int{-1, 4, 14} {
		draft := ordertest.DraftSuccessor(f.documents[0])
		draft.ReplacedNodes = []int{node}
		_, err := new(topology.NewProposal(f.documents[0].GetRootKey(), f.documents[0], draft)).Verify()
		require.ErrorContains(t, err, "replaced_nodes")
	}
}

func TestOrderThatTheLogRefusesIsNoGap(t *testing.T) {
	for _, hasLaterBody := range []bool{false, true} {
		f := newModelFleet(t, 0, t.TempDir())
		// A running member drops such an order from its document, as it does a late withdrawal.
		ordered := ordertest.ApproveOrders(t, f.documents[0], func(next *topology.Topology) {
			next.GetMember(4).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{4}}
		}, deriveOperatorKeys("alice", "bob")...)
		if f.nodes[0].log.AppendTopology(ordered); hasLaterBody {
			f.addVersion(func(*topology.Topology) {})
		} else {
			f.nodes[0].log.AppendTopology(f.documents[0])
		}
		_, summaries, gaps := f.queryFirstNode()
		require.Len(t, summaries, 1)
		require.Contains(t, summaries[0], `"refused":true`)
		require.Empty(t, gaps)
	}
}
