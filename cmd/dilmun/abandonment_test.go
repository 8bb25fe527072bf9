package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// Node 4 still has a heartbeat of node 2, which failed after node 1.
func TestReplacementAwaitsAgreementOnEveryAwaitedLog(t *testing.T) {
	members := make([]client.NodeStatus, seat.Count)
	for node := range members {
		members[node] = client.NodeStatus{Node: node, Seats: make([]client.SeatStatus, seat.Count)}
	}
	members[3].Seats[3].State, members[3].Remedy = client.NodeUnproven, "`dilmun node replace 1` and `dilmun node replace 2`"
	require.False(t, hasContradiction(members))
	members[4].Seats[2].State = client.NodeCurrent
	require.Empty(t, evaluateAbandonment(members, 1).contradictingNodes)
	require.True(t, hasContradiction(members))
}

func TestOneFalseStatusTurnsNoReplacementIntoAnAbandonment(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	operator, err := provision.OpenOperator(s.getPath("cluster"))
	require.NoError(t, err)
	defer operator.Close()
	request, err := cluster.StageReplacement(operator.Manifest, 6)
	require.NoError(t, err)
	command := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: 6}}
	// Up to 3 of the 4 answering members are corrupt and claim a restart check. Nodes 4 and 5 are only unreachable.
	states := []client.NodeState{client.NodeCurrent, client.NodeCurrent, client.NodeCurrent, client.NodeCurrent}
	for index := range states {
		states[index] = client.NodeUnproven
		_, err := command.signOrder(t.Context(), &operatorSession{Operator: operator}, request, operator.Manifest.Nodes[6].Placement, buildStatuses(states...))
		require.NoError(t, err)
		require.Equal(t, index+1 == seat.Threshold, operator.Topology.GetMember(6).IsLogAbandoned(), "%d members ask", index+1)
	}
}

func TestMemberBehindCompactionAsksForAnAbandonmentWhileCatchingUp(t *testing.T) {
	members := buildStatuses(client.NodeCatchingUp, client.NodeCurrent, client.NodeCurrent, client.NodeCurrent)
	members[0].Remedy = "`dilmun node replace 6 --abandon-log`"
	require.NotNil(t, evaluateAbandonment(members, 6).certifiedIndex)
}
