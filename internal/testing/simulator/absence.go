package simulator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/catchup"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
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
	sentAt  time.Duration
	// evidence is what had reached the sender when it built the heartbeat.
	evidence [seat.Count]presenceEvidence
}

// presenceEvidence is the newest heartbeat of a seat that a member has dated and admitted, or of which such a peer has told it.
type presenceEvidence struct {
	datedAt time.Duration
	// index is the certified index in that heartbeat.
	index uint64
}

// merge raises index only to holderIndex, because no evidence is younger than the first tick that its holder lacks.
func (e *presenceEvidence) merge(other presenceEvidence, holderIndex uint64) {
	e.datedAt, e.index = max(e.datedAt, other.datedAt), max(e.index, min(other.index, holderIndex))
}

func (h sentHeartbeat) hasPayload(payload []byte) bool {
	return h.Heartbeat != nil && len(payload) > 0 && &h.payload[0] == &payload[0]
}

// isAway reports whether the sender of a heartbeat has a log, and no evidence of its own presence.
func isAway(sender seat.Index, heartbeat *member.Heartbeat) bool {
	return heartbeat.IsIntact && !heartbeat.Presence.Statement.Admitted.Has(sender)
}

// absenceAudit measures each seat's absence in true time, for both directions of P4.
type absenceAudit struct {
	// decoded is the last heartbeat of any member. lastSent is indexed by sender and receiver.
	decoded  sentHeartbeat
	lastSent [seat.Count][seat.Count]sentHeartbeat
	// heardAt is when a member last received a message from the seat, and heardSerial the sum of the serials of its orders in the log then.
	heardAt     [seat.Count]time.Duration
	heardSerial [seat.Count]uint64
	// evidence is indexed by holder and subject. evidenceOwners holds the process that last used each row.
	evidence       [seat.Count][seat.Count]presenceEvidence
	evidenceOwners [seat.Count]*process
	// overdue is set when a seat returns too late.
	overdue [seat.Count]*overdueReturn
	// wrongClocks holds the seats that ever ran with a clock error. They may admit a seat, and must expire none.
	wrongClocks seat.Set
	activities  [seat.Count]activity
	// longestLags holds the longest true time for which the log has counted each seat as behind.
	longestLags [seat.Count]time.Duration
	// links is indexed by sender and receiver.
	links [seat.Count][seat.Count]linkAudit
}

// activity is what a seat's own heartbeats show.
type activity struct {
	sentAt time.Duration
	// heartbeat is the last one, and topology the operator's at that time, or an earlier one if the seat lacked it.
	heartbeat *member.Heartbeat
	topology  *topology.Signed
	// currentSince is the end of the seat's last stop, pause or lag, or the time of the last order.
	currentSince time.Duration
	// hasLongStop is true from a stop or a lag of about the limit until the seat is no longer away.
	hasLongStop bool
	// awaitsOrder is true after a stop that is clearly beyond the limit, while the orders for the seat have awaitedSerial.
	awaitsOrder   bool
	awaitedSerial uint64
}

type linkAudit struct {
	deliveredAt time.Duration
	// datedAt is when the last delivered heartbeat with an echo was sent. One without may be of any age, so it ends no silence.
	datedAt time.Duration
	// receiver is the process that admitted the sender at deliveredAt.
	receiver *process
	// hasLongSilence is true from a silence of about the limit until the receiver admits the sender.
	hasLongSilence bool
}

