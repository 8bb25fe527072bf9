package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/absence"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Presence is the part of a heartbeat from which package absence takes its evidence.
type Presence struct {
	_ struct{} `cbor:",toarray"`
	// Uptime is the sender's. Echo is the receiver's, by its last heartbeat and the time since, and so bounds this one's delay.
	Uptime, Echo time.Duration
	// EchoBootID names the process of Echo, or is 0.
	EchoBootID uint64
	Statement  absence.Statement
	// Receipts holds the sender's by signer, and Receipt is the receiver's.
	Receipts [seat.Count]*absence.Receipt
	Receipt  *absence.Receipt
}

// issuedReceipt is the last receipt for a peer, and the version of the roster under which it was signed.
type issuedReceipt struct {
	*absence.Receipt
	rosterVersion uint64
}

// resetAbsences follows a rejoin. The stored evidence belongs to the replaced log, so the state and the peers must supply it.
func (m *Member) resetAbsences() {
	m.store.PutRow(grouplog.TableLocal, rowEvidence, codec.Marshal(absence.Record{}))
}

func (m *Member) loadAbsences() *absence.Tracker {
	var stored absence.Record
	if !m.store.LoadRow(grouplog.TableLocal, rowEvidence, &stored) {
		var earlier *migration.AbsenceRecord
		m.store.LoadRow(grouplog.TableLocal, rowAbsence, &earlier)
		stored = migration.ConvertAbsences(earlier, m.state, m.config.Seat, m.topology.Settings)
	}
	tracker := absence.NewTracker(m.config.Seat, m.config.Clock, m.topology.Settings, stored, m.state.TickIndex, m.state.TimeMS)
	m.authority.admittedSerials = m.state.Roster.Serials
	m.addTick(tracker)
	for i := range seat.Full.All() {
		// The time of a seat that has never reported is only that of the first tick. It counts where a recovery leaves no other evidence.
		if logged := &m.state.Seats[i]; logged.BehindIndex != 0 && (logged.SettledIndex != 0 || m.findOwnRecovery() != nil && !tracker.HasEvidence(i)) {
			tracker.AddLoggedReport(i, logged.ReportedAtMS, logged.BehindIndex, time.Duration(logged.ReportLimitMS)*time.Millisecond)
		}
	}
	m.addRecoveredMachines(tracker)
	m.store.PutRow(grouplog.TableLocal, rowAbsence, nil)
	m.store.PutRow(grouplog.TableLocal, rowEvidence, tracker.TakeRecord())
	return tracker
}

// addTick must follow each applied tick, because the last one of a page does not show who reported in the others.
func (m *Member) addTick(tracker *absence.Tracker) {
	m.addReplacements(tracker)
	oldestIndex, reporters := m.state.TickIndex, seat.Set(0)
	for i := range seat.Full.All() {
		if behindIndex := m.state.Seats[i].BehindIndex; behindIndex != 0 {
			oldestIndex = min(oldestIndex, behindIndex)
		} else {
			reporters = reporters.With(i)
		}
	}
	tracker.AddTick(m.state.TickIndex, m.state.TimeMS, reporters, m.state.GetMaxAbsence(), oldestIndex)
}

// addReplacements admits each seat that the log has given to another machine since the last call. Before that, an order can be withdrawn.
func (m *Member) addReplacements(tracker *absence.Tracker) {
	for i := range seat.Full.Filter(func(i seat.Index) bool { return m.state.Roster.Serials[i] != m.authority.admittedSerials[i] }).All() {
		tracker.AddPresence(i)
	}
	m.authority.admittedSerials = m.state.Roster.Serials
}

