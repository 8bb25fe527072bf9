package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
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
	request, err := cluster.StageReplacement(operator.Manifest, 6)
	require.NoError(t, err)
	// A status is a snapshot, which can be older than the refresh's rotations.
	require.Eventually(t, func() bool {
		status, err := sdk.GetNodeStatus(t.Context(), 1)
		return err == nil && status.RosterVersion > operator.Topology.Groups[0].Checkpoint.Version
	}, waitTimeout, pollInterval)
	honest, err := sdk.GetNodeStatus(t.Context(), 1)
	require.NoError(t, err)
	// Node 0 reports roster version 0, and asks for the order.
	members := []client.NodeStatus{{Node: 0, Remedy: "repeat `dilmun node replace 6`"}, {Node: 1, RosterVersion: honest.RosterVersion}}
	command := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: 6}}
	for range 2 {
		require.NoError(t, command.signOrder(t.Context(), &operatorSession{Operator: operator}, request, operator.Manifest.Nodes[6].Placement, members))
		require.Equal(t, honest.RosterVersion, operator.Topology.GetMember(6).Replacement.Roster.Version)
	}
}

func TestOneReceiptConfirmsNoReadmission(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	killNodes(t, cluster, 1, 2, 3, 4, 5, 6)
	s.requireFailure("nodes [0] report topology version", "node readmit 1")
	s.runCommand("cluster start-node --dir cluster 1")
	require.Contains(t, s.runCommand("node readmit 1"), "Nodes [0 1] report that they stored the order. No quorum has confirmed it.")
}

func TestAnsweringMemberWithoutTheOrderFailsItsConfirmation(t *testing.T) {
	id := topology.ID{Version: 2}
	stored := client.TopologyReceipt{Receipt: topology.Receipt{ID: id}}
	_, err := checkStorageReceipts([]client.TopologyReceipt{stored, stored, {}, {Err: io.EOF}}, id, []int{3})
	require.ErrorContains(t, err, "nodes [0 1] report topology version 2 and nodes [2] report another")
}
