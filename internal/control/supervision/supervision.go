// Package supervision detects a leader that omits a live member, an overdue shard or a
// cancellation. An omitted member keeps its keys, so a stolen copy of them stays valid.
//
// Start with Supervisor. It is passive. Its parameter current holds the members
// that have no reason to miss an entry.
package supervision

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxOmissionCount is the number of consecutive omissions at which the leader is replaced.
	maxOmissionCount = 3
	// distrustInterval separates two attempts to replace the leader.
	distrustInterval = 20 * time.Second
	// progressTimeout is the time for which the oldest shard may stay overdue.
	progressTimeout = distrustInterval / 2
	// rotationTimeout is the time for which a member's due rotation may be missing from the log.
	rotationTimeout = 10 * time.Second
	// cancellationTimeout is the time for which the leader of one term may omit a cancellation.
	cancellationTimeout = 10 * time.Second
	// repeatDelay is the age at which a refresh that omitted a member is repeated, and repeatTimeout that at which it must have been.
	repeatDelay, repeatTimeout = refresh.ExclusionTime, 3 * refresh.ExclusionTime
	// A member demands that repetition itself at the age demandDelay, for one shard per demandInterval.
	demandDelay, demandInterval = 2 * repeatDelay, 2 * time.Second
	// maxCheckInterval is the longest time between two calls of ShouldReplaceLeader in a running process.
	maxCheckInterval = 250 * time.Millisecond
	// minPause is the time between two calls that shows that this process was paused.
	minPause = 4 * maxCheckInterval
)

// Supervisor watches the entries that the leader proposes. Its zero value is ready for use.
type Supervisor struct {
	refreshOmissionCounts, tickOmissionCounts [seat.Count]int
	// omissions holds the shards whose last refresh omitted a connected member.
	omissions map[uint32]omission
	// A seat counts as omitted until omittedUntil. Its rotation is expected by rotationDeadlines.
	omittedUntil, rotationDeadlines [seat.Count]time.Duration
	// ownOverdue holds this member if its rotation has been due since before ownRotationDeadline.
	ownOverdue          seat.Set
	ownRotationDeadline time.Duration
	// oldestRefreshMS is the earliest refresh time among the shards.
	oldestRefreshMS int64
	// progressAt is the last time at which oldestRefreshMS changed, or no refresh was expected.
	progressAt, checkedAt, distrustAt, demandAt time.Duration
	// cancellation has been omitted in cancellationTerm since cancellationAt.
	cancellation     *auth.Request
	cancellationTerm uint64
	cancellationAt   time.Duration
}

type omission struct {
	seats seat.Set
	// firstAt and lastAt are the times of the first and the last of consecutive refreshes that omitted one of the seats.
	firstAt, lastAt time.Duration
}

func countOmissions(counts *[seat.Count]int, omitted seat.Set) {
	for i := range seat.Full.All() {
		if counts[i]++; !omitted.Has(i) {
			counts[i] = 0
		}
	}
}

// ObserveRefresh records the plan of a refresh that state has just applied. connected holds the members that were
// live at its time. Unlike current, it does not depend on the lag of any member, which a leader can cause.
func (s *Supervisor) ObserveRefresh(state *groupstate.State, plan *groupstate.Plan, connected, current seat.Set, now time.Duration) {
	omitted, previous := current&^plan.Participants, s.omissions[plan.Subject.Shard]
	countOmissions(&s.refreshOmissionCounts, omitted)
	// A leader could include a member in the refreshes of all shards but one.
	for i := range (omitted & previous.seats).All() {
		s.omittedUntil[i] = now + distrustInterval
	}
	if s.omissions == nil {
		s.omissions = map[uint32]omission{}
	}
	next := omission{seats: connected &^ plan.Participants, firstAt: now, lastAt: now}
	if next.seats&previous.seats != 0 {
		next.firstAt = previous.firstAt
	}
	if s.omissions[plan.Subject.Shard] = next; next.seats == 0 {
		delete(s.omissions, plan.Subject.Shard)
	}
	healed := previous.seats & plan.Participants
	for _, other := range s.omissions {
		if healed &^= other.seats; healed == 0 {
			break
		}
	}
	for i := range healed.All() {
		s.omittedUntil[i] = 0
	}
	if oldestMS := state.GetShardOverview().OldestRefreshMS; oldestMS != s.oldestRefreshMS {
		s.oldestRefreshMS, s.progressAt = oldestMS, now
	}
}

// GetDueOmissions returns, by shard, the omitted members for which its refresh should be repeated now.
func (s *Supervisor) GetDueOmissions(now time.Duration) map[uint32]seat.Set {
	due := map[uint32]seat.Set{}
	for shard, omitted := range s.omissions {
		if now-omitted.lastAt > repeatDelay {
			due[shard] = omitted.seats
		}
	}
	return due
}

