package simulator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// absenceTolerance covers the time from the certification of an entry to its
	// announcement, and the age of the clock readings in the next entry.
	absenceTolerance = time.Second
	// silenceTimeout is the time after which the members no longer send entries to a silent seat.
	silenceTimeout = time.Second + maxSlowFlushDelay
	// missedEntryCount is the number of ticks and records after which the absence of a silent seat has
	// certainly begun: one tick and one record may include it, the third marks it, and the fourth dates the third.
	missedEntryCount = 4
)

type sentHeartbeat struct {
	*member.Heartbeat
	payload []byte
}

func (h sentHeartbeat) hasPayload(payload []byte) bool {
	return h.Heartbeat != nil && len(payload) > 0 && &h.payload[0] == &payload[0]
}

// absenceAudit measures each seat's absence in true time, for both directions of P4.
type absenceAudit struct {
	// decoded is the last heartbeat of any member. lastSent is indexed by sender and receiver.
	decoded  sentHeartbeat
	lastSent [seat.Count][seat.Count]sentHeartbeat
	// heardAt is when a member last received a message from the seat, and heardSerial the sum of the serials of its orders in the log then.
	heardAt     [seat.Count]time.Duration
	heardSerial [seat.Count]uint64
	// overdue is set when a seat returns too late.
	overdue [seat.Count]*overdueReturn
	// wrongClocks holds the seats that ever ran with a clock error. Two wrong clocks may move the group's time.
	wrongClocks seat.Set
}

// overdueReturn obliges every member that holds the entry at index to refuse the seat, until an order for it.
type overdueReturn struct {
	index  uint64
	serial uint64
}

func (c *checker) getOrderSerial(index seat.Index) uint64 {
	orders := c.group.Topology.GetMember(int(index))
	return orders.ReadmitSerial + orders.Replacement.Serial
}

// listTimedEntries returns the indexes of the ticks and records from first to last.
func (c *checker) listTimedEntries(first, last uint64) (indexes []uint64) {
	for index := first; index <= min(last, c.state.Index); index++ {
		if c.history[index].hasTime {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *checker) observeSend(from, to seat.Index, payload []byte) {
	if audit := &c.absences; audit.decoded.hasPayload(payload) {
		audit.lastSent[from][to] = audit.decoded
	}
}

// observeDelivery runs after a member has received a control message.
func (c *checker) observeDelivery(packet *Packet) {
	audit, from := &c.absences, packet.From.Seat
	for _, node := range []*Node{packet.From, packet.To} {
		if node.ClockOffset != 0 {
			audit.wrongClocks = audit.wrongClocks.With(node.Seat)
		}
	}
	c.recordContact(from)
	sent := audit.lastSent[from][packet.To.Seat]
	if !sent.hasPayload(packet.Payload) || !sent.IsIntact || packet.To.Member == nil || len(c.group.machines[from]) > 1 {
		return
	}
	if audit.overdue[from] == nil && sent.Certified.Index+missedEntryCount > c.state.Index && c.state.Seats[from].BehindIndex == 0 {
		return
	}
	switch status := packet.To.GetStatus(); {
	case status.Seats[from].State == member.StateUnreachable && status.Seats[from].Absence == 0:
		// The receiver refuses the sender, but shows its absence and flags it only after its own catch-up.
	case status.Seats[from].State != member.StateExpired:
		c.checkAdmission(packet, &status)
	case sent.State != member.StateExpired && status.Roster.Keys[from].IsProvenBy(packet.ProvenKeys):
		c.checkExpiry(packet, sent.Certified.Index, status.CertifiedIndex)
	}
}

// recordContact notices the end of a silence during which an entry became older than the maximum absence.
func (c *checker) recordContact(index seat.Index) {
	audit, g := &c.absences, c.group
	silentSince, maxAbsence := audit.heardAt[index], g.Topology.Settings.GetMaxAbsence()
	hasNewOrders := audit.heardSerial[index] != c.getOrderSerial(index)
	audit.heardAt[index], audit.heardSerial[index] = g.now, c.state.Seats[index].ReadmitSerial+c.state.Roster.Serials[index]
	if g.now-silentSince <= maxAbsence || hasNewOrders {
		return
	}
	first := slices.IndexFunc(c.history, func(entry certifiedEntry) bool { return entry.certifiedAt > silentSince+silenceTimeout })
	if first < 0 {
		return
	}
	missed := c.listTimedEntries(uint64(first), c.state.Index)
	if len(missed) >= missedEntryCount && g.now-c.history[missed[missedEntryCount-1]].certifiedAt > maxAbsence+absenceTolerance {
		g.CountMark("return after the maximum absence")
		audit.overdue[index] = &overdueReturn{index: missed[missedEntryCount-1], serial: c.getOrderSerial(index)}
	}
}

// checkAdmission requires that a member which does not show the sender as expired has no reason to.
func (c *checker) checkAdmission(packet *Packet, status *member.Status) {
	from := packet.From.Seat
	overdue := c.absences.overdue[from]
	if overdue != nil && overdue.serial != c.getOrderSerial(from) {
		c.absences.overdue[from] = nil
	} else if overdue != nil && c.absences.wrongClocks == 0 && status.CertifiedIndex >= overdue.index && status.Seats[from].State != member.StateFrozen {
		c.reportViolation("P4: seat %d admits seat %d, which was silent until entry %d was older than the maximum absence", packet.To.Seat, from, overdue.index)
	}
}

// checkExpiry requires that an expired seat lacks an entry that is older than the maximum absence.
func (c *checker) checkExpiry(packet *Packet, heldIndex, receiverIndex uint64) {
	from, missed := packet.From.Seat, c.listTimedEntries(heldIndex+1, receiverIndex)
	// A receiver cannot verify a later index than its own, and knows when its last entry was proposed, but not when it was certified.
	if heldIndex > receiverIndex || receiverIndex > c.state.Index || len(missed) == 1 || c.mayLackData(from) || c.absences.wrongClocks.GetSize() > 1 {
		return
	}
	var absence time.Duration
	if len(missed) > 0 {
		absence = c.group.now - c.history[missed[0]].certifiedAt
	}
	if absence < c.group.Topology.Settings.GetMaxAbsence()-absenceTolerance-c.group.MaxDelay {
		c.reportViolation("P4: seat %d shows seat %d as expired after an absence of %s since entry %d", packet.To.Seat, from, absence, heldIndex)
	}
}
