package admission

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// RequestTimeout is the default, and leaves a refusal time to reach the client within 2 s.
	RequestTimeout = 1650 * time.Millisecond
	// RetryAfter is the delay that a refusal asks for. It keeps the retries of 400 clients to a tenth of the CPU of a slow group.
	RetryAfter = 500 * time.Millisecond
	// MaxWaitTime is the wait, in a socket or in an old backlog, that shows overload. It leaves a request half of its timeout.
	MaxWaitTime = RequestTimeout / 2
	// TargetDelay is the wait that keeps a group busy, and from which it recovers within a quarter of a second at 80% load.
	TargetDelay = 50 * time.Millisecond
	// MaxWaitingCount is the number of a flow's requests that may wait for credits.
	MaxWaitingCount = 2048
	// peakTolerance is the time after a backlog's peak in which it need not shrink, because arrivals are uneven.
	peakTolerance = 250 * time.Millisecond
	// In overload, one request may wait per creditsPerWaitingEntry credits. Until the TargetDelay, minWaitingCount may.
	creditsPerWaitingEntry, minWaitingCount = 4, 3
)

// Entry is one request in a Queue.
type Entry struct {
	Key keyid.ID
	// ArrivalTime is when the request began to wait, which may be before AddEntry.
	ArrivalTime time.Time
	// OnDecision is called at most once, without a mutex, when the request may start or is refused.
	OnDecision func(isAdmitted bool)

	// key is nil unless the entry is between AddEntry and RemoveEntry.
	key       *keyLoad
	isRunning bool
}

// keyLoad counts the entries of one key.
type keyLoad struct{ entryCount, runningCount int }

// backlog describes the time since an arrival last found no request waiting, and no recent refusal.
type backlog struct {
	startTime, peakTime, refusalTime time.Time
	peakLength                       int
	isOverload                       bool
	// detectionTime is zero unless the queue itself has found the overload.
	detectionTime time.Time
}

// Queue runs as many requests as it has credits. The others start in order of arrival, except that a key with
// fewer running requests goes first, so that a busy key delays no other. It is safe for concurrent use.
//
// A backlog of up to MaxWaitingCount requests may last for one RequestTimeout. After that it is overload if a request waits
// for MaxWaitTime or misses its deadline, or if the backlog neither grows nor shrinks fast enough to end one RequestTimeout
// after its peak. At 80% load it would otherwise outlast its cause fivefold. In overload the newest requests start first.
type Queue struct {
	// RefusesExcess leaves only a few requests waiting in overload, so that the others are refused at once.
	RefusesExcess bool
	// WaitingLimit replaces MaxWaitingCount, unless it is 0.
	WaitingLimit int
	// HasLongTimeout is for requests that may take far longer than RequestTimeout. Only WaitingLimit or a missed deadline then shows overload.
	HasLongTimeout bool

	mutex                 sync.Mutex
	credits, runningCount int
	// waiting is in order of arrival.
	waiting []*Entry
	keys    map[keyid.ID]*keyLoad
	backlog backlog
}

// Load is the state of a Queue.
type Load struct {
	Credits, RunningCount, WaitingCount int
	IsOverloaded                        bool
	// DetectionTime is when the queue found the present overload. It is zero after DeclareOverload.
	DetectionTime time.Time
}

// IsCongested reports whether the running requests use all credits.
func (l Load) IsCongested() bool { return l.RunningCount >= l.Credits }

// GetDemand returns the number of credits with which no request would wait.
func (l Load) GetDemand() int { return l.RunningCount + l.WaitingCount }

// GetLoad returns the current Load.
func (q *Queue) GetLoad() Load {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return Load{q.credits, q.runningCount, len(q.waiting), q.backlog.isOverload, q.backlog.detectionTime}
}

// RefuseIfFull reports whether a request for key could wait only in place of one whose key is no busier. The caller then refuses it without an Entry.
func (q *Queue) RefuseIfFull(key keyid.ID, now time.Time) (isRefused bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	rank := computeRank(cmp.Or(q.keys[key], &keyLoad{}).entryCount + 1)
	if len(q.waiting) < q.getCapacity(now) || slices.ContainsFunc(q.waiting, func(e *Entry) bool { return computeRank(e.key.entryCount) > rank }) {
		return false
	}
	q.backlog.refusalTime = now
	return true
}

// computeRank makes keys equally busy if their numbers of entries are similar.
func computeRank(entryCount int) int { return bits.Len(uint(entryCount)) }

func (q *Queue) getWaitingLimit() int { return cmp.Or(q.WaitingLimit, MaxWaitingCount) }

func (q *Queue) getCapacity(now time.Time) int {
	switch {
	case !q.backlog.isOverload:
		return q.getWaitingLimit()
	case q.getWaitTime(now) < TargetDelay:
		return max(q.credits/creditsPerWaitingEntry, minWaitingCount)
	}
	return max(q.credits/creditsPerWaitingEntry, 1)
}

