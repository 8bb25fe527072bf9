package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/absence"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// LogProof shows that a seat holds the tick or record at Index, and does not disclose it. Only a seat that passes
// mayReceiveLog can compute Digest, because the entry contains signatures. The running hash is no proof: roster links publish it.
type LogProof struct {
	_      struct{} `cbor:",toarray"`
	Index  uint64
	Digest [32]byte
}

func computeLogProof(holder seat.Index, index uint64, data []byte) LogProof {
	return LogProof{Index: index, Digest: codec.ComputeDigest("log-proof", holder, index, data)}
}

// buildLogProof returns zero unless the log counts this member as behind, because peers otherwise measure no absence.
func (a *authority) buildLogProof() LogProof {
	index := a.state.GetLastTimedIndex()
	if a.state.Seats[a.self].BehindIndex == 0 || index <= a.log.GetBaseIndex() {
		return LogProof{}
	}
	return computeLogProof(a.self, index, a.log.GetEntry(index).Data)
}

// verifyHeldIndex sets a peer's held index from its last heartbeat, once this member has the peer's certified log.
func (a *authority) verifyHeldIndex(index seat.Index) {
	p := &a.peers.rows[index]
	if a.state == nil || p.LogProof == a.verifiedProofs[index] ||
		max(p.Certified.Index, p.LogProof.Index) > a.log.GetCertifiedIndex() || !a.getRoster().Keys[index].IsProvenBy(p.provenKeys) {
		return
	}
	if a.verifiedProofs[index], a.heldIndexes[index] = p.LogProof, 0; p.LogProof.Index <= a.log.GetBaseIndex() {
		return
	}
	data := a.log.GetEntry(p.LogProof.Index).Data
	if entry, err := migration.DecodeEntry(data); err == nil && entry.IsTimed() && p.LogProof == computeLogProof(index, p.LogProof.Index, data) {
		a.heldIndexes[index] = p.LogProof.Index
	}
}

// getAbsence returns the absence by which this member refuses and flags a peer. No single wrong clock increases it.
func (a *authority) getAbsence(index seat.Index, heldIndex uint64) time.Duration {
	return a.measureAbsence(index, heldIndex, false)
}

// measureAbsence returns the time for which a peer that holds the log through heldIndex has lacked an entry,
// or has been silent. This member's own times bound the log's, which omits outages, and which corrupt members can speed up.
// With isWorstCase, an unconfirmed wall clock measures this member's downtime, and the age of a tick that it has applied late.
func (a *authority) measureAbsence(index seat.Index, heldIndex uint64, isWorstCase bool) time.Duration {
	silence := a.absences.GetAbsence(index, heldIndex)
	startMS, isAbsent := a.state.GetAbsenceStart(index, heldIndex)
	if !isAbsent || a.isBeingReadmitted(index) {
		return silence
	}
	behindIndex, timeMS := a.state.Seats[index].BehindIndex, a.groupClock.EstimateTimeMS(a.clock.GetUptime())
	minAge, maxAge := a.absences.GetLagBounds(index, behindIndex)
	if isWorstCase && !a.absences.CanDateTick() {
		timeMS = max(timeMS, a.clock.GetWallTime().UnixMilli())
	}
	if heldIndex >= behindIndex || !isWorstCase && !a.isWallClockTrusted() {
		minAge = 0
	}
	return max(silence, minAge, min(maxAge, time.Duration(timeMS-startMS)*time.Millisecond))
}

// getMaxAbsence returns a seat's limit. A raised limit does not apply to a seat that had exceeded the previous one.
func (a *authority) getMaxAbsence(index seat.Index) time.Duration {
	limit := a.absences.GetLimit(index, a.topology.Settings.GetMaxAbsence())
	if member := &a.state.Seats[index]; member.IsExpired && member.ExpiryLimitMS != 0 && !a.isBeingReadmitted(index) {
		return min(limit, time.Duration(member.ExpiryLimitMS)*time.Millisecond)
	}
	return limit
}

// mayBeOverdue reports whether any measurement exceeds a peer's limit, even one that depends on this member's wall clock alone.
func (a *authority) mayBeOverdue(index seat.Index) bool {
	heldIndex := a.heldIndexes[index]
	return !a.isBeingReplaced(index) && (a.isExpired(index, heldIndex) || a.measureAbsence(index, heldIndex, true) > a.getMaxAbsence(index))
}

// getClockLeadMS returns the time by which this member's wall clock is ahead of a peer's, or 0 if they agree.
func (a *authority) getClockLeadMS(index seat.Index) int64 {
	leadMS := a.clock.GetWallTime().UnixMilli() - a.peers.rows[index].ClockMS
	if max(leadMS, -leadMS) <= (reachableTimeout + a.topology.Settings.GetTickPeriod()).Milliseconds() {
		return 0
	}
	return leadMS
}