// overdueReturn obliges members to refuse the seat, until an order for it.
type overdueReturn struct {
	// index, unless it is 0, obliges every member that holds that entry.
	index  uint64
	serial uint64
	// observers were current throughout the silence. They are obliged while the log ends at lastIndex.
	observers seat.Set
	lastIndex uint64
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

// getEvidence returns what a member knows of all seats. One that has lost data starts with nothing.
func (c *checker) getEvidence(holder *Node) *[seat.Count]presenceEvidence {
	audit := &c.absences
	if audit.evidenceOwners[holder.Seat] != holder.process && c.mayLackData(holder.Seat) {
		audit.evidence[holder.Seat] = [seat.Count]presenceEvidence{}
	}
	audit.evidenceOwners[holder.Seat] = holder.process
	return &audit.evidence[holder.Seat]
}

// recordEvidence follows a dated heartbeat of an admitted peer. It ignores the heartbeat's own statement, so that an omission there is a violation.
func (c *checker) recordEvidence(packet *Packet, sent *sentHeartbeat) {
	evidence, receiverIndex := c.getEvidence(packet.To), packet.To.Member.GetCertifiedAnchor().Index
	for subject := range seat.Full.Without(packet.From.Seat).All() {
		evidence[subject].merge(sent.evidence[subject], receiverIndex)
	}
	evidence[packet.From.Seat].merge(presenceEvidence{datedAt: sent.sentAt, index: sent.Certified.Index}, receiverIndex)
}

func (c *checker) observeSend(from, to seat.Index, payload []byte) {
	if audit := &c.absences; audit.decoded.hasPayload(payload) {
		audit.lastSent[from][to] = audit.decoded
		c.checkOwnAbsence(from, audit.decoded.Heartbeat)
	}
}

// checkOwnAbsence requires that a member is away after a stop or pause beyond the limit, and not expired for any other.
func (c *checker) checkOwnAbsence(index seat.Index, heartbeat *member.Heartbeat) {
	audit, g := &c.absences, c.group
	own, settings := &audit.activities[index], g.Topology.Settings
	if own.heartbeat == heartbeat {
		return
	}
	stopTime, tolerance := g.now-own.sentAt, absenceTolerance+2*settings.GetTickPeriod()
	if stopTime > silenceTimeout/2 || !heartbeat.IsVoting || heartbeat.Certified.Index+catchup.UsualLag < c.state.Index || own.topology != g.Topology {
		own.currentSince = g.now
	}
	if own.heartbeat != nil && own.heartbeat.IsIntact && own.topology == g.Topology && stopTime > settings.GetMaxAbsence()+tolerance {
		g.CountMark("stop beyond the maximum absence")
		own.awaitsOrder, own.awaitedSerial = true, c.getOrderSerial(index)
	}
	// A page that waited during a pause can end a lag after the limit, which readmits nobody.
	hasLateCatchUp := own.heartbeat != nil && isAway(index, heartbeat) && !c.isLagWithinLimit(c.listTimedEntries(own.heartbeat.Certified.Index+1, heartbeat.Certified.Index))
	own.hasLongStop = own.hasLongStop && isAway(index, heartbeat) || stopTime > settings.GetMaxAbsence()-tolerance || hasLateCatchUp
	if own.sentAt, own.heartbeat = g.now, heartbeat; own.topology != g.Topology && g.Nodes[index].topology.IsEqual(g.Topology) {
		own.topology = g.Topology
	}
	switch {
	case c.mayLackData(index) || len(g.machines[index]) > 1:
		own.awaitsOrder, own.hasLongStop = false, true
	case isAway(index, heartbeat) && heartbeat.State == member.StateExpired && !own.hasLongStop && c.countRecentPeers(index) >= seat.Threshold-1 &&
		c.isLagWithinLimit(c.listTimedEntries(heartbeat.Certified.Index+1, c.state.Index)) &&
		!slices.ContainsFunc(audit.links[index][:], func(link linkAudit) bool { return link.hasLongSilence }):
		c.reportViolation("P4: seat %d shows itself as expired without a long stop", index)
	case own.awaitsOrder && own.awaitedSerial == c.getOrderSerial(index) && audit.wrongClocks == 0 && heartbeat.IsIntact && !isAway(index, heartbeat):
		c.reportViolation("P4: seat %d admits itself after a stop beyond the maximum absence", index)
	}
}

// countRecentPeers counts the peers with which a seat has exchanged heartbeats clearly within the maximum absence.
func (c *checker) countRecentPeers(index seat.Index) int {
	links, earliest := &c.absences.links, c.group.now-c.group.Topology.Settings.GetMaxAbsence()+2*absenceTolerance
	return seat.Full.Without(index).Filter(func(i seat.Index) bool {
		return min(links[index][i].deliveredAt, links[i][index].deliveredAt) > earliest
	}).GetSize()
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
	link, g := &audit.links[from][packet.To.Seat], c.group
	// A restored receiver has forgotten the heartbeats since its backup, as if it had been down.
	hasForgotten := c.mayLackData(packet.To.Seat) && link.receiver != packet.To.process
	link.hasLongSilence = link.hasLongSilence || g.now-link.datedAt > g.Topology.Settings.GetMaxAbsence()-2*absenceTolerance || hasForgotten
	// The key ring is as old as the last flush, and the limit may have passed since.
	isAuthorized := packet.To.Ring.IsPeerAuthorized(from, packet.ProvenKeys)
	if !isAway(from, sent.Heartbeat) && isAuthorized &&
		(!link.hasLongSilence || !slices.Contains([]member.State{member.StateExpired, member.StateUnreachable}, packet.To.GetStatus().Seats[from].State)) {
		link.deliveredAt, link.receiver, link.hasLongSilence = g.now, packet.To.process, false
		if sent.Presence.EchoBootID != 0 {
			link.datedAt = max(link.datedAt, sent.sentAt)
			c.recordEvidence(packet, &sent)
		}
	}
	if audit.overdue[from] == nil && link.deliveredAt == g.now {
		return
	}
	evidence := c.getEvidence(packet.To)[from]
	// A peer's evidence also ends the silence of this link.
	hasRecentEvidence := evidence.datedAt > max(0, g.now-g.Topology.Settings.GetMaxAbsence()+2*absenceTolerance)
	switch status := packet.To.GetStatus(); {
	case status.Seats[from].State == member.StateUnreachable && (status.Seats[from].Absence == 0 || sent.ReceiverState == member.StateExpired):
		// The receiver refuses the sender, but flags it only after its own catch-up, and not if it was cut off itself.
	case status.Seats[from].State != member.StateExpired || sent.State == member.StateExpired && isAuthorized:
		c.checkAdmission(packet, sent.Heartbeat, &status)
	case sent.State != member.StateExpired && (!link.hasLongSilence || hasRecentEvidence) && status.Roster.Keys[from].IsProvenBy(packet.ProvenKeys):
		c.checkExpiry(packet, min(sent.Certified.Index, evidence.index), status.CertifiedIndex)
	}
}

// recordContact notices the end of a silence beyond the maximum absence.
func (c *checker) recordContact(index seat.Index) {
	audit, g := &c.absences, c.group
	silentSince, maxAbsence := audit.heardAt[index], g.Topology.Settings.GetMaxAbsence()
	hasNewOrders := audit.heardSerial[index] != c.getOrderSerial(index)
	audit.heardAt[index], audit.heardSerial[index] = g.now, c.state.Seats[index].ReadmitSerial+c.state.Roster.Serials[index]
	if g.now-silentSince <= maxAbsence+silenceTimeout+absenceTolerance || hasNewOrders || c.state.Seats[index].IsVacant {
		return
	}
	g.CountMark("return after the maximum absence")
	overdue := &overdueReturn{serial: c.getOrderSerial(index), lastIndex: c.state.Index, observers: seat.Full.Filter(func(i seat.Index) bool {
		return audit.activities[i].currentSince < silentSince && g.now-audit.activities[i].sentAt < silenceTimeout/2
	})}
	audit.overdue[index] = overdue
	first := slices.IndexFunc(c.history, func(entry certifiedEntry) bool { return entry.certifiedAt > silentSince+silenceTimeout })
	if first < 0 {
		return
	}
	// The log counts the time between ticks, except for outages.
	missed, quorumTime := c.listTimedEntries(uint64(first), c.state.Index), time.Duration(0)
	for i := missedEntryCount; i < len(missed) && overdue.index == 0; i++ {
		if gap := c.history[missed[i]].certifiedAt - c.history[missed[i-1]].certifiedAt; gap <= 2*g.Topology.Settings.GetTickPeriod() {
			if quorumTime += gap; quorumTime > maxAbsence+absenceTolerance {
				overdue.index = missed[i]
			}
		}
	}
}

// checkAdmission requires that a member which does not show the sender as expired has no reason to.
func (c *checker) checkAdmission(packet *Packet, sent *member.Heartbeat, status *member.Status) {
	from := packet.From.Seat
	switch overdue := c.absences.overdue[from]; {
	case overdue == nil || status.Seats[from].State == member.StateFenced:
	case status.Seats[packet.To.Seat].State == member.StateRejoining:
		// A member without a log admits nobody, and only repeats each peer's own state.
	case overdue.serial != c.getOrderSerial(from):
		c.absences.overdue[from] = nil
	case overdue.observers.Has(packet.To.Seat) && c.state.Index == overdue.lastIndex &&
		c.absences.activities[packet.To.Seat].currentSince < c.group.now-c.group.Topology.Settings.GetMaxAbsence():
		c.reportViolation("P4: seat %d admits seat %d, whose silence beyond the maximum absence it has observed", packet.To.Seat, from)
	case overdue.index != 0 && c.absences.wrongClocks == 0 && status.CertifiedIndex >= overdue.index && sent.Certified.Index < overdue.index:
		c.reportViolation("P4: seat %d admits seat %d, which was silent for the maximum absence before entry %d", packet.To.Seat, from, overdue.index)
	}
}

// checkExpiry requires that an expired seat that the receiver has heard lacks an entry that is older than the maximum absence.
func (c *checker) checkExpiry(packet *Packet, heldIndex, receiverIndex uint64) {
	from, missed := packet.From.Seat, c.listTimedEntries(heldIndex+1, receiverIndex)
	// A receiver cannot verify a later index than its own, and knows when its last entry was proposed, but not when it was certified.
	if heldIndex > receiverIndex || receiverIndex > c.state.Index || len(missed) == 1 || c.mayLackData(from) {
		return
	}
	if c.isLagWithinLimit(missed) {
		c.reportViolation("P4: seat %d shows seat %d as expired, which lacks no old entry after %d", packet.To.Seat, from, heldIndex)
	}
}

// checkReadmissionAlerts requires a long absence for each member_readmitted, which IsConverged ignores.
func (c *checker) checkReadmissionAlerts() {
	for index, member := range c.state.Seats {
		lag := c.absences.longestLags[index]
		if member.UnorderedReturnMS != 0 && c.absences.wrongClocks == 0 && lag < c.group.Topology.Settings.GetMaxAbsence()-absenceTolerance {
			c.reportViolation("P4: the log reports a return of seat %d after the maximum absence, and it was behind for only %s", index, lag)
		}
	}
}

// isLagWithinLimit reports whether every missed entry is clearly younger than the maximum absence.
func (c *checker) isLagWithinLimit(missed []uint64) bool {
	var absence time.Duration
	if len(missed) > 0 {
		absence = c.group.now - c.history[missed[0]].certifiedAt
	}
	return absence < c.group.Topology.Settings.GetMaxAbsence()-absenceTolerance-c.group.MaxDelay
}
