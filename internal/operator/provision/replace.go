package provision

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// IsEnrolled reports whether the manifest gives the seat to the machine that made request.
func (m *Manifest) IsEnrolled(request Request) bool {
	return m.ValidateNode(request.Node) == nil && m.Nodes[request.Node].Request.HasSameKeys(request)
}

// HasSameKeys compares all fields except ReplacementSerial, which a repeated StageReplacement can raise.
func (r Request) HasSameKeys(other Request) bool {
	r.ReplacementSerial = other.ReplacementSerial
	return r == other
}

// ReplaceNode orders that the machine which made request takes its seat, at placement, in a log that has had the roster members.
// A repetition keeps the order's roster if members is zero. isForced lets the group skip its own check of the
// remaining shares, but only for a node that was declared lost. hasOwnEntries says
// that the former machine's log may have entries that the group lacks, so that its host archives the disks.
func (o *Operator) ReplaceNode(request Request, placement Placement, isForced, hasOwnEntries bool, members roster.Roster) error {
	if err := o.validateRequest(request); err != nil {
		return err
	}
	if err := o.ValidateMember(request.Node); err != nil {
		return err
	}
	// The member key of a machine that has run is rotated, so a second order for it would fence the seat.
	if o.Manifest.isFormerMachine(request) {
		return fmt.Errorf("the request of node %d is of a former machine, which has held the seat; remove it, or pass it alone with --request FILE to give that machine the seat back", request.Node)
	}
	group, index := topology.LocateNode(request.Node)
	if order := o.Topology.GetMember(request.Node).Replacement; order.MemberKey == request.MemberKey && !o.Manifest.IsEnrolled(request) {
		if !order.IsWithdrawn {
			o.Confirmation.Kind, o.Confirmation.Nodes = topology.OrderReplacement, append(o.Confirmation.Nodes, request.Node)
			return o.RecordRequest(request)
		} else if members.Serials[index] >= order.Serial {
			return fmt.Errorf("an earlier release has withdrawn the replacement of node %d after its group applied it; run `dilmun node init --replace %[1]d` with the newest manifest for another", request.Node)
		}
	}
	present, order := o.Manifest.Nodes[request.Node].Request, o.Topology.GetMember(request.Node).Replacement
	if (request.MemberKey == o.Topology.Groups[group].Checkpoint.Keys[index] || request.MemberKey == present.MemberKey) && !o.Manifest.IsEnrolled(request) {
		if present == (Request{}) && (order.Serial == 0 || order.IsWithdrawn && members.Serials[index] == 0) {
			return o.RecordRequest(request)
		}
		return fmt.Errorf("the request is of a machine that has held the seat of node %d; pass it to `dilmun fleet enroll` for a new TLS key, or run `dilmun node init --replace %[1]d` for a replacement", request.Node)
	}
	if serial := o.Manifest.Nodes[request.Node].RecordedSerial; request.ReplacementSerial < serial && !o.Manifest.IsEnrolled(request) {
		return fmt.Errorf("this operator directory was restored, and the request is older than replacement %d of node %d, so it may be of a machine that has held the seat; "+
			"run `dilmun node init --replace %[2]d` with the newest manifest", serial, request.Node)
	}
	if present == (Request{}) && request.ReplacementSerial <= order.Serial && request.MemberKey != order.MemberKey {
		return fmt.Errorf("this operator directory lacks the request of node %d, so it cannot tell whether this one is of a machine that has held the seat; "+
			"start that machine and repeat the command to record it, or run `dilmun node init --replace %[1]d` with the newest manifest for a replacement", request.Node)
	}
	return o.updateReplacement(request.Node, func(member *topology.Member) error {
		entry := &o.Manifest.Nodes[request.Node]
		switch isEnrolled := o.Manifest.IsEnrolled(request); {
		case isEnrolled && member.Replacement.MemberKey == request.MemberKey && entry.Placement == placement:
			member.Replacement.Roster = cmp.Or(members, member.Replacement.Roster)
			for i, former := range entry.FormerMachines {
				if former.OrderSerial == member.Replacement.Serial && member.Replacement.Roster.Serials[index] < former.OrderSerial {
					entry.FormerMachines[i].OrderRoster = member.Replacement.Roster
				}
			}
			if isForced && member.Lost && entry.Replaced != nil && !entry.IsReversal {
				entry.Replaced = new(*entry.Replaced)
				entry.Replaced.WasLost, member.Replacement.WasLost = true, true
				member.Replacement.SkipsShareCheck, member.Lost = true, false
			}
			entry.KeepsFormerDisks = entry.KeepsFormerDisks || hasOwnEntries && entry.Replaced != nil || member.Replacement.SkipsShareCheck
			return nil
		case isEnrolled:
			return fmt.Errorf("node %d is already enrolled with this request; for another replacement, run `dilmun node init --replace %[1]d` on the new machine", request.Node)
		case entry.Replaced != nil && entry.Request != Request{}:
			return fmt.Errorf("an earlier replacement of node %d is unconfirmed; run `dilmun fleet push`, or `dilmun node replace %[1]d --withdraw`", request.Node)
		}
		replaced := *entry
		if replaced.WasLost = member.Lost; entry.Replaced != nil {
			// Another copy of the directory gave the earlier order, which may still be waiting.
			replaced = *entry.Replaced
		}
		entry.Request, entry.Replaced = request, &replaced
		member.Replacement = topology.Replacement{Serial: o.getNextSerial(request.Node, members), MemberKey: request.MemberKey, SkipsShareCheck: isForced && member.Lost, Roster: members}
		member.Replacement.FormerPeerAddress, member.Replacement.WasLost = replaced.GetAddresses().Peer, replaced.WasLost
		member.Lost, entry.IsReversal = false, false
		entry.FormerMachines = o.listDisplacedMachines(request.Node, &replaced, member.Replacement)
		entry.KeepsFormerDisks = hasOwnEntries || member.Replacement.SkipsShareCheck
		return o.moveMember(request.Node, member, placement)
	})
}