// addRecoveredMachines admits each seat that a key recovery gives to another machine, because the log may need those to take that order.
// It cannot be withdrawn. Only the start that the recovery order names does this, so a restart renews no admission.
func (m *Member) addRecoveredMachines(tracker *absence.Tracker) {
	if m.findOwnRecovery() == nil {
		return
	}
	recovered := m.state.Roster.RecoverKeys(m.topology.getKeyRecoveries())
	for i := range seat.Full.Filter(func(i seat.Index) bool { return recovered.Serials[i] != m.state.Roster.Serials[i] }).All() {
		tracker.AddPresence(i)
	}
}

// advanceAbsences passes the orders and the settings to the tracker, and stores its record.
func (m *Member) advanceAbsences() {
	tracker := m.authority.absences
	tracker.Advance(m.topology.Settings)
	m.addReplacements(tracker)
	starting := m.listStartingSeats()
	for i := range seat.Full.All() {
		tracker.AddLoggedOrder(i, m.state.Seats[i].ReadmitSerial)
		tracker.AddOrder(i, m.topology.getOrders(i).ReadmitSerial)
		if m.peers.isReachable(i) && m.peers.rows[i].State == StateCurrent {
			m.authority.returnedSerials[i] = m.topology.getOrders(i).ReadmitSerial
		}
		if m.state.Seats[i].IsVacant || starting.Has(i) {
			tracker.AddPresence(i)
		}
	}
	if record := tracker.TakeRecord(); record != nil {
		m.store.PutRow(grouplog.TableLocal, rowEvidence, record)
	}
}

// listStartingSeats returns the seats that need no evidence, because a new group's members start at different times. Until its first certified entry, a member
// renews itself and the seats that it has never heard, unless it has been away itself. A seat that has stopped is renewed only if no member has an entry.
func (m *Member) listStartingSeats() seat.Set {
	if m.state.TickIndex != 0 {
		return 0
	}
	own, tracker, reachable := m.config.Seat, m.authority.absences, m.peers.getReachable()
	unknown := seat.Full.Filter(func(i seat.Index) bool { return !tracker.HasEvidence(i) })
	m.unheardSeats = (m.unheardSeats | unknown) &^ reachable
	switch {
	case m.state.Index != 0:
		return unknown
	case reachable.Filter(func(i seat.Index) bool { return m.peers.rows[i].Certified.Index == 0 }).With(own) == seat.Full:
		return seat.Full
	case tracker.IsAdmitted(own):
		return unknown | m.unheardSeats.With(own)
	}
	return unknown
}

// buildPresence returns the part of a heartbeat that is the same for every peer.
func (m *Member) buildPresence() Presence {
	presence := Presence{Uptime: m.getUptime()}
	if m.replica != nil {
		presence.Statement, presence.Receipts = m.authority.absences.BuildStatement(), m.authority.absences.GetReceipts()
	}
	return presence
}

// addressPresence adds the part for one peer. That gets a receipt while the log does not show its presence.
func (m *Member) addressPresence(presence *Presence, to seat.Index) {
	if !m.peers.isReachable(to) {
		return
	}
	p, now := &m.peers.rows[to], m.getUptime()
	presence.EchoBootID, presence.Echo = p.BootID, p.Presence.Uptime+now-p.receivedAt
	if m.replica == nil || !m.authority.isPeerAuthorized(to) ||
		m.state.Seats[to].BehindIndex == 0 && m.groupClock.GetTimeSinceTick(now) <= 2*m.topology.Settings.GetTickPeriod() && m.hasAppliedTick {
		return
	}
	issued := &m.issuedReceipts[to]
	if issued.rosterVersion != m.state.Roster.Version {
		*issued = issuedReceipt{rosterVersion: m.state.Roster.Version}
	}
	if receipt := m.authority.absences.BuildReceipt(to, issued.Receipt); receipt != nil {
		receipt.Signature = m.signAsMember(receipt.ComputeDigest(m.scope, m.config.Seat, to))
		issued.Receipt = receipt
	}
	presence.Receipt = issued.Receipt
}

