package topology

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// OrderKind says which fields of a group an Order sets.
type OrderKind string

// The kinds of orders.
const (
	// OrderReplacement sets Replacement, the addresses and Lost. Its group's log takes one order per serial: a replacement or its withdrawal.
	OrderReplacement OrderKind = "replacement"
	// OrderAdmission declares a machine lost, or readmits it. The highest serial wins, and Lost wins a tie.
	OrderAdmission OrderKind = "admission"
	OrderIntact    OrderKind = "intact"
	OrderRecovery  OrderKind = "recovery"
	// OrderResumeSigning names the last recovery, and ends the hold of no later or conflicting one.
	OrderResumeSigning OrderKind = "resume_signing"
	OrderResumeErasure OrderKind = "resume_erasure"
	OrderLostShards    OrderKind = "lost_shards"
	OrderKeyRecovery   OrderKind = "key_recovery"
	OrderKeyRestore    OrderKind = "key_restore"
)

// Order changes one group or one seat, and needs no other group. The fields after Serial depend on Kind.
type Order struct {
	Kind   OrderKind  `json:"kind"`
	Group  uint16     `json:"group"`
	Seat   seat.Index `json:"seat,omitempty"`
	Serial uint64     `json:"serial"`
	// Replacement, in an admission, names the last replace order that its author knew, so that it concerns no later machine.
	Replacement Replacement        `json:"replacement,omitzero"`
	PeerAddress string             `json:"peer_address,omitempty"`
	APIAddress  string             `json:"api_address,omitempty"`
	Lost        bool               `json:"lost,omitempty"`
	BootID      BootID             `json:"boot_id,omitempty"`
	Recovery    Recovery           `json:"recovery,omitzero"`
	KeyRecovery roster.KeyRecovery `json:"key_recovery,omitzero"`
	LostShards  LostShards         `json:"lost_shards,omitzero"`
	KeyRestore  KeyRestore         `json:"key_restore,omitzero"`
}

// GetNode returns the node that an order for a seat concerns.
func (o *Order) GetNode() int { return GetNodeNumber(o.Group, o.Seat) }

func (o *Order) validateFields(groupCount int) error {
	switch {
	case int(o.Group) >= groupCount || !o.Seat.IsValid():
		return fmt.Errorf("the order is for seat %d of group %d, expected one of %d groups", o.Seat, o.Group, groupCount)
	case o.Kind == OrderReplacement && o.Serial == o.Replacement.Serial:
		return validateAddresses(o.PeerAddress, o.APIAddress)
	case (o.Kind == OrderRecovery || o.Kind == OrderResumeSigning) && o.Serial == o.Recovery.Serial:
		return o.Recovery.validateSeats()
	case o.Kind == OrderLostShards && o.Serial == o.LostShards.Serial:
	case !slices.Contains([]OrderKind{OrderAdmission, OrderIntact, OrderResumeErasure, OrderKeyRecovery, OrderKeyRestore}, o.Kind):
		return fmt.Errorf("the order has the unknown kind %q, or two serials", o.Kind)
	}
	return nil
}

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func compareReplacements(a, b Replacement) int {
	return cmp.Or(cmp.Compare(a.Serial, b.Serial), compareBooleans(a.IsWithdrawn, b.IsWithdrawn), cmp.Compare(a.Revision, b.Revision))
}

// compareOrders gives the sequence in which orders apply. Kinds that set different fields may interleave.
func compareOrders(a, b *Order) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Seat, b.Seat), compareReplacements(a.Replacement, b.Replacement),
		compareBooleans(b.Kind == OrderReplacement, a.Kind == OrderReplacement), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Kind, b.Kind), compareBooleans(a.Lost, b.Lost))
}

// compareRecoveries decides between two orders with one serial.
func compareRecoveries(a, b Recovery) int {
	a.HasConflict, b.HasConflict = false, false
	encodedA, _ := json.Marshal(a) // The type always encodes.
	encodedB, _ := json.Marshal(b)
	return bytes.Compare(encodedA, encodedB)
}

// isCoveredBy reports whether g has the effect of the order, or of one that overrides it.
func (o *Order) isCoveredBy(g *Group) bool {
	switch member := &g.Members[o.Seat]; o.Kind {
	case OrderReplacement:
		return compareReplacements(o.Replacement, member.Replacement) <= 0
	case OrderAdmission:
		return compareReplacements(o.Replacement, member.Replacement) < 0 || cmp.Or(cmp.Compare(o.Serial, member.AdmissionSerial), compareBooleans(o.Lost, member.Lost)) <= 0
	case OrderIntact:
		return cmp.Or(cmp.Compare(o.Serial, member.IntactSerial), cmp.Compare(o.BootID, member.IntactBootID)) <= 0
	case OrderRecovery:
		return o.Serial < g.Recovery.Serial || o.Recovery.IsSameOrder(g.Recovery) || o.Serial == g.Recovery.Serial && g.Recovery.HasConflict && compareRecoveries(o.Recovery, g.Recovery) < 0
	case OrderResumeSigning:
		return o.Serial < g.Recovery.Serial || o.Recovery == g.Recovery && !g.IsSigningHeld || o.Serial == g.Recovery.Serial && g.Recovery.HasConflict && !o.Recovery.HasConflict
	case OrderResumeErasure:
		return o.Serial <= g.ErasureSerial
	case OrderLostShards:
		return o.Serial <= g.LostShards.Serial
	case OrderKeyRecovery:
		return o.Serial <= g.KeyRecoverySerial && slices.Contains(g.KeyRecoveries, o.KeyRecovery)
	default:
		return o.Serial <= g.RestoreSerial
	}
}