// getNextSerial also exceeds the serial in members, which a discarded order of an earlier release may have raised.
func (o *Operator) getNextSerial(node int, members roster.Roster) uint64 {
	_, index := topology.LocateNode(node)
	return max(o.Topology.GetMember(node).Replacement.Serial, members.Serials[index]) + 1
}

// WithdrawReplacement gives a seat back to its former machine. It has no effect
// if the group logs the replacement first.
func (o *Operator) WithdrawReplacement(node int) error {
	return o.updateReplacement(node, func(member *topology.Member) error {
		entry := &o.Manifest.Nodes[node]
		if member.Replacement.IsWithdrawn {
			return nil
		}
		if entry.Replaced == nil {
			return fmt.Errorf("node %d has no unconfirmed replacement in this operator directory", node)
		}
		if o.Manifest.WithdrawnMachines == nil {
			o.Manifest.WithdrawnMachines = map[int]FormerMachine{}
		}
		o.Manifest.WithdrawnMachines[node] = entry.describeMachine()
		// The Lost of a reversal concerns the machine that it enrolls.
		isLost := member.Lost && !entry.IsReversal
		*entry, member.Replacement.IsWithdrawn = *entry.Replaced, true
		member.Lost, entry.WasLost = isLost || entry.WasLost, false
		entry.applyTo(member)
		return nil
	})
}

// RestoreFormerAddresses returns a copy of the topology with the addresses of the former machines, and the nodes, of the unconfirmed replacements that only the body has.
// Such a body covers the declarations for those machines, also the ones that its author has not seen.
func (o *Operator) RestoreFormerAddresses() (former *topology.Topology, nodes []int) {
	former = o.Topology.Clone()
	for node := range o.GetEnrolledCount() {
		isOrder := slices.ContainsFunc(o.Topology.Orders, func(order topology.SignedOrder) bool {
			return order.Kind == topology.OrderReplacement && order.GetNode() == node
		})
		if replaced := o.Manifest.Nodes[node].Replaced; replaced != nil && !isOrder {
			replaced.applyTo(former.GetMember(node))
			nodes = append(nodes, node)
		}
	}
	return former, nodes
}

func (o *Operator) updateReplacement(node int, change func(*topology.Member) error) error {
	return o.updateOrders(topology.OrderReplacement, []int{node}, func(t *topology.Topology) error { return change(t.GetMember(node)) })
}

// RecordRequest adds the request of a seat's present machine to a manifest that lacks it. It gives no order.
func (o *Operator) RecordRequest(request Request) error {
	if err := o.validateRequest(request); err != nil {
		return err
	}
	// A reversed replacement enrolls a machine under its last member key, and not under that of its request.
	if order := o.Topology.GetMember(request.Node).Replacement; order.Serial > 0 && !order.IsWithdrawn {
		request = request.replaceMemberKey(order.MemberKey)
	}
	entry := &o.Manifest.Nodes[request.Node]
	entry.Request, entry.FormerMachines = request, removeFormerMachine(entry.FormerMachines, request)
	entry.RecordedSerial = o.Topology.GetMember(request.Node).Replacement.Serial
	// A directory without the CA's key needs all requests before it can replace the CA.
	if _, err := o.loadAuthority(); err == nil {
		if err := o.issueCertificate(request.Node, pki.DefaultValidity); err != nil {
			return err
		}
	}
	if o.combined != nil {
		return nil
	}
	return o.saveFiles()
}

// RecordConfirmation notes each replacement that isApplied confirms, which lets its host erase the replaced node. It returns those nodes.
func (o *Operator) RecordConfirmation(isApplied func(node int) bool) (nodes []int, err error) {
	for node := range o.GetEnrolledCount() {
		if entry := &o.Manifest.Nodes[node]; entry.Replaced != nil && isApplied(node) {
			entry.Replaced, nodes = nil, append(nodes, node)
		}
	}
	return nodes, o.adoptTopology(o.Topology)
}
