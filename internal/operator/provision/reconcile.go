package provision

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ErrUndecidedConflict is returned by Reconcile while any of several conflicting topologies may be acknowledged.
var ErrUndecidedConflict = errors.New("two copies of the operator directory signed conflicting topologies, and too few members answer " +
	"to show which may have been acknowledged; start the other members and repeat the command")

// Reconcile makes the directory continue from the topologies that the nodes
// have. held and isProven are indexed by node, and held is nil for one that gave
// no answer. Of conflicting documents it keeps one that may have been
// acknowledged, and signs a successor of all. isOwnDiscarded reports that the
// directory's own last orders were not kept.
func (o *Operator) Reconcile(held []*topology.Signed, isProven []bool) (isOwnDiscarded bool, err error) {
	heads := []*topology.Signed{o.Topology}
	for _, signed := range held {
		if signed != nil && !slices.ContainsFunc(heads, func(head *topology.Signed) bool { return head.Supersedes(signed) }) {
			heads = append(slices.DeleteFunc(heads, func(head *topology.Signed) bool { return signed.Supersedes(head) }), signed)
		}
	}
	index := slices.IndexFunc(heads, func(candidate *topology.Signed) bool {
		return !slices.ContainsFunc(heads, func(rival *topology.Signed) bool { return !canSupersede(candidate, rival, held, isProven) })
	})
	if index < 0 {
		return false, ErrUndecidedConflict
	}
	kept, err := heads[index].MergeRevocations(heads...)
	if err != nil {
		return false, err
	}
	isOwnDiscarded = !kept.Supersedes(o.Topology)
	if heads = slices.DeleteFunc(heads, kept.Supersedes); len(heads) == 0 {
		return isOwnDiscarded, o.adoptTopology(kept)
	}
	next := kept.DraftSuccessor(heads...)
	for _, rival := range heads {
		keepAppliedOrders(next, rival.Topology)
		next.RemoveCredentials(rival.ListRevocations()...)
	}
	if err := o.signTopology(kept, next); err != nil {
		return false, fmt.Errorf("the nodes hold conflicting topologies, which an order must resolve first: %w", err)
	}
	return isOwnDiscarded, nil
}

// canSupersede reports whether rival adds only revocations, which are kept, or no order of rival that candidate lacks can ever be acknowledged:
// for each, 4 members of some group hold a document that conflicts with it.
func canSupersede(candidate, rival *topology.Signed, held []*topology.Signed, isProven []bool) bool {
	if candidate.Includes(rival.ApprovedID) {
		return true
	}
	return candidate.HasOperatorsOf(rival) && !slices.ContainsFunc(rival.ListUnknownTo(candidate), func(id topology.ID) bool {
		refusalCounts := map[int]int{}
		for node, signed := range held {
			if signed != nil && isProven[node] && !signed.Includes(id) && !rival.Includes(signed.ID) {
				if refusalCounts[node/seat.Count]++; refusalCounts[node/seat.Count] == seat.Threshold {
					return false
				}
			}
		}
		return true
	})
}

// keepAppliedOrders copies the parts of discarded that a group cannot undo once it has applied them.
func keepAppliedOrders(next, discarded *topology.Topology) {
	next.Groups = append(next.Groups, discarded.Groups[min(len(next.Groups), len(discarded.Groups)):]...)
	for number, group := range discarded.Groups {
		kept := &next.Groups[number]
		if group.Checkpoint.Version > kept.Checkpoint.Version {
			kept.Checkpoint = group.Checkpoint
		}
		for index, member := range group.Members {
			kept.Members[index].ReadmitSerial = max(kept.Members[index].ReadmitSerial, member.ReadmitSerial)
			if member.Adoption.State.Index > kept.Members[index].Adoption.State.Index {
				kept.Members[index].Adoption = member.Adoption
			}
			if member.Replacement.Serial > kept.Members[index].Replacement.Serial {
				kept.Members[index].Replacement = member.Replacement
				kept.Members[index].Replacement.IsWithdrawn = true
			}
		}
	}
}

func (o *Operator) adoptTopology(signed *topology.Signed) error {
	if o.Topology != nil && signed.ID == o.Topology.ID {
		return nil
	}
	for node := range signed.GetNodeCount() {
		if node == len(o.Manifest.Nodes) {
			o.Manifest.Nodes = append(o.Manifest.Nodes, ManifestNode{})
		}
		entry := &o.Manifest.Nodes[node]
		if order := signed.GetMember(node).Replacement; entry.Replaced != nil && (order.IsWithdrawn || order.MemberKey != entry.Request.MemberKey) {
			*entry = *entry.Replaced
		}
		entry.Placement = getPlacement(signed.GetMember(node))
	}
	o.Topology = signed
	return o.saveFiles()
}
