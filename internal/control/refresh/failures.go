package refresh

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	minBackoff, maxBackoff = 50 * time.Millisecond, 5 * time.Second
	// ExclusionTime is how long a suspect, a member that may have made an attempt fail, is not invited.
	ExclusionTime = 10 * time.Second
	// maxKeygenFailureCount is the count after which create requests no longer wait for new shards.
	maxKeygenFailureCount = 3
)

// failures is what a Scheduler remembers of failed attempts.
type failures struct {
	// backoffs is indexed by shard.
	backoffs map[uint32]backoff
	// invalidAttemptCount counts consecutive attempts that failed on wrong data.
	invalidAttemptCount int
	// excludedUntil is not reset by a peer's restart, because a peer can claim one falsely.
	excludedUntil [seat.Count]time.Duration
	// disputedUntil is ExclusionTime after an attempt that failed without a silent member. A participant
	// that has not seen a peer return, because it started later, refuses a plan of 4 without that peer.
	disputedUntil time.Duration
}

type backoff struct {
	failureCount int
	retryAt      time.Duration
}

// IsDisputed reports whether the participants may count a member as stable that the leader does not.
func (s *Scheduler) IsDisputed(now time.Duration) bool { return now < s.disputedUntil }

// RecordSuccess ends the backoff of a shard whose exchange has produced a valid record.
func (s *Scheduler) RecordSuccess(shard uint32) {
	delete(s.backoffs, shard)
	s.invalidAttemptCount = 0
}

// RecordFailure backs off from the shard and excludes the silent members. If there are none, some
// member sent wrong data. That does not identify it, so repeated failures exclude each peer in turn.
func (s *Scheduler) RecordFailure(view *View, subject groupstate.Subject, silent seat.Set) {
	failureCount := s.backoffs[subject.Shard].failureCount + 1
	s.backoffs[subject.Shard] = backoff{failureCount: failureCount, retryAt: view.Now + min(minBackoff<<min(failureCount-1, 8), maxBackoff)}
	if subject.IsKeygen() {
		return
	}
	// The next refresh is due at once, so that the failed attempt does not count towards the pace.
	s.pacedAt = view.Now - view.getCycleTime()
	peers := view.Live.Without(s.leader)
	suspects := silent & peers
	if silent == 0 && peers != 0 {
		s.disputedUntil = view.Now + ExclusionTime
		if s.invalidAttemptCount++; s.invalidAttemptCount > 1 {
			clear(s.excludedUntil[:])
			suspects = seat.NewSet(slices.Collect(peers.All())[s.invalidAttemptCount%peers.GetSize()])
		}
	}
	for i := range suspects.All() {
		s.excludedUntil[i] = view.Now + ExclusionTime
	}
}

// excludeSuspects removes suspects from holders while the participants would accept the rest.
func (f *failures) excludeSuspects(holders, stableHolders seat.Set, now time.Duration) seat.Set {
	for i := range holders.All() {
		if exchange.HasEnoughParticipants(holders.Without(i), stableHolders) && now < f.excludedUntil[i] {
			holders = holders.Without(i)
		}
	}
	return holders
}
