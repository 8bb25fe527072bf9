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

// buildCancellationProof returns nil without ObserveEntries, and after an import, which can cancel a deletion without a request.
func (s *State) buildCancellationProof() *cancellationProof {
	if s.observed == nil || s.ImportReport != nil || s.topology == nil {
		return nil
	}
	proof := &cancellationProof{HasAllEntries: s.observed.baseIndex == 0}
	// Format 1 has no RequestHistories.
	if s.topology.Groups[s.Scope.Group].Generation == 0 {
		return proof
	}
	var forgottenThroughMS int64
	for _, history := range s.RequestHistories {
		forgottenThroughMS = max(forgottenThroughMS, history.ForgottenThroughMS)
	}
	// No later group time is below KeySetAtMS, so no request that was applied later expires before it.
	for i := range seat.Full.All() {
		if setAtMS := s.Seats[i].KeySetAtMS; setAtMS > forgottenThroughMS {
			proof.MemberKeys = append(proof.MemberKeys, certifiedMemberKey{Seat: i, Key: s.Roster.Keys[i], SetAtMS: setAtMS})
		}
	}
	return proof
}

// findPossibleCancellations returns, indexed like RecentDeletions, the keys of the observed cancellations and of the earlier changes that Outcomes holds.
func (s *State) findPossibleCancellations() map[uint64]bool {
	isCancelled := map[uint64]bool{}
	if s.observed == nil {
		return isCancelled
	}
	for id := range s.observed.cancelledIDs {
		if key, err := s.GetShardKeys(id.Shard).FindKey(id); err == nil {
			isCancelled[getDeletionKey(id.Shard, key.Index)] = true
		}
	}
	for _, outcome := range s.Outcomes {
		if outcome.isKeyChange() && outcome.Index <= s.observed.baseIndex {
			for _, id := range listRecordIDs(outcome.Slots) {
				isCancelled[getDeletionKey(uint32(id[0]), id[1])] = true
			}
		}
	}
	return isCancelled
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
