package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// computeLogProof shows that holder knows the running hash of anchor, and does not disclose that hash.
// Only a seat that passes mayReceiveLog learns a later hash, so an expired seat cannot prove a later index.
func computeLogProof(holder seat.Index, anchor grouplog.Anchor) [32]byte {
	return codec.ComputeDigest("log-proof", holder, anchor)
}

// verifyHeldIndex sets a peer's heldIndex from its last heartbeat, once this member has the entry that it names.
// Only the absence of a seat that the log counts as behind depends on it.
func (m *Member) verifyHeldIndex(index seat.Index) {
	p := &m.peers[index]
	if m.replica == nil || m.state.Seats[index].BehindIndex == 0 || p.Certified.Index == p.heldIndex ||
		p.Certified.Index > m.store.GetCertifiedIndex() || !m.state.Roster.Keys[index].IsProvenBy(p.provenKeys) {
		return
	}
	p.heldIndex = 0
	if p.Certified.Index >= m.store.GetBaseIndex() && p.LogProof == computeLogProof(index, m.store.GetAnchor(p.Certified.Index)) {
		p.heldIndex = p.Certified.Index
	}
}

// getAbsence returns the age of the oldest entry that a seat has missed. No
// single wall clock can raise it: it takes the group's time plus this member's
// uptime, or the lower of this member's clock and peerClockMS.
func (m *Member) getAbsence(index seat.Index, heldIndex uint64, peerClockMS int64) time.Duration {
	startMS, isAbsent := m.state.GetAbsenceStart(index, heldIndex)
	if !isAbsent || index == m.config.Seat {
		return 0
	}
	nowMS := max(m.estimateGroupTimeMS(), min(m.getClockMS(), peerClockMS))
	return time.Duration(max(0, nowMS-startMS)) * time.Millisecond
}

// getPeerClockMS returns 0 for an unreachable peer.
func (m *Member) getPeerClockMS(index seat.Index) int64 {
	if !m.isReachable(index) {
		return 0
	}
	return m.peers[index].ClockMS
}

// isExpired reports whether a peer that holds the log through heldIndex is refused for its absence.
// It needs no quorum. It exempts the signers of the last certificate, so that 4 members remain.
// A member is never expired by its own log: a peer that accepts it has served that log.
func (m *Member) isExpired(index seat.Index, heldIndex uint64) bool {
	member := &m.state.Seats[index]
	switch {
	case index == m.config.Seat:
		return false
	case member.IsExpired && heldIndex < member.BehindIndex:
		return true
	case m.getAbsence(index, heldIndex, m.getPeerClockMS(index)) <= m.topology.Settings.GetMaxAbsence():
		return false
	}
	certificate := m.store.GetCertificate(m.store.GetCertifiedIndex())
	return certificate == nil || !certificate.Signatures.GetSigners().Has(index)
}

// mayReceiveLog reports whether entries and their hashes may be sent to a peer.
// A paused process would read them from its socket later, and so appear not to have been absent.
func (m *Member) mayReceiveLog(index seat.Index) bool {
	if !m.isReachable(index) || m.getExclusion(index) != "" {
		return false
	}
	// After its own downtime, this member can measure the absence only by its clock or by its peers' log.
	return m.catchUp.hasCaughtUp || m.getAbsence(index, m.peers[index].heldIndex, m.getClockMS()) <= m.topology.Settings.GetMaxAbsence()
}

// getReportedHeldIndex includes what other members have verified of an unreachable
// seat, so that the status does not flag it too early. No decision depends on it.
func (m *Member) getReportedHeldIndex(index seat.Index) uint64 {
	heldIndex := m.peers[index].heldIndex
	if !m.isReachable(index) {
		for i := range m.getIntactPeers().All() {
			heldIndex = max(heldIndex, m.peers[i].HeldIndexes[index])
		}
	}
	return heldIndex
}
