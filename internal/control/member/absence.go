package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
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
func (m *Member) buildLogProof() LogProof {
	index := m.state.GetLastTimedIndex()
	if m.state.Seats[m.config.Seat].BehindIndex == 0 || index <= m.store.GetBaseIndex() {
		return LogProof{}
	}
	return computeLogProof(m.config.Seat, index, m.store.GetEntry(index).Data)
}

// verifyHeldIndex sets a peer's heldIndex from its last heartbeat, once this member has the peer's certified log.
func (m *Member) verifyHeldIndex(index seat.Index) {
	p := &m.peers[index]
	if m.replica == nil || p.LogProof == p.verifiedProof ||
		max(p.Certified.Index, p.LogProof.Index) > m.store.GetCertifiedIndex() || !m.state.Roster.Keys[index].IsProvenBy(p.provenKeys) {
		return
	}
	if p.verifiedProof, p.heldIndex = p.LogProof, 0; p.LogProof.Index <= m.store.GetBaseIndex() {
		return
	}
	data := m.store.GetEntry(p.LogProof.Index).Data
	if entry, err := groupstate.DecodeEntry(data); err == nil && entry.IsTimed() && p.LogProof == computeLogProof(index, p.LogProof.Index, data) {
		p.heldIndex = p.LogProof.Index
	}
}

// getAbsence returns the age of the oldest entry that a seat has missed. The present time is the
// later of the estimated group time and the lower of this member's clock and peerClockMS,
// so one wrong wall clock cannot increase the result.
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
// It is false for this member, which learns of its own expiry only from its peers' heartbeats.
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

// mayReceiveLog reports whether entries may be sent to a peer. An unreachable peer gets none:
// a paused process would read them from its socket later, and so appear not to have been absent.
func (m *Member) mayReceiveLog(index seat.Index) bool {
	if !m.isReachable(index) || m.getExclusion(index) != "" {
		return false
	}
	// Until this member has caught up, its group time may be stale, so its wall clock decides.
	return m.fetcher.HasCaughtUp() || m.getAbsence(index, m.peers[index].heldIndex, m.getClockMS()) <= m.topology.Settings.GetMaxAbsence()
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
