package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestRecoveryOfALostGroupNeedsTheKeyOfEachRequest(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	correct := roster.KeyRecovery{RosterDigest: roster.Key{1}}
	for node := range seat.Count {
		correct.Keys[node] = replaceWithNewMachine(t, operator, node, roster.Roster{}).MemberKey
	}
	orders, replaced := map[uint16]topology.Recovery{0: {UsesSnapshot: true}}, operator.Topology
	swapped, incomplete := correct, correct
	swapped.Keys[2], swapped.Keys[3], incomplete.Keys[4] = correct.Keys[3], correct.Keys[2], roster.Key{}
	require.ErrorContains(t, operator.RecoverGroups(orders, map[uint16]roster.KeyRecovery{0: swapped}), "--member-key of node 2")
	require.ErrorContains(t, operator.RecoverGroups(orders, map[uint16]roster.KeyRecovery{0: incomplete}), "lacks the member key of the new node 4")
	require.ErrorContains(t, operator.RecoverGroups(orders, nil), "lacks the member key of the new node 0")
	require.Same(t, replaced, operator.Topology)

	require.NoError(t, operator.RecoverGroups(orders, map[uint16]roster.KeyRecovery{0: correct}))
	require.NotContains(t, operator.Topology.Groups[0].KeyRecoveries[0].Serials, uint64(0))
	require.Error(t, operator.RecoverGroups(orders, map[uint16]roster.KeyRecovery{0: swapped}))

	t.Log("the new machines have had a log, and have rotated their keys")
	rotated := roster.KeyRecovery{RosterDigest: roster.Key{2}, Keys: [seat.Count]roster.Key{{3}, {4}, {5}, {6}, {7}, {8}, {9}}}
	require.NoError(t, operator.RecoverGroups(orders, map[uint16]roster.KeyRecovery{0: rotated}))
}
