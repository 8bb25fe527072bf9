package provision

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// DeclareLost makes the peers refuse nodes until ReadmitNode or ReplaceNode. It leaves a quorum in each group.
func (o *Operator) DeclareLost(nodes ...int) error {
	return o.updateOrders(topology.OrderAdmission, nodes, func(t *topology.Topology) error { return MarkLost(t, nodes) })
}

// MarkLost declares nodes lost in the draft t. It returns an error if that leaves a group without a quorum.
func MarkLost(t *topology.Topology, nodes []int) error {
	for _, node := range nodes {
		group, index := topology.LocateNode(node)
		members := &t.Groups[group].Members
		remaining := seat.Full.Without(index).Filter(func(i seat.Index) bool { return !members[i].Lost })
		if !members[index].Lost && remaining.GetSize() < seat.Threshold {
			return fmt.Errorf("group %d would keep %d members that are not declared lost, expected at least %d; replace or readmit one first",
				group, remaining.GetSize(), seat.Threshold)
		}
		members[index].Lost = true
	}
	return nil
}

// ReadmitNode ends the present absence of each of the nodes with one order, and withdraws DeclareLost.
func (o *Operator) ReadmitNode(nodes ...int) error {
	return o.updateOrders(topology.OrderAdmission, nodes, func(t *topology.Topology) error {
		for _, node := range nodes {
			member := t.GetMember(node)
			member.ReadmitSerial, member.Lost = member.ReadmitSerial+1, false
		}
		return nil
	})
}

// DeclareIntact states that the disk of each node was not restored before the start with the given boot ID.
func (o *Operator) DeclareIntact(bootIDs map[int]topology.BootID) error {
	return o.updateOrders(topology.OrderIntact, slices.Sorted(maps.Keys(bootIDs)), func(t *topology.Topology) error {
		for node, bootID := range bootIDs {
			t.GetMember(node).IntactBootID = bootID
		}
		return nil
	})
}
