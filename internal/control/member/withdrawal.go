package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A replacement needs 4 other members, and a withdrawal discards one that they cannot certify. Otherwise the
// former machine, which a withdrawal admits again, could complete its own replacement while it has the fourth share.

// filterReplacements returns the seats for which an entry has a pending replace order that matches.
func (m *Member) filterReplacements(data []byte, matches func(seat.Index, topology.Replacement) bool) (seats seat.Set) {
	entry, _ := migration.DecodeEntry(data) // A malformed entry is empty.
	for _, command := range entry.Commands {
		if len(command.Topology) == 0 || command.IsKeyRecovery() {
			continue
		}
		if signed, err := topology.Parse(command.Topology, m.config.OperatorKey); err == nil && int(m.config.Group) < len(signed.Groups) {
			seats |= seat.Full.Filter(func(i seat.Index) bool {
				order := signed.Groups[m.config.Group].Members[i].Replacement
				return order.IsPending(m.log.Roster.GetDecidedSerial(i)) && matches(i, order)
			})
		}
	}
	return seats
}

func (h host) HasOwnReplacement(data []byte) bool {
	// A member accepts entries only from a leader whose topology it has.
	m := h.m
	return m.topology.getOrders(m.config.Seat).Replacement.Serial > m.log.Roster.GetDecidedSerial(m.config.Seat) &&
		m.filterReplacements(data, func(i seat.Index, _ topology.Replacement) bool { return i == m.config.Seat }) != 0
}

func (m *Member) getWithdrawnSeats() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		newest := m.topology.getOrders(i).Replacement
		return newest.IsWithdrawn && newest.Serial > m.log.Roster.GetDecidedSerial(i)
	})
}

func (h host) HasPendingWithdrawal() bool { return h.m.getWithdrawnSeats() != 0 }

func (h host) HasWithdrawnOrder(data []byte) bool {
	m, withdrawn := h.m, h.m.getWithdrawnSeats()
	return withdrawn != 0 && m.filterReplacements(data, func(i seat.Index, order topology.Replacement) bool {
		return withdrawn.Has(i) && m.topology.getOrders(i).Replacement.Serial >= order.Serial
	}) != 0
}

func (h host) CanBeCertified(index uint64, data []byte) bool {
	m := h.m
	replaced := m.filterReplacements(data, func(seat.Index, topology.Replacement) bool { return true })
	withLog := m.peers.getWithLog()
	// An unreachable member counts as a signer until an order gives it up.
	signers := (seat.Full &^ replaced &^ (m.peers.getReachable() &^ withLog)).Filter(func(i seat.Index) bool {
		return !m.topology.getOrders(i).Lost && !m.authority.isBeingReplaced(i)
	})
	withCertificate := withLog.Filter(func(i seat.Index) bool { return m.peers.rows[i].Certified.Index >= index })
	return signers.GetSize() >= seat.Threshold || signers.Without(m.config.Seat)&^withLog != 0 || withCertificate != 0
}
