package groupstate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Report is one member's part of a tick: the periodic command that sets the
// group time, measures absence and allows compaction.
type Report struct {
	Seat seat.Index `cbor:"1,keyasint"`
	// TickIndex is the index of the previous tick, so that a report counts once.
	TickIndex uint64 `cbor:"2,keyasint"`
	// SettledIndex is the index through which the member has applied every record that it can.
	SettledIndex uint64 `cbor:"3,keyasint"`
	ClockMS      int64  `cbor:"4,keyasint"`
	Signature    []byte `cbor:"5,keyasint"`
	// HasMissingShards keeps Seat.SettledIndex: a shard file that is put back needs the records after it.
	HasMissingShards bool `cbor:"6,keyasint,omitempty"`
	// HasConflict says that a peer claims another certified log. It holds the erasure of every shard.
	HasConflict bool `cbor:"110,keyasint,omitempty"`
	// WasRolledBack says that a recovery order awaits this member's log, and that its disk was restored.
	WasRolledBack bool `cbor:"111,keyasint,omitempty"`
}

// ComputeDigest returns the value to sign, which covers every other field.
func (r *Report) ComputeDigest(scope roster.Scope) [32]byte {
	unsigned := *r
	unsigned.Signature = nil
	return codec.ComputeDigest("report", scope, unsigned)
}

// CheckReport returns an error unless the report can be part of the next tick.
func (s *State) CheckReport(report *Report) error {
	if report.TickIndex != s.TickIndex || report.SettledIndex > s.Index {
		return fmt.Errorf("report: tick index %d or settled index %d does not fit the log", report.TickIndex, report.SettledIndex)
	}
	return s.verifySeatSignature(&s.Roster, report.Seat, report.ComputeDigest(s.Scope), report.Signature)
}

// getMedian returns the lower median. Among 4 or more clocks, one cannot move
// it outside the range of the others.
func getMedian(clocks []int64) int64 {
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}

func (s *State) prepareTick(reports []Report) (func(), error) {
	var reporters seat.Set
	var clocks []int64
	for i := range reports {
		if err := s.CheckReport(&reports[i]); err != nil {
			return nil, err
		}
		reporters, clocks = reporters.With(reports[i].Seat), append(clocks, reports[i].ClockMS)
		if reporters.GetSize() != len(clocks) {
			return nil, fmt.Errorf("tick: seat %d reports twice", reports[i].Seat)
		}
	}
	if reporters.GetSize() < seat.Threshold {
		return nil, fmt.Errorf("tick: %d reports, expected at least %d", reporters.GetSize(), seat.Threshold)
	}
	return func() {
		previousTickMS := s.TimeMS
		s.setTime(getMedian(clocks))
		// A recovery from a snapshot has no other date for a seat that misses the first tick.
		if s.TickIndex == 0 && s.datesAbsencesFromFirstTick() {
			previousTickMS = s.TimeMS
		}
		s.observeReturns(reports)
		behind := seat.Full
		for _, report := range reports {
			member := &s.Seats[report.Seat]
			if !report.HasMissingShards {
				member.SettledIndex = max(member.SettledIndex, report.SettledIndex)
			}
			if report.SettledIndex >= s.TickIndex {
				member.BehindIndex, member.MissedEpochs, behind = 0, 0, behind.Without(report.Seat)
				// A former machine can return with its log, and so without a rejoin.
				if member.IsVacant {
					member.IsVacant, member.SettledIndex = false, cmp.Or(member.SettledIndex, report.SettledIndex)
				}
				// The leader accepts the report of an expired seat only with evidence that it returned in time.
				s.endExpiry(member)
			}
		}
		for i := range behind.All() {
			s.markBehind(i, previousTickMS)
		}
		// No report covers this entry, so what it deletes must follow its erasures.
		if s.tracksDeletionsPerShard() {
			s.scheduleErasures(reports)
			s.endReservations()
		} else {
			s.endReservations()
			s.scheduleErasures(reports)
		}
		s.advanceDelays(clocks)
		s.TickIndex, s.effects.HasTick = s.Index, true
		// A group of the first release has no slot that was generated for the purpose.
		if _, exists := s.FindGroupKey(); !exists {
			for number := range s.listOpenShards() {
				s.reserveGroupKey(s.Shards[number])
			}
		}
		s.updateCapacity()
		s.forgetUnorderedReturns()
		s.forgetExpiredRequests()
		s.forgetCheckpoints()
	}, nil
}

func (s *State) setTime(timeMS int64) {
	maxAbsenceMS := s.topology.Settings.MaxAbsenceMS
	s.moveAbsences(timeMS)
	// Group time follows the clocks backwards too; otherwise one jump into
	// the future would suspend refresh and rotation until that date.
	s.TimeMS = timeMS
	for _, shard := range s.Shards {
		shard.RefreshedAtMS = min(shard.RefreshedAtMS, timeMS)
	}
	for i := range s.Seats {
		member := &s.Seats[i]
		if s.TickIndex == 0 || member.KeySetAtMS > timeMS {
			member.KeySetAtMS = timeMS
		}
		// The holder of an older key has expired, and needs an operator order anyway.
		member.RetiredKeys = slices.DeleteFunc(member.RetiredKeys, func(retired RetiredKey) bool {
			return timeMS-retired.RetiredAtMS > maxAbsenceMS
		})
	}
}

// advanceDelays counts each delay from a clock that is not before an honest one, and ends it by a clock that is not
// after one. Delays wait while the two are far apart, so that one corrupt clock cannot postpone them for good.
func (s *State) advanceDelays(sortedClocks []int64) {
	earliestMS, latestMS := sortedClocks[len(sortedClocks)-seat.Threshold], sortedClocks[seat.Threshold-1]
	if uint64(latestMS-earliestMS) <= uint64(auth.MaxLifetime.Milliseconds()) {
		s.advanceDelayClock(earliestMS, latestMS)
		s.postponeLateDeletions(latestMS)
		s.processShards(&s.Deferred.Recovery, func(number uint32) []int { return s.listDueRecoveries(number, earliestMS) }, s.completeRecoveries)
		s.postponeLateRecoveries(latestMS)
		s.processShards(&s.Deferred.Deletion, func(number uint32) []int { return s.listDueDeletions(number, earliestMS) }, s.completeDeletions)
		if s.datesSessions() {
			s.SessionBeacons = s.SessionBeacons.AddBeacon(s.entryAnchor, earliestMS)
		}
	} else {
		s.Deferred.Recovery, s.Deferred.Deletion = 0, 0
	}
}
