package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// A corrupt member can claim to be the waiting node, and then pass the order to no peer.
func TestOrderReachesTheGroupWithoutItsWaitingNode(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	killNodes(t, cluster, 6)
	const bootID topology.BootID = 1
	operator, err := provision.OpenOperator(s.getPath("cluster"))
	require.NoError(t, err)
	require.NoError(t, operator.DeclareIntact(map[int]topology.BootID{6: bootID}))
	expectedVersion := operator.Topology.Version
	require.NoError(t, operator.Close())
	s.requireFailure("node 6 has not stored the order", "node declare-intact 6:%s", bootID)
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	for node, receipt := range sdk.FetchTopologyReceipts(t.Context())[:6] {
		require.Equal(t, expectedVersion, receipt.ID.Version, "node %d", node)
	}
}

func TestRemedyOfOneMemberAbandonsNoLogOfAGroupWithAQuorum(t *testing.T) {
	command := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: 5}}
	for _, currentCount := range []int{seat.Threshold - 1, seat.Threshold} {
		members := make([]client.NodeStatus, seat.Count)
		for node := range members {
			if members[node].Node = node; node < currentCount {
				members[node].State = client.NodeCurrent
			}
		}
		members[6].State, members[6].Remedy = client.NodeUnproven, "`dilmun node replace 5`"
		require.Equal(t, currentCount < seat.Threshold, command.findWaitingMember(nil, members).certifiedIndex != nil, "%d members are current", currentCount)
	}
}