// isWallClockTrusted reports whether 3 peers confirm that the wall clock is not ahead, or all reachable peers, at least one, agree with it.
func (a *authority) isWallClockTrusted() bool {
	reachable := a.peers.getReachable()
	return a.isWallClockConfirmed(1) || reachable != 0 && reachable.Filter(func(i seat.Index) bool { return a.getClockLeadMS(i) != 0 }) == 0
}

// isWallClockConfirmed reports whether 3 peers' clocks are not behind this member's, or with
// a direction of -1, not ahead of it. At most 3 clocks are wrong.
func (a *authority) isWallClockConfirmed(direction int64) bool {
	isConfirming := func(i seat.Index) bool { return direction*a.getClockLeadMS(i) <= 0 }
	return a.peers.getReachable().Filter(isConfirming).GetSize() >= seat.Threshold-1
}

// isBeingReadmitted reports whether the topology has a readmit order that the log lacks.
func (a *authority) isBeingReadmitted(index seat.Index) bool {
	return a.topology.getOrders(index).ReadmitSerial > a.state.Seats[index].ReadmitSerial
}

// isExpired reports whether a seat that holds the log through heldIndex is refused for its absence. It needs no quorum.
func (a *authority) isExpired(index seat.Index, heldIndex uint64) bool {
	if isUnseen := a.absences.IsUnseen(index); isUnseen || index == a.self {
		return isUnseen
	}
	member, stopIndex := &a.state.Seats[index], a.absences.GetStopIndex()
	_, maxAge := a.absences.GetLagBounds(index, member.BehindIndex)
	isExpiredInLog := member.IsExpired && maxAge > a.getMaxAbsence(index)
	lacksOldEntry := isExpiredInLog && heldIndex < member.BehindIndex || member.BehindIndex != 0 && member.BehindIndex <= stopIndex && heldIndex < stopIndex
	return lacksOldEntry && !a.isBeingReadmitted(index) || a.getAbsence(index, heldIndex) > a.getMaxAbsence(index)
}

// getExpiredPeers returns the peers that this member refuses for their absence.
func (a *authority) getExpiredPeers() seat.Set {
	return a.peers.seats.Filter(func(i seat.Index) bool { return a.getExclusion(i) == StateExpired })
}

// isExpiredBy reports whether a peer's refusal of this member prevails. After a partition without a quorum
// each side refuses the other. The longer log decides then, or else the side that refuses fewer members.
func (a *authority) isExpiredBy(index seat.Index) bool {
	p, certifiedIndex := &a.peers.rows[index], a.log.GetCertifiedIndex()
	if p.ReceiverState != StateExpired || p.Certified.Index != certifiedIndex || a.state == nil {
		return p.ReceiverState == StateExpired && (a.state == nil || p.Certified.Index > certifiedIndex)
	}
	expired := a.getExpiredPeers()
	return !expired.Has(index) || p.Expired.GetSize() <= expired.GetSize()
}

// getAdmittedByLargestSide returns the seats that the peers which refuse the fewest have seen and admit, other than themselves.
func (t *peerTable) getAdmittedByLargestSide() (admitted seat.Set) {
	fewest := seat.Count
	for i := range t.getWithLog().All() {
		p := &t.rows[i]
		if !p.IsAway && p.Expired.GetSize() < fewest {
			admitted, fewest = 0, p.Expired.GetSize()
		}
		if p.Expired.GetSize() == fewest {
			admitted |= p.Seen.Without(i) &^ p.Expired
		}
	}
	return admitted
}

func (m *Member) loadAbsences() *absence.Tracker {
	var stored absence.Record
	m.store.LoadRow(grouplog.TableLocal, rowAbsence, &stored)
	return absence.NewTracker(m.config.Seat, stored, m.topology.Settings, m.getUptime(), m.getClockMS())
}

// resetAbsences follows a rejoin. The stored record belongs to the replaced log, and its downtime would date the new one's entries.
func (m *Member) resetAbsences() {
	m.store.PutRow(grouplog.TableLocal, rowAbsence, nil)
}

// isAway reports whether this member was stopped or paused for too long. It then handles only heartbeats and topologies.
func (m *Member) isAway() bool { return m.replica != nil && m.authority.absences.IsAway() }

// observeUptime precedes all input.
func (m *Member) observeUptime() {
	if m.replica != nil {
		m.authority.absences.AdvanceClock(m.getUptime(), m.topology.Settings.GetMaxAbsence())
	}
}

