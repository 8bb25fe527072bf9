package provision

import (
	"cmp"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// FormerMachine is a machine that has had a seat, and may still hold shares.
type FormerMachine struct {
	Placement
	Request Request `json:"request"`
	// OrderSerial and OrderRoster are those of the replace order that took the seat from the machine.
	OrderSerial uint64        `json:"order_serial,omitempty"`
	OrderRoster roster.Roster `json:"order_roster,omitzero"`
}

// IsSameMachine tolerates a new TLS key, and the later member key of a reversal.
func (r Request) IsSameMachine(other Request) bool {
	return r.Node == other.Node && (r.CertificateRequest == other.CertificateRequest || r.getFirstMemberKey() == other.getFirstMemberKey())
}

func (r Request) getFirstMemberKey() roster.Key { return cmp.Or(r.FirstMemberKey, r.MemberKey) }

// replaceMemberKey returns the request of the same machine under key.
func (r Request) replaceMemberKey(key roster.Key) Request {
	if r.FirstMemberKey, r.MemberKey = r.getFirstMemberKey(), key; r.FirstMemberKey == key {
		r.FirstMemberKey = roster.Key{}
	}
	return r
}

// isFormerMachine reports whether the machine that made request has had its seat, and another one is enrolled.
// A restored manifest without the present request cannot rule out that a reversal has followed.
func (m *Manifest) isFormerMachine(request Request) bool {
	return m.ValidateNode(request.Node) == nil && m.Nodes[request.Node].Request != Request{} && !m.Nodes[request.Node].Request.IsSameMachine(request) &&
		slices.ContainsFunc(m.Nodes[request.Node].FormerMachines, func(machine FormerMachine) bool { return machine.Request.IsSameMachine(request) })
}

// ListFormerMachines returns the machines that a reversal can enroll, oldest first, in a group whose roster has appliedSerial for the seat.
// After a withdrawal that the group has applied all the same, the last one is the machine that the manifest enrolls.
func (o *Operator) ListFormerMachines(node int, appliedSerial uint64) []FormerMachine {
	entry, order := &o.Manifest.Nodes[node], o.Topology.GetMember(node).Replacement
	if order.IsWithdrawn && appliedSerial >= order.Serial {
		return appendFormerMachine(entry.FormerMachines, entry.describeMachine(), order)
	}
	return entry.FormerMachines
}

// listDisplacedMachines returns FormerMachines for the machine that next enrolls in place of entry. Call it before next is signed.
func (o *Operator) listDisplacedMachines(node int, entry *ManifestNode, next topology.Replacement) []FormerMachine {
	_, index := topology.LocateNode(node)
	if order := o.Topology.GetMember(node).Replacement; order.IsWithdrawn && next.Roster.Serials[index] >= order.Serial {
		machines := o.ListFormerMachines(node, order.Serial)
		if withdrawn := o.Manifest.WithdrawnMachines[node]; withdrawn.Request.MemberKey == order.MemberKey {
			machines = appendFormerMachine(machines, withdrawn, next)
		}
		return machines
	}
	return appendFormerMachine(entry.FormerMachines, entry.describeMachine(), next)
}

func (n *ManifestNode) describeMachine() FormerMachine {
	return FormerMachine{Placement: n.Placement, Request: n.Request}
}

// appendFormerMachine returns a new list that ends with machine, which order replaces, unless its request is unknown.
func appendFormerMachine(machines []FormerMachine, machine FormerMachine, order topology.Replacement) []FormerMachine {
	if machine.Request == (Request{}) {
		return machines
	}
	machine.OrderSerial, machine.OrderRoster = order.Serial, order.Roster
	machines = append(removeFormerMachine(machines, machine.Request), machine)
	return machines[max(0, len(machines)-topology.MaxFormerMachineCount):]
}

func removeFormerMachine(machines []FormerMachine, request Request) []FormerMachine {
	return slices.DeleteFunc(slices.Clone(machines), func(machine FormerMachine) bool { return machine.Request.IsSameMachine(request) })
}

// ReverseReplacement follows an applied replacement. It orders that former, whose last member key is formerKey,
// takes the seat again with its shares, in a log that has had the roster members.
func (o *Operator) ReverseReplacement(former FormerMachine, formerKey roster.Key, members roster.Roster) error {
	node := former.Request.Node
	return o.updateReplacement(node, func(member *topology.Member) error {
		entry := &o.Manifest.Nodes[node]
		replaced := *entry
		replaced.Replaced, replaced.WasLost = nil, member.Lost
		member.Replacement = topology.Replacement{
			Serial: o.getNextSerial(node, members), MemberKey: formerKey, SkipsShareCheck: true, Roster: members, FormerPeerAddress: member.PeerAddress, WasLost: member.Lost,
		}
		machines := removeFormerMachine(o.listDisplacedMachines(node, &replaced, member.Replacement), former.Request)
		*entry = ManifestNode{Placement: entry.Placement, Request: former.Request, Replaced: &replaced, FormerMachines: machines, KeepsFormerDisks: true, IsReversal: true}
		entry.RecordedSerial = replaced.RecordedSerial
		// The machine may have left safe custody, which only ReadmitNode rules out.
		entry.Request, member.Lost = entry.Request.replaceMemberKey(formerKey), true
		return o.moveMember(node, member, former.Placement)
	})
}
