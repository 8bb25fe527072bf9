package provision

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// countInitialGroups returns the number of groups that are known to be in the first topology. Release 51e2c67 does not mark an added group.
func countInitialGroups(t *topology.Topology) int {
	if t.HasFormat1Groups() {
		return 1
	}
	return t.CountOldestGroups()
}

// isRivalGroup reports whether two copies of the directory have enrolled different machines as the group with the given number.
func isRivalGroup(kept, other *topology.Topology, number int) bool {
	return number >= countInitialGroups(kept) && kept.Groups[number].HasOtherMachines(&other.Groups[number])
}

// discardRivalGroups makes the manifest certify no machine of a group whose number kept gives to other machines.
func (o *Operator) discardRivalGroups(kept *topology.Signed) error {
	own := o.Topology
	// Without a conflict, such a group has only moved.
	if kept.Includes(own.ApprovedID) && !slices.ContainsFunc(kept.ListUnknownTo(own), func(id topology.ID) bool { return id.Version <= own.ApprovedID.Version }) {
		return nil
	}
	o.recordDiscardedAddresses(kept, own)
	for group := range min(len(kept.Groups), len(own.Groups)) {
		if !isRivalGroup(kept.Topology, own.Topology, group) {
			continue
		}
		if !own.Groups[group].RecordsStart {
			return fmt.Errorf("the fleet has other machines as group %d than this operator directory, whose group an earlier release enrolled and may have keys; "+
				"keep this directory and those machines, and give orders from the other copy or from a backup that lacks that group", group)
		}
		for node := group * seat.Count; node < (group+1)*seat.Count; node++ {
			o.Manifest.Nodes[node] = ManifestNode{Placement: getPlacement(kept.GetMember(node))}
		}
	}
	return nil
}

func (o *Operator) recordDiscardedAddresses(kept, rival *topology.Signed) {
	for node := range min(kept.GetNodeCount(), rival.GetNodeCount()) {
		if address := rival.GetMember(node).APIAddress; isRivalGroup(kept.Topology, rival.Topology, node/seat.Count) && !slices.Contains(o.DiscardedAddresses, address) {
			o.DiscardedAddresses = append(o.DiscardedAddresses, address)
		}
	}
}
