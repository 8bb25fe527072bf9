package groupstate

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// These are the rules for the entry that moves a log from format 5 to format 6.
//
// It needs the signatures of 4 members, which no release of format 5 makes, so a leader cannot log it before the upgrade.
// It raises the roster's version, which such a release does not. That release can therefore neither sign
// nor verify a certificate from this entry on, and applies no entry by the wrong rules.

// barrierEntry is malformed as an Entry.
type barrierEntry struct {
	Format     int               `cbor:"1,keyasint"`
	Signatures roster.Signatures `cbor:"600,keyasint"`
}

// ComputeBarrierDigest returns the value with whose signature a member of the roster states that it knows the rules of FormatVersion.
func ComputeBarrierDigest(scope roster.Scope, members *roster.Roster) [32]byte {
	return codec.ComputeDigest("format-barrier", scope, FormatVersion, members.ComputeDigest())
}

// EncodeBarrier returns the data of the barrier entry.
func EncodeBarrier(signatures roster.Signatures) []byte {
	return codec.Marshal(barrierEntry{Format: FormatVersion, Signatures: signatures})
}

// advanceRosterAtBarrier returns the roster after an entry that DecodeEntry refuses.
func (s *State) advanceRosterAtBarrier(before roster.Roster, data []byte) (after roster.Roster, isBarrier bool) {
	var entry barrierEntry
	if before.HasLatestRules || codec.Unmarshal(data, &entry) != nil || entry.Format != FormatVersion ||
		before.VerifyQuorum(ComputeBarrierDigest(s.Scope, &before), &entry.Signatures) != nil {
		return before, false
	}
	after = before
	after.Version, after.HasLatestRules = before.Version+1, true
	return after, true
}

// crossBarrier converts the state. after is the result of advanceRosterAtBarrier.
func (s *State) crossBarrier(after roster.Roster) {
	s.Format = FormatVersion
	s.copyCreationHistories()
	s.segmentOutcomes()
	s.moveDelaysToShards()
	s.applyRoster(after, false)
}
