package groupstate

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The log admits and refuses nobody: package absence does. It only marks the seats that are behind,
// and estimates which of them have expired, so that a fence leaves a quorum.

// GetMaxAbsence returns the limit of the logged topology, or 0 if there is none.
func (s *State) GetMaxAbsence() time.Duration {
	if s.topology == nil {
		return 0
	}
	return s.topology.Settings.GetMaxAbsence()
}

// moveAbsences precedes a change of the group time to timeMS. A change that exceeds the
// time between two ticks is an outage or a jump of the clocks, and does not count.
func (s *State) moveAbsences(timeMS int64) {
	offsetMS := timeMS - s.TimeMS
	if max(offsetMS, -offsetMS) <= (2*s.topology.Settings.GetTickPeriod() + time.Second).Milliseconds() {
		offsetMS = 0
	}
	for i := range s.Seats {
		s.Seats[i].BehindSinceMS = min(s.Seats[i].BehindSinceMS+offsetMS, timeMS)
	}
}

// markBehind records that a seat has missed the entry at s.Index. previousTickMS is the time of the last tick before that entry.
func (s *State) markBehind(index seat.Index, previousTickMS int64) {
	member := &s.Seats[index]
	if member.BehindIndex == 0 && !member.IsVacant {
		member.BehindIndex, member.BehindSinceMS = s.Index, s.TimeMS
		member.ReportedAtMS, member.ReportLimitMS = previousTickMS, s.GetMaxAbsence().Milliseconds()
	}
	if member.BehindIndex != 0 && s.topology != nil && s.TimeMS-member.BehindSinceMS > s.topology.Settings.MaxAbsenceMS {
		member.IsExpired = true
	}
}

// returnReportDuration is the time for which the state flags a return without an order.
const returnReportDuration = 24 * time.Hour

// endExpiry follows a return that one peer's word can have allowed, and that peer may be corrupt.
func (s *State) endExpiry(member *Seat) {
	if member.IsExpired && s.flagsUnorderedReturns() {
		member.UnorderedReturnMS = s.DelayClockMS
	}
	member.IsExpired = false
}

func (s *State) forgetUnorderedReturns() {
	for i := range s.Seats {
		if member := &s.Seats[i]; s.DelayClockMS-member.UnorderedReturnMS > returnReportDuration.Milliseconds() {
			member.UnorderedReturnMS = 0
		}
	}
}
