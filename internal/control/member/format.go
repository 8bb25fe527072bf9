package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// signBarrier returns this member's part of the barrier of format 6, or nil after that entry or without the roster's key.
func (m *Member) signBarrier() []byte {
	if m.state.HasLatestRules() {
		return nil
	}
	return m.signAsMember(groupstate.ComputeBarrierDigest(m.scope, &m.state.Roster))
}

// proposeBarrier reports whether the log lacks the barrier of format 6, and proposes it once 4 members have signed it.
// No other entry needs to precede it, because each certificate needs 4 keys of the same roster.
func (m *Member) proposeBarrier() bool {
	if m.state.HasLatestRules() {
		return false
	}
	var signatures roster.Signatures
	digest := groupstate.ComputeBarrierDigest(m.scope, &m.state.Roster)
	for i := range m.peers.seats.All() {
		if signature := m.peers.rows[i].BarrierSignature; m.state.Roster.Keys[i].Verify(digest, signature) {
			signatures[i] = signature
		}
	}
	if signatures[m.config.Seat] = m.signBarrier(); signatures.GetSigners().GetSize() >= seat.Threshold {
		m.log.ProposeEntry(groupstate.EncodeBarrier(signatures))
	}
	return true
}

// These methods tell the log on which side of the barrier of format 5 an entry is. See package migration.

func (h host) HasCurrentFormat(data []byte) bool { return migration.HasCurrentFormat(data) }

func (h host) IsPastBarrier(index uint64) bool {
	return h.m.state.HasCurrentFormat() || h.hasUnappliedEntry(index, migration.HasCurrentFormat)
}

func (h host) EndsInEarlierFormat(index uint64) bool {
	// Each election adds an empty entry.
	return !h.IsPastBarrier(index) && h.hasUnappliedEntry(index, func(data []byte) bool { return len(data) > 0 })
}

// hasUnappliedEntry reports whether a stored entry after the state and through index matches.
func (h host) hasUnappliedEntry(index uint64, matches func(data []byte) bool) bool {
	for ; index > h.m.state.Index; index-- {
		if matches(h.m.store.GetEntry(index).Data) {
			return true
		}
	}
	return false
}

func (h host) AdvanceRoster(before roster.Roster, data []byte, logHash [32]byte, isPastBarrier bool) roster.Roster {
	return h.m.applier.AdvanceRoster(before, data, logHash, isPastBarrier)
}
