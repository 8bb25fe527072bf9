package groupstate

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
