package groupstate

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// This file lists each difference between the rules of log formats 5 and 6. A stored entry must replay as the members
// that first applied it did, so a changed rule reads one of these predicates, and keeps the earlier behaviour where that is false.
// advanceRoster runs ahead of the state, and reads Roster.HasLatestRules instead.

// HasLatestRules reports whether the log has passed the barrier of format 6.
func (s *State) HasLatestRules() bool { return s.Format == FormatVersion }

// checksHistory: the log takes no body and no candidate that fails topology.Signed.CheckHistoryOf.
func (s *State) checksHistory() bool { return s.HasLatestRules() }

// assumesStartsInEachTerm: the root assumes that every group has started after each change of the term, instead of each change of the root's group.
func (s *State) assumesStartsInEachTerm() bool { return s.HasLatestRules() }

// recordsReplacedKeys: a replacement adds to Seat.ReplacedKeys.
func (s *State) recordsReplacedKeys() bool { return s.HasLatestRules() }

// tracksDeletionsPerShard: a deletion or an unused import slot delays the erasures of its own shard only, and none of its own tick.
func (s *State) tracksDeletionsPerShard() bool { return s.HasLatestRules() }

// suspendsOnConflict: a reported conflict suspends the pending deletions and owner recoveries, instead of cancelling them.
func (s *State) suspendsOnConflict() bool { return s.HasLatestRules() }

// restoresRevocations: a KeyRestore ends the sessions of each key whose sessions the lost branch has ended.
func (s *State) restoresRevocations() bool { return s.HasLatestRules() }

// skipsUncoveredDenials: the log rejects no change for owners' signatures that the credential has not signed.
func (s *State) skipsUncoveredDenials() bool { return s.HasLatestRules() }

// tracksExpiryRanges: a credential's forgotten requests are several ranges of expiries, instead of all through one.
func (s *State) tracksExpiryRanges() bool { return s.HasLatestRules() }

// storesImportOrigins: an entry's auth.Import.Origin counts, instead of being ignored.
func (s *State) storesImportOrigins() bool { return s.HasLatestRules() }

// splitsSnapshotCore: the outcomes and the delays of deletions are in chunks of their own, instead of the core.
func (s *State) splitsSnapshotCore() bool { return s.HasLatestRules() }

// checkDocumentSize keeps the limit of format 5, which had no room for a certificate or an order beside a full topology.
func checkDocumentSize(signed *topology.Signed, members *roster.Roster) error {
	if members.HasLatestRules {
		return nil
	}
	return topology.CheckSize(signed.Document, topology.MaxSize)
}

// checkCandidateSize makes sure that a candidate can be certified. The log accepts no second one for its version.
func (s *State) checkCandidateSize(candidate, logged *topology.Signed) error {
	if s.HasLatestRules() {
		return candidate.CheckVersionSize(logged)
	}
	return checkDocumentSize(candidate, &s.Roster)
}

// unitesSkippedRecoveries: a recovery order that the log gets together with its successor counts as known, instead of as the loss of a log.
func (s *State) unitesSkippedRecoveries() bool { return s.HasLatestRules() }

// separatesCreationHistories: what the log has forgotten of a credential's other changes refuses none of its creations.
func (s *State) separatesCreationHistories() bool { return s.HasLatestRules() }

// datesAbsencesFromFirstTick: a seat that misses the first tick has that tick's time as its Seat.ReportedAtMS, instead of none.
func (s *State) datesAbsencesFromFirstTick() bool { return s.HasLatestRules() }

// getOwnershipRules: a passkey's assertion is invalid if it has the backup state without backup eligibility.
func (s *State) getOwnershipRules() ownership.Rules {
	return ownership.Rules{IgnoresBackupFlags: !s.HasLatestRules()}
}

// datesSessions: ticks add to SessionBeacons.
func (s *State) datesSessions() bool { return s.HasLatestRules() }

// boundsTickWork: a tick defers the delays and erasures beyond MaxTickKeyCount.
func (s *State) boundsTickWork() bool { return s.HasLatestRules() }

// flagsUnorderedReturns: an expiry that no order ends sets Seat.UnorderedReturnMS.
func (s *State) flagsUnorderedReturns() bool { return s.HasLatestRules() }
