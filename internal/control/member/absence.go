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
		max(p.Certified.Index, p.LogProof.Index) > a.log.GetCertifiedIndex() || !a.state.Roster.Keys[index].IsProvenBy(p.provenKeys) {
		return
	}
	if a.verifiedProofs[index], a.heldIndexes[index] = p.LogProof, 0; p.LogProof.Index <= a.log.GetBaseIndex() {
		return
	}
	data := a.log.GetEntry(p.LogProof.Index).Data
	if entry, err := groupstate.DecodeEntry(data); err == nil && entry.IsTimed() && p.LogProof == computeLogProof(index, p.LogProof.Index, data) {
		a.heldIndexes[index] = p.LogProof.Index
	}
}

// getAbsence returns the age of the oldest entry that a seat has missed. The present time is the
// later of the estimated group time and the lower of this member's clock and peerClockMS,
// so one wrong wall clock cannot increase the result.
func (a *authority) getAbsence(index seat.Index, heldIndex uint64, peerClockMS int64) time.Duration {
	startMS, isAbsent := a.state.GetAbsenceStart(index, heldIndex)
	if !isAbsent || index == a.self {
		return 0
	}
	nowMS := max(a.groupClock.EstimateTimeMS(a.clock.GetUptime()), min(a.clock.GetWallTime().UnixMilli(), peerClockMS))
	return time.Duration(max(0, nowMS-startMS)) * time.Millisecond
}

// isExpired reports whether a peer that holds the log through heldIndex is refused for its absence.
// It needs no quorum. It exempts the signers of the last certificate, so that 4 members remain.
// It is false for this member, which learns of its own expiry only from its peers' heartbeats.
func (a *authority) isExpired(index seat.Index, heldIndex uint64) bool {
	member := &a.state.Seats[index]
	switch {
	case index == a.self:
		return false
	case member.IsExpired && heldIndex < member.BehindIndex:
		return true
	case a.getAbsence(index, heldIndex, a.peers.getClockMS(index)) <= a.topology.Settings.GetMaxAbsence():
		return false
	}
	certificate := a.log.GetCertificate(a.log.GetCertifiedIndex())
	return certificate == nil || !certificate.Signatures.GetSigners().Has(index)
}

// mayReceiveLog reports whether entries may be sent to a peer. An unreachable peer gets none:
// a paused process would read them from its socket later, and so appear not to have been absent.
func (a *authority) mayReceiveLog(index seat.Index, hasCaughtUp bool) bool {
	if !a.peers.isReachable(index) || a.getExclusion(index) != "" {
		return false
	}
	// Until this member has caught up, its group time may be stale, so its wall clock decides.
	return hasCaughtUp || a.getAbsence(index, a.heldIndexes[index], a.clock.GetWallTime().UnixMilli()) <= a.topology.Settings.GetMaxAbsence()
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
