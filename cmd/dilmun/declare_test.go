package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestRunningNodeIsDeclaredLostOnlyIfFourCurrentMembersBlameIt(t *testing.T) {
	const corruptNode = 6
	for alertName, nameNode := range map[string]func(*client.NodeStatus){
		"refresh_overdue": func(status *client.NodeStatus) { status.Leader = corruptNode },
		"log_halted":      func(status *client.NodeStatus) { status.Leader = corruptNode },
		"log_conflict":    func(status *client.NodeStatus) { status.Recovery.Unmerged = seat.NewSet(corruptNode) },
	} {
		t.Run(alertName, func(t *testing.T) {
			fleet := &client.FleetStatus{Nodes: make([]client.NodeStatus, seat.Count)}
			for node := range fleet.Nodes {
				status := &fleet.Nodes[node]
				status.Node, status.State, status.Seats = node, client.NodeCurrent, make([]client.SeatStatus, seat.Count)
				if status.Alerts = []client.Alert{{Name: alertName}}; node < seat.Threshold {
					nameNode(status)
				}
			}
			require.NoError(t, checkDispensable(fleet, fleet, []int{corruptNode}))
			require.ErrorContains(t, checkDispensable(fleet, fleet, []int{5}), "node 5 is running")
			require.ErrorContains(t, checkDispensable(fleet, fleet, []int{corruptNode, 3}), "node 6 is running")
			beforeRefresh := &client.FleetStatus{Nodes: slices.Clone(fleet.Nodes)}
			fleet.Nodes[0].Counters.RefreshedKeys++
			for _, earlier := range []*client.FleetStatus{nil, beforeRefresh} {
				require.Equal(t, alertName == "refresh_overdue", checkDispensable(fleet, earlier, []int{corruptNode}) != nil)
			}
			fleet.Nodes[0].State = client.NodeRepairing
			require.ErrorContains(t, checkDispensable(fleet, fleet, []int{corruptNode}), "node 6 is running")
			fleet.Nodes[0].State, fleet.Nodes[0].Alerts = client.NodeCurrent, nil
			require.ErrorContains(t, checkDispensable(fleet, fleet, []int{corruptNode}), "node 6 is running")
		})
	}
}