// CoversOrder reports whether a holder of the body t drops order.
func (t *Topology) CoversOrder(order *Order) bool {
	return int(order.Group) < len(t.Groups) && order.isCoveredBy(&t.Groups[order.Group])
}

// applyTo changes nothing if g covers the order.
func (o *Order) applyTo(g *Group) {
	if o.isCoveredBy(g) {
		return
	}
	switch member := &g.Members[o.Seat]; o.Kind {
	case OrderReplacement:
		// The author may not have known that the former machine is declared lost.
		wasLost := member.Lost
		if o.Serial == member.Replacement.Serial {
			wasLost = member.Replacement.WasLost
		}
		member.Replacement, member.PeerAddress, member.APIAddress = o.Replacement, o.PeerAddress, o.APIAddress
		// A concurrent admission of the former machine must not override one of the new machine.
		member.Replacement.WasLost, member.AdmissionSerial = o.Replacement.WasLost || wasLost, 0
		member.Lost = o.Lost || o.Replacement.IsWithdrawn && member.Replacement.WasLost
	case OrderAdmission:
		if member.AdmissionSerial, member.Lost = o.Serial, o.Lost; !o.Lost {
			member.ReadmitSerial = max(member.ReadmitSerial, o.Serial)
		}
	case OrderIntact:
		member.IntactSerial, member.IntactBootID = o.Serial, o.BootID
	case OrderRecovery:
		hasConflict := o.Serial == g.Recovery.Serial
		if !hasConflict || compareRecoveries(o.Recovery, g.Recovery) > 0 {
			g.Recovery = o.Recovery
		}
		g.Recovery.HasConflict, g.IsSigningHeld = hasConflict, g.IsSigningHeld || o.Recovery.UsesSnapshot
	case OrderResumeSigning:
		g.IsSigningHeld = g.IsSigningHeld && o.Recovery != g.Recovery
	case OrderResumeErasure:
		g.ErasureSerial = o.Serial
	case OrderLostShards:
		g.LostShards = o.LostShards
	case OrderKeyRecovery:
		others := slices.DeleteFunc(slices.Clone(g.KeyRecoveries), func(other roster.KeyRecovery) bool { return other == o.KeyRecovery })
		if o.Serial > g.KeyRecoverySerial {
			g.KeyRecoveries, g.KeyRecoverySerial = append(others, o.KeyRecovery), o.Serial
		} else {
			g.KeyRecoveries = slices.Insert(others, 0, o.KeyRecovery)
		}
	default:
		g.RestoreSerial, g.KeyRestore = o.Serial, &o.KeyRestore
	}
}

// IsInEffect reports whether t has what the order's author asked for. It is false if a concurrent order has won.
func (o *Order) IsInEffect(t *Topology) bool {
	g := &t.Groups[o.Group]
	switch member := &g.Members[o.Seat]; o.Kind {
	case OrderReplacement:
		present := member.Replacement
		return present.Serial == o.Serial && present.IsWithdrawn == o.Replacement.IsWithdrawn && (present.IsWithdrawn || present.MemberKey == o.Replacement.MemberKey)
	case OrderAdmission:
		return member.Lost == o.Lost && (o.Lost || member.ReadmitSerial >= o.Serial)
	case OrderIntact:
		return member.IntactBootID == o.BootID
	case OrderRecovery:
		return o.Recovery.IsSameOrder(g.Recovery)
	case OrderResumeSigning:
		return !g.IsSigningHeld
	case OrderLostShards:
		return o.LostShards.IsEqual(g.LostShards)
	case OrderKeyRestore:
		// A body that has dropped the data does not tell which order had the serial.
		return g.RestoreSerial == o.Serial && g.KeyRestore != nil && bytes.Equal(g.KeyRestore.Data, o.KeyRestore.Data)
	default:
		return o.isCoveredBy(g)
	}
}

// ConcernsClients reports whether the body should cover the order soon: clients read no order, and a restore is large.
func (o *Order) ConcernsClients() bool {
	return slices.Contains([]OrderKind{OrderReplacement, OrderRecovery, OrderKeyRecovery, OrderKeyRestore}, o.Kind)
}

// ApplyOrders returns a copy of t with the effect of orders, which must be valid for it.
func (t *Topology) ApplyOrders(orders ...Order) *Topology {
	result := t.Clone()
	for _, order := range slices.SortedStableFunc(slices.Values(orders), func(a, b Order) int { return compareOrders(&a, &b) }) {
		order.applyTo(&result.Groups[order.Group])
	}
	return result
}

