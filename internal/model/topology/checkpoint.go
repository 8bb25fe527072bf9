package topology

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// maxEarlierCheckpointCount bounds Group.EarlierCheckpoints.
const maxEarlierCheckpointCount = 4

// RecordEarlierCheckpoints completes the draft t, which may have moved checkpoints of base.
func (t *Topology) RecordEarlierCheckpoints(base *Topology) {
	for i := range min(len(base.Groups), len(t.Groups)) {
		digests := base.Groups[i].EarlierCheckpoints
		if digest := base.Groups[i].Checkpoint.ComputeDigest(); digest != t.Groups[i].Checkpoint.ComputeDigest() {
			digests = append(slices.Clip(digests), digest)
		}
		t.Groups[i].EarlierCheckpoints = digests[max(0, len(digests)-maxEarlierCheckpointCount):]
	}
}

// FindEarlierCheckpoint returns a group's checkpoint in document, if s lists it as an earlier one.
func (s *Signed) FindEarlierCheckpoint(document []byte, rootKey roster.Key, group uint16) (checkpoint roster.Roster, isFound bool) {
	earlier, err := ParseReceived(document, rootKey)
	if err != nil || int(group) >= len(earlier.Groups) {
		return checkpoint, false
	}
	if !slices.Contains(s.Groups[group].EarlierCheckpoints, earlier.Groups[group].Checkpoint.ComputeDigest()) && !slices.Contains(s.Ancestors, earlier.ApprovedID) {
		return checkpoint, false
	}
	return earlier.Groups[group].Checkpoint, true
}

// summarizeReplacement returns a node's last replace order, without its details if the group's checkpoint has applied it.
func (t *Topology) summarizeReplacement(node int) Replacement {
	group, index := LocateNode(node)
	order := t.GetMember(node).Replacement
	if order.IsWithdrawn || order.Serial > t.Groups[group].Checkpoint.Serials[index] {
		return order
	}
	return Replacement{Serial: order.Serial, Revision: order.Revision, MemberKey: order.MemberKey}
}

// DropAppliedReplacements keeps of each replace order that a checkpoint includes only what identifies its machine.
func (t *Topology) DropAppliedReplacements() {
	for node := range t.GetNodeCount() {
		t.GetMember(node).Replacement = t.summarizeReplacement(node)
	}
}