// observeAbsence records the last heartbeat of a peer.
func (m *Member) observeAbsence(from seat.Index) {
	if m.replica == nil {
		return
	}
	p, tracker := &m.peers.rows[from], m.authority.absences
	isAdmitted := m.authority.isPeerAuthorized(from) && !p.IsAway
	tracker.ObserveHeartbeat(from, p.Seen, isAdmitted)
	if isAdmitted {
		tracker.ObservePresence(from, m.store.GetCertifiedIndex())
	}
	// At most 3 clocks are wrong, so one of 4 members would have overruled a wrong one.
	// So would a peer that has run within the limit, has the same clock, and has heard this member.
	isConfirming := p.IsIntact && !p.IsAway && m.authority.isWallClockTrusted()
	if p.ReceiverState == StateExpired || isConfirming || 1+m.peers.getWithLog().GetSize() >= seat.Threshold {
		tracker.ConfirmDowntime()
	}
}

// advanceAbsences passes the orders and the limit to the tracker, and stores its record.
func (m *Member) advanceAbsences() {
	tracker, certifiedIndex := m.authority.absences, m.store.GetCertifiedIndex()
	tracker.ObserveLog(m.state.GetLastTimedIndex())
	for i := range seat.Full.All() {
		tracker.ObserveLag(i, m.state.Seats[i].BehindIndex, false)
		tracker.ObserveOrderSerial(i, m.topology.getOrders(i).ReadmitSerial+m.state.Roster.Serials[i], certifiedIndex)
		if m.state.Seats[i].IsVacant {
			tracker.ObservePresence(i, certifiedIndex)
		}
	}
	tracker.ObserveLimit(m.topology.Settings.GetMaxAbsence(), m.authority.mayBeOverdue)
	if doubted := tracker.GetDoubtedPeers(); doubted != 0 {
		for i := range (doubted & m.peers.getAdmittedByLargestSide()).All() {
			tracker.ObservePresence(i, certifiedIndex)
		}
	}
	if m.lastHeartbeat == 0 {
		return // A start that fails before its first heartbeat must not end the downtime.
	}
	if record := tracker.TakeRecord(m.topology.Settings.GetTickPeriod(), m.getClockMS(), !m.authority.isWallClockConfirmed(-1)); record != nil {
		m.store.PutRow(grouplog.TableLocal, rowAbsence, record)
	}
}

// observeTickReports follows each applied tick, because the last tick of a page does not show who reported in the others.
func (m *Member) observeTickReports() {
	tracker, tickAge := m.authority.absences, m.getMissedTickAge()
	if limit := m.state.GetMaxAbsence(); tickAge > 0 {
		// The member adopts a logged topology only after the whole page.
		if m.state.GetTopologyVersion() > m.topology.Version {
			tracker.ObserveLimit(limit, m.authority.mayBeOverdue)
		}
		tracker.ObservePastLimit(limit, tickAge)
	}
	tracker.ObserveTick(m.state.Seats[m.config.Seat].BehindIndex == 0)
	for i := range seat.Full.Filter(func(i seat.Index) bool { return m.state.Seats[i].BehindIndex == 0 }).All() {
		tracker.ObserveReport(i, m.store.GetCertifiedIndex(), tickAge)
	}
}

// getMissedTickAge returns the age of the last tick if it lacks this member's report, as in a catch-up. Only the wall clock can date such a tick.
func (m *Member) getMissedTickAge() time.Duration {
	if m.state.Seats[m.config.Seat].BehindIndex == 0 || !m.authority.isWallClockTrusted() {
		return 0
	}
	return time.Duration(m.getClockMS()-m.state.TimeMS) * time.Millisecond
}

// mayReceiveLog reports whether entries may be sent to a peer. An unreachable peer gets none:
// a paused process would read them from its socket later, and so appear not to have been absent.
func (a *authority) mayReceiveLog(index seat.Index) bool {
	// The entries would end the peer's absence at every other member, so a doubt withholds them.
	return a.peers.isReachable(index) && a.getExclusion(index) == "" && !a.absences.IsAway() && !a.mayBeOverdue(index)
}

// getReportedHeldIndex includes what other members have verified of an unreachable
// seat, so that the status does not flag it too early. No decision depends on it.
func (a *authority) getReportedHeldIndex(index seat.Index) uint64 {
	heldIndex := a.heldIndexes[index]
	if !a.peers.isReachable(index) {
		for i := range a.getIntactPeers().All() {
			heldIndex = max(heldIndex, a.peers.rows[i].HeldIndexes[index])
		}
	}
	return heldIndex
}

// listRelayedHeldIndexes passes the reported indexes on to members that reach neither a seat nor one of its peers.
// Peers return each index to its sender, so a false one beyond the certified log would hide an absence indefinitely.
func (a *authority) listRelayedHeldIndexes() (heldIndexes [seat.Count]uint64) {
	for i := range a.peers.seats.All() {
		heldIndexes[i] = min(a.getReportedHeldIndex(i), a.log.GetCertifiedIndex())
	}
	return heldIndexes
}