// DeriveOrders returns the orders that give the groups of previous the machines, admissions and recoveries of next, a modified copy.
// It sets the serials of admissions, declarations, key recoveries and restores itself.
func DeriveOrders(previous, next *Topology) (orders []Order) {
	for number := range uint16(min(len(previous.Groups), len(next.Groups))) {
		before, after := &previous.Groups[number], &next.Groups[number]
		addOrder := func(isChanged bool, order Order) {
			if order.Group = number; isChanged {
				orders = append(orders, order)
			}
		}
		for index := range seat.Full.All() {
			was, is := &before.Members[index], after.Members[index]
			isReplaced := is.Replacement != was.Replacement
			if isReplaced && is.Replacement.Serial == was.Replacement.Serial {
				is.Replacement.Revision = was.Replacement.Revision + 1
			}
			addOrder(isReplaced, Order{Kind: OrderReplacement, Seat: index, Serial: is.Replacement.Serial, Replacement: is.Replacement, PeerAddress: is.PeerAddress, APIAddress: is.APIAddress, Lost: is.Lost})
			addOrder(is.ReadmitSerial != was.ReadmitSerial || !isReplaced && is.Lost != was.Lost, Order{
				Kind: OrderAdmission, Seat: index, Serial: max(was.AdmissionSerial, was.ReadmitSerial) + 1, Lost: is.Lost,
				Replacement: Replacement{Serial: is.Replacement.Serial, Revision: is.Replacement.Revision, IsWithdrawn: is.Replacement.IsWithdrawn},
			})
			addOrder(is.IntactBootID != was.IntactBootID, Order{Kind: OrderIntact, Seat: index, Serial: was.IntactSerial + 1, BootID: is.IntactBootID})
		}
		addOrder(after.Recovery != before.Recovery, Order{Kind: OrderRecovery, Serial: after.Recovery.Serial, Recovery: after.Recovery})
		addOrder(before.IsSigningHeld && !after.IsSigningHeld, Order{Kind: OrderResumeSigning, Serial: after.Recovery.Serial, Recovery: after.Recovery})
		addOrder(after.ErasureSerial != before.ErasureSerial, Order{Kind: OrderResumeErasure, Serial: after.ErasureSerial})
		addOrder(!after.LostShards.IsEqual(before.LostShards), Order{Kind: OrderLostShards, Serial: after.LostShards.Serial, LostShards: after.LostShards})
		if !slices.Equal(before.KeyRecoveries, after.KeyRecoveries) && len(after.KeyRecoveries) > 0 {
			addOrder(true, Order{Kind: OrderKeyRecovery, Serial: before.KeyRecoverySerial + 1, KeyRecovery: after.KeyRecoveries[len(after.KeyRecoveries)-1]})
		}
		if after.KeyRestore != nil && after.KeyRestore != before.KeyRestore {
			addOrder(true, Order{Kind: OrderKeyRestore, Serial: before.RestoreSerial + 1, KeyRestore: *after.KeyRestore})
		}
	}
	return orders
}

// KeepOrders gives g the effect of each order that other has, and that is later than its own. It reports whether there is one.
func (g *Group) KeepOrders(other *Group) (hasChanged bool) {
	for i := range g.Members {
		kept, member := &g.Members[i], other.Members[i]
		if cmp.Or(compareReplacements(member.Replacement, kept.Replacement), cmp.Compare(member.AdmissionSerial, kept.AdmissionSerial), cmp.Compare(member.ReadmitSerial, kept.ReadmitSerial)) > 0 {
			*kept, hasChanged = member, true
		}
	}
	if other.Recovery.Serial > g.Recovery.Serial {
		g.Recovery, g.IsSigningHeld, hasChanged = other.Recovery, other.IsSigningHeld, true
	}
	if missing := other.ListNewKeyRecoveries(g); len(missing) > 0 {
		g.KeyRecoveries, g.KeyRecoverySerial, hasChanged = slices.Concat(g.KeyRecoveries, missing), max(g.KeyRecoverySerial, other.KeyRecoverySerial), true
	}
	if other.LostShards.Serial > g.LostShards.Serial {
		g.LostShards, hasChanged = other.LostShards, true
	}
	if other.ErasureSerial > g.ErasureSerial {
		g.ErasureSerial, hasChanged = other.ErasureSerial, true
	}
	return hasChanged
}

// CheckOrdersOf returns an error if the body of s would undo an order for group that the body of present covers. Such an order has left the holder's set.
func (s *Signed) CheckOrdersOf(present *Signed, group uint16) error {
	if kept := s.body.Groups[group]; s.Root.Term != "" && kept.KeepOrders(&present.body.Groups[group]) {
		return fmt.Errorf("topology version %d %w %d, which has a later order for group %d; `dilmun fleet move-root` supersedes both", s.Version, ErrConflict, present.Version, group)
	}
	return nil
}
