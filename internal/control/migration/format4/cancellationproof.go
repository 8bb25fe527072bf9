package format4

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// cancellationProof says from which point exportedKeys.Cancellations is complete. That point must not be past the fork:
// a restore can return a group to an entry that the lost log has compacted, and the index in an order or a hold can be that of a later fork.
type cancellationProof struct {
	_ struct{} `cbor:",toarray"`
	// HasAllEntries is true if the log has compacted nothing.
	HasAllEntries bool
	// MemberKeys holds the member keys since whose certification the log has forgotten no request.
	MemberKeys []certifiedMemberKey
}

// certifiedMemberKey identifies the tick with the time SetAtMS, which preceded the certification of Key.
type certifiedMemberKey struct {
	_       struct{} `cbor:",toarray"`
	Seat    seat.Index
	Key     roster.Key
	SetAtMS int64
}

// isCoveredBy reports whether the export with proof lists each cancellation after its fork from this log. proof may be nil.
func (s *State) isCoveredBy(proof *cancellationProof) bool {
	return proof != nil && (proof.HasAllEntries || slices.ContainsFunc(proof.MemberKeys, s.hasCertifiedMemberKey))
}

// hasCertifiedMemberKey compares the time too, because both branches can apply one replace order after their fork.
func (s *State) hasCertifiedMemberKey(other certifiedMemberKey) bool {
	if !other.Seat.IsValid() {
		return false
	}
	member := &s.Seats[other.Seat]
	if s.Roster.Keys[other.Seat] == other.Key {
		return member.KeySetAtMS == other.SetAtMS
	}
	index := slices.IndexFunc(member.RetiredKeys, func(retired RetiredKey) bool { return retired.Key == other.Key })
	return index > 0 && member.RetiredKeys[index-1].RetiredAtMS == other.SetAtMS
}
