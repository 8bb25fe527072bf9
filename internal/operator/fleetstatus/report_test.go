package fleetstatus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

// newFleet returns a cluster whose first nodes are in the given states. The
// others are current, and the last node of each of the 2 groups leads it.
func newFleet(states ...client.NodeState) *client.FleetStatus {
	fleet := &client.FleetStatus{}
	for node := range 14 {
		status := client.NodeStatus{Node: node, Group: node / 7, Leader: node/7*7 + 6, ShardCount: 1, SpareEd25519Keys: 1, SpareSecp256k1Keys: 1}
		if status.State = client.NodeCurrent; node < len(states) {
			status.State = states[node]
		}
		status.Seats = make([]client.SeatStatus, 7)
		status.Seats[node%7] = status.SeatStatus
		if status.State == client.NodeUnreachable {
			status.Seats, status.Err = nil, errors.New("connection refused")
		}
		fleet.Nodes = append(fleet.Nodes, status)
	}
	return fleet
}

const (
	current     = client.NodeCurrent
	catchingUp  = client.NodeCatchingUp
	unreachable = client.NodeUnreachable
)

func TestCheckDrainNeedsFiveOtherCurrentMembers(t *testing.T) {
	require.NoError(t, NewReport(newFleet(current, unreachable)).CheckDrain(0))
	report := NewReport(newFleet(current, unreachable, catchingUp))
	require.ErrorContains(t, report.CheckDrain(0), "4 other current members, expected at least 5 (node 1 is unreachable; node 2 is catching_up)")
	require.NoError(t, report.CheckDrain(1))
	require.NoError(t, report.CheckDrain(7))

	fleet := newFleet(current, unreachable)
	fleet.Nodes[2].WaitingFor = "the restart check"
	require.ErrorContains(t, NewReport(fleet).CheckDrain(0), "the restart check")
}

func TestCheckReplaceNeedsFourOtherHolders(t *testing.T) {
	require.NoError(t, NewReport(newFleet(unreachable, unreachable, client.NodeRepairing)).CheckReplace(0, false))
	report := NewReport(newFleet(unreachable, unreachable, client.NodeRepairing, catchingUp))
	require.NoError(t, report.CheckReplace(0, true))
	require.ErrorContains(t, report.CheckReplace(0, false), "node 3 is catching_up")
	for _, state := range []client.NodeState{unreachable, client.NodeRepairing, client.NodeRejoining, client.NodeExpired, client.NodeFrozen} {
		require.ErrorContains(t, NewReport(newFleet(current, state, state, state)).CheckReplace(0, true), "3 other members that hold shares")
	}
}

func TestCheckReadyNeedsQuorumLeaderAndSpareKeys(t *testing.T) {
	require.NoError(t, NewReport(newFleet(unreachable, unreachable, unreachable)).CheckReady())
	require.ErrorContains(t, NewReport(newFleet(unreachable, unreachable, unreachable, catchingUp)).CheckReady(), "3 current members")
	require.ErrorContains(t, NewReport(newFleet(current, current, current, current, current, current, unreachable)).CheckReady(), "group 0 has no leader")

	fleet := newFleet()
	for node := 7; node < 11; node++ {
		fleet.Nodes[node].SpareSecp256k1Keys = 0
	}
	require.ErrorContains(t, NewReport(fleet).CheckReady(), "group 1 lacks spare keys")

	// A full group never generates a key again.
	for node := 7; node < 11; node++ {
		require.Error(t, NewReport(fleet).CheckReady())
		fleet.Nodes[node].IsFull = true
	}
	require.NoError(t, NewReport(fleet).CheckReady())
}

func TestRemedyFollowsThePeersView(t *testing.T) {
	fleet := newFleet(unreachable, unreachable, catchingUp, client.NodeRepairing)
	fleet.Nodes[1].State = client.NodeExpired
	fleet.Nodes[2].State, fleet.Nodes[2].Remedy = client.NodeExpired, "wait"
	fleet.Nodes[3].Remedy = "start a fourth helper"
	nodes := NewReport(fleet).Nodes
	require.Contains(t, nodes[0].Remedy, "start the node")
	require.Contains(t, nodes[1].Remedy, "dilmun node readmit 1")
	require.False(t, nodes[1].IsReachable)
	require.Contains(t, nodes[2].Remedy, "dilmun node readmit 2")
	require.Equal(t, "start a fourth helper", nodes[3].Remedy)
	require.Empty(t, nodes[4].Remedy)
}

func TestOnlyMembersOfOneWireVersionCountTogether(t *testing.T) {
	fleet := newFleet()
	upgradeNodes := func(nodes ...int) *Report {
		for _, node := range nodes {
			fleet.Nodes[node].Release, fleet.Nodes[node].WireVersion = "v2", "1.2.3"
		}
		return NewReport(fleet)
	}
	require.NoError(t, upgradeNodes(0).CheckDrain(1))
	report := upgradeNodes(1)
	require.ErrorContains(t, report.CheckDrain(2),
		"4 other current members, expected at least 5 (node 0 runs v2 (wire 1.2.3) and cannot work with first release (reports none); node 1 runs")
	require.Equal(t, 1, report.Groups[0].GetQuorumMargin())
	require.True(t, report.Groups[0].HasMixedVersions)
	require.False(t, report.Groups[1].HasMixedVersions)
	require.ErrorContains(t, upgradeNodes(2).CheckReplace(3, false), "3 other members that hold shares")
	require.NoError(t, upgradeNodes(3, 4).CheckDrain(5))
}

func TestRemedyOfAnUnprovenNodeDuringAnUpgrade(t *testing.T) {
	fleet := newFleet(client.NodeUnproven)
	fleet.Nodes[0].Remedy = "start nodes 1 to 6"
	require.Equal(t, "start nodes 1 to 6", NewReport(fleet).Nodes[0].Remedy)
	fleet.Nodes[0].WireVersion = "2"
	require.Contains(t, NewReport(fleet).Nodes[0].Remedy, "finish the upgrade")
}

func TestDrainWaitsForAReserveThatIsFilling(t *testing.T) {
	fleet := newFleet()
	fleet.Nodes[3].ECDSASource = "filling"
	require.ErrorContains(t, NewReport(fleet).CheckDrain(0), "node 3 is filling its reserve")
	require.NoError(t, NewReport(fleet).CheckDrain(3))
	require.NoError(t, NewReport(fleet).CheckDrain(7))
	fleet.Nodes[3].ECDSASource = "reserve_or_ot"
	report := NewReport(fleet)
	require.NoError(t, report.CheckDrain(0), "no reserve can fill while a member is missing")
	require.True(t, report.Groups[0].NeedsOT)
	require.False(t, report.Groups[1].NeedsOT)
}

func TestRemedyDuringAnUpgradeAsksToStartNoRunningNode(t *testing.T) {
	fleet := newFleet()
	fleet.Nodes[0].Remedy, fleet.Nodes[0].WireVersion = "start or reconnect nodes [1 2 3 4 5 6]", "2"
	require.Contains(t, NewReport(fleet).Nodes[0].Remedy, "finish the upgrade")
}
