package provision

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// MinStorageReceiptCount is the number of members that confirm an order without a quorum.
const MinStorageReceiptCount = 2

// mergeMemberOrders adds to next the orders of rival for single members that their groups may have acted on. held and isProven are as for Reconcile.
func mergeMemberOrders(next *topology.Topology, rival *topology.Signed, held []*topology.Signed, isProven []bool) {
	for node := range rival.GetNodeCount() {
		if group := node / seat.Count; !isRivalGroup(next, rival.Topology, group) {
			first, end := min(group*seat.Count, len(held)), min((group+1)*seat.Count, len(held))
			mergeSeatOrders(next.GetMember(node), node, rival, held[first:end], isProven[first:end])
		}
	}
}

// mergeSeatOrders takes held and isProven of node's group.
func mergeSeatOrders(kept *topology.Member, node int, rival *topology.Signed, held []*topology.Signed, isProven []bool) {
	discarded := rival.GetMember(node)
	if !isUnsentReadmission(node, kept.ReadmitSerial, rival, held, isProven) {
		kept.ReadmitSerial = max(kept.ReadmitSerial, discarded.ReadmitSerial)
	}
	if discarded.Adoption.State.Index > kept.Adoption.State.Index {
		kept.Adoption = discarded.Adoption
	}
	group, index := topology.LocateNode(node)
	switch order, other := &kept.Replacement, discarded.Replacement; {
	case other.Serial > order.Serial:
		// 4 members with a conflicting document keep other out of the log. Otherwise only its withdrawal discards an uncertified entry.
		isExcluded := hasQuorum(held, isProven, func(signed *topology.Signed) bool {
			return !rival.Includes(signed.ApprovedID) && node < signed.GetNodeCount() && signed.GetMember(node).Replacement == *order
		})
		if !isExcluded || order.Serial == 0 {
			*order = other
			order.IsWithdrawn = true
		}
	case other.Serial == order.Serial && other.MemberKey != order.MemberKey && !order.IsWithdrawn:
		if rival.Groups[group].Checkpoint.Serials[index] >= order.Serial ||
			hasQuorum(held, isProven, func(signed *topology.Signed) bool { return signed.ApprovedID == rival.ApprovedID }) {
			order.Serial++
		}
	}
}

// isUnsentReadmission reports whether no readmission of rival after keptSerial has been confirmed, and its group can never log one.
func isUnsentReadmission(node int, keptSerial uint64, rival *topology.Signed, held []*topology.Signed, isProven []bool) bool {
	possibleHolderCount := seat.Count
	for index, signed := range held {
		if signed != nil && node < signed.GetNodeCount() && signed.GetMember(node).ReadmitSerial > keptSerial {
			return false
		}
		if signed != nil && isProven[index] {
			possibleHolderCount--
		}
	}
	return possibleHolderCount < MinStorageReceiptCount && hasQuorum(held, isProven, func(signed *topology.Signed) bool { return !rival.Includes(signed.ApprovedID) })
}

// listReadmittedNodes returns the nodes of base whose absence next ends.
func listReadmittedNodes(base, next *topology.Topology) (nodes []int) {
	for node := range base.GetNodeCount() {
		if member := next.GetMember(node); member.ReadmitSerial > base.GetMember(node).ReadmitSerial && !member.Lost {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
