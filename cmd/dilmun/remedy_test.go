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
	expectedIDs := topology.ListOrderIDs(operator.Topology.Orders)
	require.NoError(t, operator.Close())
	s.requireFailure("node 6 has not stored the order", "node declare-intact 6:%s", bootID)
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	for node, receipt := range sdk.FetchTopologyReceipts(t.Context())[:6] {
		require.Equal(t, expectedIDs, receipt.OrderIDs, "node %d", node)
	}
}

// The statuses are forged, and the members that supply the roster links are real.
func TestRemedyOfOneMemberSelectsNoOldRoster(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	s.runCommand("key refresh %s", s.createKey("ed25519").KeyID)
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	operator, err := provision.OpenOperator(s.getPath("cluster"))
	require.NoError(t, err)
	defer operator.Close()
	// A status is a snapshot, which can be older than the refresh's rotations.
	require.Eventually(t, func() bool {
		status, err := sdk.GetNodeStatus(t.Context(), 1)
		return err == nil && status.RosterVersion > operator.Topology.Groups[0].Checkpoint.Version
	}, waitTimeout, pollInterval)
	honest, err := sdk.GetNodeStatus(t.Context(), 1)
	require.NoError(t, err)
	// Node 0 reports roster version 0, and asks for the order.
	members := []client.NodeStatus{{Node: 0, Remedy: "repeat `dilmun node replace 6`"}, {Node: 1, RosterVersion: honest.RosterVersion}}
	members = append(members, make([]client.NodeStatus, seat.Count-len(members))...)
	require.Equal(t, honest.RosterVersion, (&operatorSession{Operator: operator}).fetchOrderRosters(t.Context(), members, []int{6})[6].Version)
}

func TestOneReceiptConfirmsNoReadmission(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	killNodes(t, cluster, 1, 2, 3, 4, 5, 6)
	s.requireFailure("nodes [0] have stored the order", "node readmit 1")
	s.runCommand("cluster start-node --dir cluster 1")
	require.Contains(t, s.runCommand("node readmit 1"), "Nodes [0 1] report that they stored the order. No quorum has confirmed it in groups [0].")
}
