package provision

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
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
	return o.updateStarts(bootIDs, func(t *topology.Topology, node int) { t.GetMember(node).IntactBootID = bootIDs[node] })
}

// AdoptState lets each node, during the start with the given boot ID, adopt the state in order.
func (o *Operator) AdoptState(order topology.Adoption, bootIDs map[int]topology.BootID) error {
	return o.updateStarts(bootIDs, func(t *topology.Topology, node int) {
		order.BootID = bootIDs[node]
		t.GetMember(node).Adoption = order
	})
}

// RecoverKeys makes order the group's last key recovery. It must name every admitted machine, because
// a thief of old copies could otherwise pass for the survivors. A pending replacement names its own key.
func (o *Operator) RecoverKeys(group uint16, order roster.KeyRecovery) error {
	return o.updateTopology(func(t *topology.Topology) error {
		for index := range seat.Full.All() {
			node := topology.GetNodeNumber(group, index)
			if order.Keys[index] == (roster.Key{}) && !t.GetMember(node).Lost && o.Manifest.Nodes[node].Replaced == nil {
				return fmt.Errorf("the order lacks the member key of node %d; add it, or run `dilmun node declare-lost %[1]d` first", node)
			}
		}
		earlier := slices.DeleteFunc(slices.Clone(t.Groups[group].KeyRecoveries), func(other roster.KeyRecovery) bool { return other == order })
		t.Groups[group].KeyRecoveries = append(earlier, order)
		return nil
	})
}

// ImportKeys gives a group the keys of a discarded branch of its log.
func (o *Operator) ImportKeys(group uint16, order topology.KeyImport) error {
	return o.updateTopology(func(t *topology.Topology) error { return groupstate.AddKeyImport(t, group, order) })
}

func (o *Operator) updateStarts(bootIDs map[int]topology.BootID, update func(t *topology.Topology, node int)) error {
	return o.updateTopology(func(t *topology.Topology) error {
		for node := range bootIDs {
			if err := o.ValidateMember(node); err != nil {
				return err
			}
			update(t, node)
		}
		return nil
	})
}
