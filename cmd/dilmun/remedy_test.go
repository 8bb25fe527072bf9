package main

import (
	"io"
	"slices"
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

// buildStatuses returns a group in which the first nodes answer with states, each sees the others truthfully, and each unproven one asks to replace node 6.
func buildStatuses(states ...client.NodeState) []client.NodeStatus {
	members := make([]client.NodeStatus, seat.Count)
	for node := range members {
		members[node] = client.NodeStatus{Node: node, Seats: make([]client.SeatStatus, seat.Count), CertifiedIndex: 100}
		if node >= len(states) {
			members[node].Err = io.EOF
			continue
		}
		for peer, state := range states {
			members[node].Seats[peer].State = state
		}
		if members[node].State = states[node]; states[node] == client.NodeUnproven {
			members[node].Remedy = "`dilmun node replace 6`"
		}
	}
	return members
}

func TestRemedyOfOneMemberAbandonsNoLogOfAGroupWithAQuorum(t *testing.T) {
	for _, currentCount := range []int{seat.Threshold - 1, seat.Threshold} {
		members := buildStatuses(append(slices.Repeat([]client.NodeState{client.NodeCurrent}, currentCount), client.NodeUnproven)...)
		require.Equal(t, currentCount < seat.Threshold, evaluateAbandonment(members, 6).certifiedIndex != nil, "%d members are current", currentCount)
	}
}
