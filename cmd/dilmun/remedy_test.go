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

func TestContradictedRemedyAbandonsNoLog(t *testing.T) {
	for name, testCase := range map[string]struct {
		modifyStatuses func(members []client.NodeStatus)
		expectedNodes  []int
	}{
		"a waiting member does not ask":          {func(members []client.NodeStatus) { members[1].Remedy = "no replacement ends the wait" }, []int{1}},
		"a peer sees the replaced node current":  {func(members []client.NodeStatus) { members[2].Seats[6].State = client.NodeCurrent }, []int{2}},
		"a peer sees the waiting member current": {func(members []client.NodeStatus) { members[3].Seats[0].State = client.NodeCurrent }, []int{3}},
		"one report marks a current quorum frozen": {func(members []client.NodeStatus) {
			members[1].Seats[1].State, members[2].State = client.NodeCurrent, client.NodeFrozen
		}, []int{1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			members := buildStatuses(client.NodeUnproven, client.NodeUnproven, client.NodeCurrent, client.NodeCurrent, client.NodeCurrent)
			require.NotNil(t, evaluateAbandonment(members, 6).certifiedIndex)
			testCase.modifyStatuses(members)
			result := evaluateAbandonment(members, 6)
			require.Nil(t, result.certifiedIndex)
			require.Equal(t, testCase.expectedNodes, result.contradictingNodes)
		})
	}
}

func TestOneMemberDoesNotChooseTheIndexOfAnAbandonment(t *testing.T) {
	for _, forgedIndex := range []uint64{1, 1000} {
		members := buildStatuses(client.NodeUnproven, client.NodeCurrent, client.NodeCurrent, client.NodeCurrent)
		members[0].CertifiedIndex = forgedIndex
		require.Equal(t, uint64(100), *evaluateAbandonment(members, 6).certifiedIndex)
	}
}

// The statuses are forged, and the members that supply the roster links are real.
func TestRemedyOfOneMemberSelectsNoOldRosterAndSkipsNoConfirmation(t *testing.T) {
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
	signOrder := func(members []client.NodeStatus) *topology.Member {
		members[1].RosterVersion = honest.RosterVersion
		command := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: 6}, AbandonLog: true}
		awaitedNodes, err := command.signOrder(t.Context(), &operatorSession{Operator: operator}, request, operator.Manifest.Nodes[6].Placement, members)
		require.NoError(t, err)
		require.Empty(t, awaitedNodes)
		require.Empty(t, operator.Confirmation.WaitingNodes)
		return operator.Topology.GetMember(6)
	}

	members := buildStatuses(slices.Repeat([]client.NodeState{client.NodeCurrent}, 5)...)
	members[0].Remedy = "repeat `dilmun node replace 5` and `dilmun node replace 6`"
	require.False(t, signOrder(members).IsLogAbandoned())

	// Node 0 reports roster version 0, and also claims to wait for node 2, which is current.
	members = buildStatuses(client.NodeUnproven, client.NodeCurrent, client.NodeCurrent, client.NodeCurrent)
	members[0].Remedy += " and `dilmun node replace 2`"
	order := signOrder(members)
	require.True(t, order.IsLogAbandoned())
	require.Equal(t, honest.RosterVersion, order.Replacement.Roster.Version)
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
