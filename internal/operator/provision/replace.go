package provision

import (
	"cmp"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// IsEnrolled reports whether the manifest gives the seat to the machine that made request.
func (m *Manifest) IsEnrolled(request Request) bool {
	return m.ValidateNode(request.Node) == nil && m.Nodes[request.Node].Request == request
}

// ReplaceNode orders that the machine which made request takes its seat, at placement, in a log that has had the roster members.
// A repetition keeps the order's roster if members is zero. isForced lets the group skip its own check of the
// remaining shares, but only for a node that was declared lost. abandonedAfter, unless it
// is nil, is the certified index of the members whose restart check waits for the node.
func (o *Operator) ReplaceNode(request Request, placement Placement, isForced bool, abandonedAfter *uint64, members roster.Roster) error {
	if err := o.validateRequest(request); err != nil {
		return err
	}
	if err := o.ValidateMember(request.Node); err != nil {
		return err
	}
	return o.updateTopology(func(t *topology.Topology) error {
		member, entry := t.GetMember(request.Node), &o.Manifest.Nodes[request.Node]
		abandonLog := func() {
			if abandonedAfter != nil {
				member.AbandonLog(*abandonedAfter)
			}
			entry.KeepsFormerDisks = member.IsLogAbandoned()
		}
		switch isEnrolled := o.Manifest.IsEnrolled(request); {
		case isEnrolled && member.Replacement.MemberKey == request.MemberKey && entry.Placement == placement:
			member.Replacement.Roster = cmp.Or(members, member.Replacement.Roster)
			abandonLog()
			return nil
		case isEnrolled:
			return fmt.Errorf("node %d is already enrolled with this request; for another replacement, run `dilmun node init --replace %[1]d` on the new machine", request.Node)
		case entry.Replaced != nil:
			return fmt.Errorf("an earlier replacement of node %d is unconfirmed; run `dilmun fleet push`, or `dilmun node replace %[1]d --withdraw`", request.Node)
		}
		replaced := *entry
		entry.Request, entry.Replaced = request, &replaced
		member.Replacement = topology.Replacement{Serial: member.Replacement.Serial + 1, MemberKey: request.MemberKey, SkipsShareCheck: isForced && member.Lost, Roster: members}
		member.Lost = false
		abandonLog()
		return o.moveMember(request.Node, member, placement)
	})
}

// WithdrawReplacement gives a seat back to its former machine. It has no effect
// in a group that has already applied the replacement.
func (o *Operator) WithdrawReplacement(node int) error {
	return o.updateMember(node, func(member *topology.Member) error {
		entry := &o.Manifest.Nodes[node]
		if member.Replacement.IsWithdrawn {
			return nil
		}
		if entry.Replaced == nil {
			return fmt.Errorf("node %d has no unconfirmed replacement in this operator directory", node)
		}
		*entry, member.Replacement.IsWithdrawn = *entry.Replaced, true
		entry.applyTo(member)
		return nil
	})
}

// RecordConfirmation notes that every group has applied the topology, which
// lets the hosts erase the replaced nodes.
func (o *Operator) RecordConfirmation() error {
	for node := range o.Manifest.Nodes {
		o.Manifest.Nodes[node].Replaced = nil
	}
	return o.saveFiles()
}
