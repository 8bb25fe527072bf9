package provision

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// RecoverGroups gives each group its recovery order, and any key recovery, in one topology. It sets their serials. A repetition changes nothing.
func (o *Operator) RecoverGroups(orders map[uint16]topology.Recovery, keyRecoveries map[uint16]roster.KeyRecovery) error {
	for number := range orders {
		o.Confirmation.Groups = append(o.Confirmation.Groups, int(number))
	}
	return o.updateOrders(topology.OrderRecovery, nil, func(t *topology.Topology) error {
		for number, order := range orders {
			group := &t.Groups[number]
			if order.UsesSnapshot && o.isGroupLost(number) {
				if err := checkNewMachineKeys(number, group, keyRecoveries[number]); err != nil {
					return err
				}
			}
			if order.Serial = group.Recovery.Serial; !order.IsSameOrder(group.Recovery) || group.Recovery.HasConflict {
				order.Serial++
			}
			group.Recovery, group.IsSigningHeld = order, group.IsSigningHeld || order.UsesSnapshot
			for index := range order.Abandoned.All() {
				if entry := &o.Manifest.Nodes[topology.GetNodeNumber(number, index)]; entry.Replaced != nil {
					entry.KeepsFormerDisks = true
				}
			}
		}
		for number, order := range keyRecoveries {
			if err := o.addKeyRecovery(t, number, order); err != nil {
				return err
			}
		}
		return nil
	})
}

// isGroupLost reports whether all 7 machines have an unconfirmed replacement. No log can apply that.
func (o *Operator) isGroupLost(number uint16) bool {
	return seat.Full.Filter(func(i seat.Index) bool { return o.Manifest.Nodes[topology.GetNodeNumber(number, i)].Replaced == nil }) == 0
}

// checkNewMachineKeys returns an error unless order, which may be zero, names each new machine of a lost group by the key of its request.
// A machine that takes the state under another key counts as the one that it replaces, and can obey no further order.
func checkNewMachineKeys(number uint16, group *topology.Group, order roster.KeyRecovery) error {
	for index := range seat.Full.All() {
		member := &group.Members[index]
		// A machine rotates its key only with a log, whose roster then differs from the one that an earlier order has named.
		mayHaveRotated := slices.ContainsFunc(group.KeyRecoveries, func(earlier roster.KeyRecovery) bool {
			return earlier.Serials[index] == member.Replacement.Serial && earlier.RosterDigest != order.RosterDigest
		})
		switch node, key := topology.GetNodeNumber(number, index), order.Keys[index]; {
		case key == member.Replacement.MemberKey || mayHaveRotated || key == roster.Key{} && member.Lost:
		case key == roster.Key{}:
			return fmt.Errorf("the order lacks the member key of the new node %d; pass --member-key for each node of group %d, and give one node a complete copy of the chunks", node, number)
		default:
			return fmt.Errorf("--member-key of node %d is %x, which is not the key in its replacement request; read it again on that machine", node, key[:])
		}
	}
	return nil
}

// addKeyRecovery makes order the group's last key recovery. It must name every admitted machine, because
// a thief of old copies could otherwise pass for the survivors. A pending replacement names its own key.
func (o *Operator) addKeyRecovery(t *topology.Topology, number uint16, order roster.KeyRecovery) error {
	group, isGroupLost := &t.Groups[number], o.isGroupLost(number)
	for index := range seat.Full.All() {
		node, member := topology.GetNodeNumber(number, index), &group.Members[index]
		switch isConfirmed := o.Manifest.Nodes[node].Replaced == nil || isGroupLost && order.Keys[index] == member.Replacement.MemberKey; {
		case order.Keys[index] == roster.Key{} && !member.Lost && isConfirmed:
			return fmt.Errorf("the order lacks the member key of node %d; add it, or run `dilmun node declare-lost %[1]d` first", node)
		case order.Keys[index] != roster.Key{} && !member.Replacement.IsWithdrawn && isConfirmed:
			order.Serials[index] = member.Replacement.Serial
		}
	}
	order.CheckpointDigest = group.Checkpoint.ComputeDigest()
	// A repeated order keeps its CheckpointDigest, because its keys may be older than the present checkpoint.
	for _, earlier := range group.KeyRecoveries {
		if earlier.RosterDigest == order.RosterDigest && earlier.Keys == order.Keys {
			order.CheckpointDigest = earlier.CheckpointDigest
		}
	}
	group.KeyRecoveries = append(slices.DeleteFunc(slices.Clone(group.KeyRecoveries), func(other roster.KeyRecovery) bool { return other == order }), order)
	return nil
}

// RestoreKeys gives a group keys and names of a lost branch of its log.
func (o *Operator) RestoreKeys(group uint16, order topology.KeyRestore) error {
	o.Confirmation.Groups = []int{int(group)}
	return o.updateOrders(topology.OrderKeyRestore, nil, func(t *topology.Topology) error {
		t.Groups[group].KeyRestore = &order
		return nil
	})
}

// DeclareShardsLost gives each group its order. It sets their serials.
func (o *Operator) DeclareShardsLost(orders map[int]topology.LostShards) error {
	o.Confirmation.Groups = slices.Sorted(maps.Keys(orders))
	return o.updateOrders(topology.OrderLostShards, nil, func(t *topology.Topology) error {
		for group, order := range orders {
			order.Serial = t.Groups[group].LostShards.Serial + 1
			t.Groups[group].LostShards = order
		}
		return nil
	})
}

// ResumeErasure ends the erasure holds of groups, which must exist.
func (o *Operator) ResumeErasure(groups ...int) error {
	o.Confirmation.Groups = groups
	return o.updateOrders(topology.OrderResumeErasure, nil, func(t *topology.Topology) error {
		for _, group := range groups {
			t.Groups[group].ErasureSerial = o.Topology.Groups[group].ErasureSerial + 1
		}
		return nil
	})
}

// ResumeSigning ends the signing holds of groups, which must exist.
func (o *Operator) ResumeSigning(groups ...int) error {
	o.Confirmation.Groups = groups
	return o.updateOrders(topology.OrderResumeSigning, nil, func(t *topology.Topology) error {
		for _, group := range groups {
			t.Groups[group].IsSigningHeld = false
		}
		return nil
	})
}