// receivePresence takes the evidence from the last heartbeat of a peer.
func (m *Member) receivePresence(from seat.Index) {
	if m.replica == nil {
		return
	}
	p, tracker := &m.peers.rows[from], m.authority.absences
	presence, statement, now := &p.Presence, &p.Presence.Statement, m.getUptime()
	isDated := presence.EchoBootID == m.bootID && presence.Echo >= m.openedAt
	delay := now - min(presence.Echo, now)
	if isDated {
		m.peers.recordRoundTrip(from, delay)
	}
	tracker.AddClock(from, p.ClockMS, statement, delay, isDated)
	if !m.isWitness(from) || !m.authority.getRoster().Keys[from].IsProvenBy(p.provenKeys) {
		// A member that lags cannot check its peers' keys, and its own admission gives it nothing from them.
		if isDated {
			tracker.AddStatement(from, statement, seat.NewSet(m.config.Seat), delay, statement.TickIndex)
		}
		return
	}
	m.receiveReceipts(from)
	if presence.Receipt != nil {
		tracker.StoreReceipt(from, presence.Receipt)
	}
	if isDated {
		tracker.AddContact(from, delay, max(statement.TickIndex, m.getReportedIndex(from)))
		tracker.AddStatement(from, statement, seat.Full, delay, m.boundTickIndex(from, statement.TickIndex))
	}
}

func (m *Member) receiveReceipts(subject seat.Index) {
	p, tracker := &m.peers.rows[subject], m.authority.absences
	if !tracker.NeedsReceipt(subject) || p.Presence.Receipts == [seat.Count]*absence.Receipt{} || !m.isDue(&p.receiptCheckAt, heartbeatInterval/2) {
		return
	}
	for signer := range seat.Full.Without(subject).Filter(m.isWitness).All() {
		receipt := p.Presence.Receipts[signer]
		if receipt != nil && m.authority.getRoster().Keys[signer].Verify(receipt.ComputeDigest(m.scope, signer, subject), receipt.Signature) {
			tracker.AddReceipt(subject, receipt, m.boundTickIndex(signer, receipt.TickIndex))
		}
	}
}

// isWitness reports whether the holder of a seat's member key may give evidence of other seats.
// It need not be admitted: members that have run without a quorum have only each other.
func (m *Member) isWitness(index seat.Index) bool {
	return !m.topology.getOrders(index).Lost && !m.authority.isBeingReplaced(index) && !m.state.Seats[index].IsFenced
}

// getReportedIndex returns the index through which the log shows that a seat holds its ticks.
func (m *Member) getReportedIndex(index seat.Index) uint64 {
	if behindIndex := m.state.Seats[index].BehindIndex; behindIndex != 0 {
		return behindIndex - 1
	}
	return m.state.TickIndex
}

// boundTickIndex returns the tick that a witness is believed to hold. Copies of two expired members could otherwise admit each other.
func (m *Member) boundTickIndex(witness seat.Index, claimedIndex uint64) uint64 {
	if m.authority.absences.IsAdmitted(witness) {
		return claimedIndex
	}
	return min(claimedIndex, m.getReportedIndex(witness))
}

// isExpiredBy reports whether a peer's refusal of this member counts. It does not if the peer itself lags or was cut off, and this member has evidence.
func (a *authority) isExpiredBy(index seat.Index) bool {
	p, certifiedIndex := &a.peers.rows[index], a.log.GetCertifiedIndex()
	return p.ReceiverState == StateExpired &&
		(a.state == nil || !a.absences.IsAdmitted(a.self) || p.Certified.Index > certifiedIndex || p.Certified.Index == certifiedIndex && a.absences.IsAdmitted(index))
}

// mayReceiveLog reports whether entries may be sent to a peer. An unreachable one gets none, because it may have expired when it reads them.
// A machine that is declared lost may be a thief's, which could decrypt each refresh in them.
func (a *authority) mayReceiveLog(index seat.Index) bool {
	return a.peers.isReachable(index) && !a.topology.getOrders(index).Lost && a.getExclusion(index) == ""
}
