package format4

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// entryTimeCount approximately bounds the length of State.EntryTimes, whose
// resolution is the maximum absence divided by entryTimeCount.
const entryTimeCount = 1000

// EntryTime states that the entries through Index were certified by TimeMS.
//
// The clocks in a tick or a record are read before its entry is certified, and a
// loss of the quorum can separate the two by any time. So an entry has its own time
// only until the next tick or record, and from then on the time of that one.
type EntryTime struct {
	_      struct{} `cbor:",toarray"`
	Index  uint64
	TimeMS int64
}

// getEntryTimes gives the time 0 to the entries that have no recorded time, which are those of format 1.
func (s *State) getEntryTimes() []EntryTime {
	if len(s.EntryTimes) == 0 {
		return []EntryTime{{Index: s.TickIndex}}
	}
	return s.EntryTimes
}

// recordEntryTime runs for each tick and record, before it marks any seat as behind.
func (s *State) recordEntryTime(timeMS int64) {
	if s.isEntryBefore(formatWithGroupKeys) || s.topology == nil {
		return
	}
	timeMS = s.getAbsenceTime(timeMS)
	maxAbsenceMS, times := s.topology.Settings.MaxAbsenceMS, s.getEntryTimes()
	if last := len(times) - 1; times[last].Index == s.Index {
		times = times[:last]
	} else if last > 0 {
		times[last].TimeMS = max(times[last].TimeMS, timeMS)
		for i := range s.Seats {
			if member := &s.Seats[i]; member.BehindIndex == times[last].Index {
				member.BehindSinceMS = times[last].TimeMS
			}
		}
		if resolutionMS := max(1, maxAbsenceMS/entryTimeCount); times[last-1].TimeMS/resolutionMS == times[last].TimeMS/resolutionMS {
			times = slices.Delete(times, last-1, last)
		}
	}
	oldestIndex := s.Index
	for _, member := range s.Seats {
		if member.BehindIndex != 0 {
			oldestIndex = min(oldestIndex, member.BehindIndex)
		}
	}
	for len(times) > 1 && times[0].Index < oldestIndex {
		times = times[1:]
	}
	// The entries that are older than the maximum absence share the earliest of their times. The latest
	// one is barely over the limit, and would be within it for a member whose estimate is behind timeMS.
	for len(times) > 1 && timeMS-times[1].TimeMS > maxAbsenceMS {
		times[1].TimeMS = times[0].TimeMS
		times = times[1:]
	}
	s.EntryTimes = append(times, EntryTime{Index: s.Index, TimeMS: timeMS})
}

// getAbsenceTime returns the time that an entry with the median clock clockMS has for absences.
func (s *State) getAbsenceTime(clockMS int64) int64 {
	if s.isEntryBefore(formatWithKeyTweaks) {
		return clockMS
	}
	return s.TimeMS
}

// moveAbsences precedes a change of the group time to timeMS. A change that exceeds the time between two ticks is
// an outage or a jump of the clocks, and the start of each absence moves with it. Package absence measures outages.
func (s *State) moveAbsences(timeMS int64) {
	offsetMS := timeMS - s.TimeMS
	if s.isEntryBefore(formatWithKeyTweaks) {
		if offsetMS > s.topology.Settings.MaxAbsenceMS/4 {
			s.ResumedAtMS = timeMS
		}
		s.ResumedAtMS = min(s.ResumedAtMS, timeMS)
	}
	if s.isEntryBefore(formatWithKeyTweaks) || max(offsetMS, -offsetMS) <= (2*s.topology.Settings.GetTickPeriod()+time.Second).Milliseconds() {
		offsetMS = 0
	}
	for i := range s.EntryTimes {
		s.EntryTimes[i].TimeMS = min(s.EntryTimes[i].TimeMS+offsetMS, timeMS)
	}
	for i := range s.Seats {
		s.Seats[i].BehindSinceMS = min(s.Seats[i].BehindSinceMS+offsetMS, timeMS)
	}
}

func (s *State) markBehind(index seat.Index, timeMS int64) {
	if member := &s.Seats[index]; member.BehindIndex == 0 && !member.IsVacant {
		member.BehindIndex, member.BehindSinceMS = s.Index, s.getAbsenceTime(timeMS)
	}
}

func (s *State) expireIfOverdue(member *Seat) {
	maxAbsenceMS := s.topology.Settings.MaxAbsenceMS
	// Formats 1 and 2 expired nobody just after an outage, and left 4 members.
	if s.isEntryBefore(formatWithKeyTweaks) && (s.TimeMS-s.ResumedAtMS <= maxAbsenceMS/10 || !member.IsFenced && !s.canExclude()) {
		return
	}
	if member.IsExpired || member.BehindIndex == 0 || s.TimeMS-member.BehindSinceMS <= maxAbsenceMS {
		return
	}
	if member.IsExpired = true; !s.isEntryBefore(formatWithShareClaims) {
		member.ExpiryLimitMS = maxAbsenceMS
	}
}
