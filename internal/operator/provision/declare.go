package provision

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// DeclareLost makes the peers refuse a node until ReadmitNode or ReplaceNode. It leaves a quorum in the group.
func (o *Operator) DeclareLost(node int) error {
	return o.updateMember(node, func(member *topology.Member) error {
		group, index := topology.LocateNode(node)
		members := &o.Topology.Groups[group].Members
		remaining := seat.Full.Without(index).Filter(func(i seat.Index) bool { return !members[i].Lost })
		if !member.Lost && remaining.GetSize() < seat.Threshold {
			return fmt.Errorf("group %d would keep %d members that are not declared lost, expected at least %d; replace or readmit one first",
				group, remaining.GetSize(), seat.Threshold)
		}
		member.Lost = true
		return nil
	})
}

// DeclareIntact states that the disk of each node was not restored before the start with the given boot ID.
func (o *Operator) DeclareIntact(bootIDs map[int]topology.BootID) error {
	return o.updateTopology(func(t *topology.Topology) error {
		for node, bootID := range bootIDs {
			if err := o.ValidateMember(node); err != nil {
				return err
			}
			t.GetMember(node).IntactBootID = bootID
		}
		return nil
	})
}