// GetLastOmission returns the connected members that the last refresh of shard omitted.
func (s *Supervisor) GetLastOmission(shard uint32) seat.Set { return s.omissions[shard].seats }

// GetNeglectedSeats returns the members that the refreshes of some shard have omitted for repeatTimeout.
func (s *Supervisor) GetNeglectedSeats(now time.Duration) (neglected seat.Set) {
	for _, omitted := range s.omissions {
		if now-omitted.firstAt > repeatTimeout {
			neglected |= omitted.seats
		}
	}
	return neglected
}

// TakeDemand returns a shard whose last refresh omitted self, and that the leader has not repeated. The leader may not have heard self then.
func (s *Supervisor) TakeDemand(self seat.Index, now time.Duration) (shard uint32, isDue bool) {
	if !deadline.AdvanceIfDue(&s.demandAt, now, demandInterval) {
		return 0, false
	}
	for number, omitted := range s.omissions {
		if omitted.seats.Has(self) && now-omitted.lastAt > demandDelay && (!isDue || number < shard) {
			shard, isDue = number, true
		}
	}
	return shard, isDue
}

// ObserveTick records the members whose reports are missing from the tick that state has just applied.
func (s *Supervisor) ObserveTick(state *groupstate.State, current seat.Set) {
	countOmissions(&s.tickOmissionCounts, current.Filter(func(i seat.Index) bool { return state.Seats[i].BehindIndex != 0 }))
}

// ObserveCancellation records the oldest cancellation that the leader omits, or nil.
func (s *Supervisor) ObserveCancellation(oldest *auth.Request, term uint64, now time.Duration) {
	if oldest != s.cancellation || term != s.cancellationTerm || now-s.checkedAt > minPause {
		s.cancellation, s.cancellationTerm, s.cancellationAt = oldest, term, now
	}
}

// GetOmittedSeats returns the members that the leader repeatedly omits, and this member if its rotation is stalled.
func (s *Supervisor) GetOmittedSeats(now time.Duration) seat.Set {
	return s.getSeatsOmittedByLeader(now) | s.ownOverdue
}

func (s *Supervisor) getSeatsOmittedByLeader(now time.Duration) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		return max(s.refreshOmissionCounts[i], s.tickOmissionCounts[i]) >= maxOmissionCount || now < s.omittedUntil[i]
	})
}

// Conditions is the input of ShouldReplaceLeader.
type Conditions struct {
	// Current holds the members that have no reason to miss a refresh.
	Current seat.Set
	// DueRotations holds the connected members whose member key has exceeded its lifetime.
	DueRotations seat.Set
	// OwnDueRotation holds this member if its key has, with or without a quorum. It causes an alert, but no election.
	OwnDueRotation seat.Set
	// Unlinked holds the members to which the leader reports no link. Their omission causes an alert, but a member with that link takes over by itself.
	Unlinked seat.Set
	// ExpectsRefresh is true while a shard is overdue and a quorum is live.
	ExpectsRefresh bool
	// IsFollower is true if this member votes and does not lead.
	IsFollower bool
}

// ShouldReplaceLeader advances the timers. It returns true at most once per distrustInterval.
func (s *Supervisor) ShouldReplaceLeader(conditions Conditions, now time.Duration) bool {
	// The time in which this member was paused does not count against the leader.
	if now-s.checkedAt > minPause {
		s.progressAt, s.rotationDeadlines, s.ownRotationDeadline = now, [seat.Count]time.Duration{}, 0
	}
	if s.checkedAt = now; !conditions.ExpectsRefresh {
		s.progressAt = now
	}
	if s.ownOverdue = 0; conditions.OwnDueRotation == 0 || s.ownRotationDeadline == 0 {
		s.ownRotationDeadline = now + rotationTimeout
	} else if now > s.ownRotationDeadline {
		s.ownOverdue = conditions.OwnDueRotation
	}
	neglected := s.GetNeglectedSeats(now) & conditions.Current
	for i := range seat.Full.All() {
		if !conditions.DueRotations.Has(i) || s.rotationDeadlines[i] == 0 {
			s.rotationDeadlines[i] = now + rotationTimeout
		}
		if now > s.rotationDeadlines[i] || neglected.Has(i) {
			s.omittedUntil[i] = max(s.omittedUntil[i], now+maxCheckInterval)
		}
	}
	isFailing := s.getSeatsOmittedByLeader(now)&^conditions.Unlinked != 0 || now-s.progressAt > progressTimeout
	isFailing = isFailing || s.cancellation != nil && now-s.cancellationAt > cancellationTimeout
	return isFailing && conditions.IsFollower && deadline.AdvanceIfDue(&s.distrustAt, now, distrustInterval)
}