func (q *Queue) getWaitTime(now time.Time) time.Duration {
	if len(q.waiting) == 0 {
		return 0
	}
	return now.Sub(q.waiting[0].ArrivalTime)
}

// SetCredits sets the number of requests that may run.
func (q *Queue) SetCredits(credits int, now time.Time) {
	q.updateState(now, func() { q.credits = credits })
}

// DeclareOverload makes the present backlog, or one that begins within RetryAfter, part of an overload that another queue has found.
func (q *Queue) DeclareOverload(now time.Time) {
	q.updateState(now, func() { q.backlog.isOverload, q.backlog.refusalTime = true, now })
}

// AddEntry queues a request. The caller must remove it when it ends, even if it was refused.
func (q *Queue) AddEntry(e *Entry, now time.Time) {
	q.updateState(now, func() {
		if q.keys == nil {
			q.keys = map[keyid.ID]*keyLoad{}
		}
		if e.key = q.keys[e.Key]; e.key == nil {
			e.key = &keyLoad{}
			q.keys[e.Key] = e.key
		}
		e.key.entryCount++
		b := &q.backlog
		if len(q.waiting) == 0 && now.Sub(b.refusalTime) >= RetryAfter {
			*b = backlog{startTime: e.ArrivalTime}
		}
		q.waiting = append(q.waiting, e)
		length := len(q.waiting)
		if length > b.peakLength {
			b.peakLength, b.peakTime = length, now
		}
		isDrainingLate := time.Duration(length)*(RequestTimeout-peakTolerance) > time.Duration(b.peakLength)*(RequestTimeout-now.Sub(b.peakTime))
		if length > q.getWaitingLimit() || !q.HasLongTimeout && b.isOld(now) && (isDrainingLate || q.getWaitTime(now) >= MaxWaitTime) {
			b.detectOverload(now)
		}
	})
}

func (b *backlog) isOld(now time.Time) bool { return now.Sub(b.startTime) >= RequestTimeout }

func (b *backlog) detectOverload(now time.Time) {
	if !b.isOverload {
		b.isOverload, b.refusalTime, b.detectionTime = true, now, now
	}
}

// ForceEntry counts a waiting request as running, without a credit and without a decision.
func (q *Queue) ForceEntry(e *Entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiting, e); index >= 0 {
		q.startEntry(index)
	}
}

// RemoveEntry ends a request, unless it has done so before. hasExpired means that it has missed its deadline.
func (q *Queue) RemoveEntry(e *Entry, hasExpired bool, now time.Time) {
	q.updateState(now, func() {
		if e.key == nil {
			return
		}
		if e.key.entryCount--; e.key.entryCount == 0 {
			delete(q.keys, e.Key)
		}
		if e.isRunning {
			q.runningCount--
			e.key.runningCount--
		} else if index := slices.Index(q.waiting, e); index >= 0 {
			q.waiting = slices.Delete(q.waiting, index, index+1)
		}
		if e.key = nil; hasExpired && len(q.waiting) > 0 && q.backlog.isOld(now) {
			q.backlog.detectOverload(now)
		}
	})
}

func (q *Queue) startEntry(index int) *Entry {
	e := q.waiting[index]
	e.isRunning, q.waiting = true, slices.Delete(q.waiting, index, index+1)
	q.runningCount++
	e.key.runningCount++
	return e
}

// selectNextIndex requires a waiting entry.
func (q *Queue) selectNextIndex() (best int) {
	for index, e := range q.waiting {
		if count, bestCount := e.key.runningCount, q.waiting[best].key.runningCount; count < bestCount || count == bestCount && q.backlog.isOverload {
			best = index
		}
	}
	return best
}

// removeExcess returns the oldest entries of the busiest keys.
func (q *Queue) removeExcess(now time.Time) (refused []*Entry) {
	for capacity := q.getCapacity(now); q.RefusesExcess && len(q.waiting) > capacity; {
		worst, worstRank := 0, 0
		for index, e := range q.waiting {
			if rank := computeRank(e.key.entryCount); rank > worstRank {
				worst, worstRank = index, rank
			}
		}
		refused = append(refused, q.waiting[worst])
		q.waiting, q.backlog.refusalTime = slices.Delete(q.waiting, worst, worst+1), now
	}
	return refused
}

// updateState runs change under the mutex, and then makes the decisions that have become due.
func (q *Queue) updateState(now time.Time, change func()) {
	q.mutex.Lock()
	change()
	admitted := make([]*Entry, 0, 1)
	for len(q.waiting) > 0 && q.runningCount < q.credits {
		admitted = append(admitted, q.startEntry(q.selectNextIndex()))
	}
	refused := q.removeExcess(now)
	q.mutex.Unlock()
	for _, e := range admitted {
		e.OnDecision(true)
	}
	for _, e := range refused {
		e.OnDecision(false)
	}
}
