package admission

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// RetryAfter is the delay that a refusal asks for. It keeps the retries of 400 clients to a tenth of the CPU of a slow group.
const RetryAfter = 500 * time.Millisecond

// MaxBurstDuration is the time within which the requests of a burst arrive. A backlog that still grows after it is overload.
// It leaves the last request half of its timeout.
const MaxBurstDuration = 800 * time.Millisecond

// sheddingDivisor keeps the queue short, because at 80% load a backlog takes 5 times its own duration to drain.
const sheddingDivisor = MemberCost

// Entry is one request in a Queue.
type Entry struct {
	Key keyid.ID
	// OnDecision is called at most once, without a mutex, when the request may start or is refused.
	OnDecision func(isAdmitted bool)

	// rank grows with the logarithm of the entries that Key had when this one arrived.
	rank                 int
	isRunning, isRemoved bool
}

// Queue runs as many requests as it has credits. Of those that wait it starts first the
// ones whose key has the fewest others, so that a hot key starves no other. Among equals it starts
// the newest, so that the backlog of a fault or a surge delays no later request. It is safe for concurrent use.
type Queue struct {
	// MaxWaitingCount, unless it is 0, bounds the waiting requests. From a refusal until the backlog ends, a
	// part of the credits bounds them instead. So a burst waits, but lasting overload is refused at once.
	MaxWaitingCount int
	// MustDrain makes a backlog last until half of the credits are free, and not only until the queue is empty.
	MustDrain bool

	mutex                 sync.Mutex
	credits, runningCount int
	isShedding            bool
	// waiting is in order of priority, with the next entry to start at the end.
	waiting   []*Entry
	keyCounts map[keyid.ID]int
	// backlogCount counts the requests that have arrived since the backlog began.
	backlogCount int
}

// Load is the state of a Queue. Demand is the running requests plus the backlog, which
// includes those that have left it, so that a backlog that does not drain counts as a long one.
type Load struct{ Credits, RunningCount, WaitingCount, Demand int }

// IsCongested reports whether the running requests use all credits.
func (l Load) IsCongested() bool { return l.RunningCount >= l.Credits }

// GetLoad returns the current Load.
func (q *Queue) GetLoad() Load {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return Load{q.credits, q.runningCount, len(q.waiting), q.runningCount + q.backlogCount}
}

// IsFull reports whether a request for key could wait only in place of one with at least its priority.
func (q *Queue) IsFull(key keyid.ID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiting) >= q.getCapacity() && q.getRank(key) >= q.waiting[0].rank
}

func (q *Queue) getRank(key keyid.ID) int { return bits.Len(uint(q.keyCounts[key])) }

func (q *Queue) getCapacity() int {
	if q.isShedding && q.MaxWaitingCount > 0 {
		return max(q.credits/sheddingDivisor, 1)
	}
	return cmp.Or(q.MaxWaitingCount, math.MaxInt)
}

// StartShedding declares that the waiting requests cannot all start in time.
func (q *Queue) StartShedding() { q.updateState(func() { q.isShedding = true }) }

// SetCredits sets the number of requests that may run.
func (q *Queue) SetCredits(credits int) { q.updateState(func() { q.credits = credits }) }

// AddEntry queues a request. The caller must remove it when it ends, even if it was refused.
func (q *Queue) AddEntry(e *Entry) {
	q.updateState(func() {
		if q.keyCounts == nil {
			q.keyCounts = map[keyid.ID]int{}
		}
		e.rank = q.getRank(e.Key)
		q.keyCounts[e.Key]++
		index := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].rank < e.rank })
		q.waiting = slices.Insert(q.waiting, index, e)
		q.backlogCount++
	})
}

// ForceEntry counts a waiting request as running, without a credit and without a decision.
func (q *Queue) ForceEntry(e *Entry) {
	q.updateState(func() {
		if q.removeWaiting(e) {
			e.isRunning, q.runningCount = true, q.runningCount+1
		}
	})
}

// RemoveEntry ends a request, unless it has done so before. hasExpired means that its deadline has passed.
func (q *Queue) RemoveEntry(e *Entry, hasExpired bool) {
	q.updateState(func() {
		if e.isRemoved {
			return
		}
		e.isRemoved = true
		if q.keyCounts[e.Key]--; q.keyCounts[e.Key] == 0 {
			delete(q.keyCounts, e.Key)
		}
		if e.isRunning {
			q.runningCount--
		} else if q.removeWaiting(e) && hasExpired {
			q.isShedding = true
		}
	})
}

func (q *Queue) removeWaiting(e *Entry) (wasWaiting bool) {
	index := slices.Index(q.waiting, e)
	if index >= 0 {
		q.waiting = slices.Delete(q.waiting, index, index+1)
	}
	return index >= 0
}

// updateState runs change under the mutex, and then makes the decisions that have become due.
func (q *Queue) updateState(change func()) {
	q.mutex.Lock()
	change()
	admitted := make([]*Entry, 0, 1)
	for last := len(q.waiting) - 1; last >= 0 && q.runningCount < q.credits; last-- {
		q.waiting[last].isRunning, q.runningCount = true, q.runningCount+1
		admitted = append(admitted, q.waiting[last])
		q.waiting = slices.Delete(q.waiting, last, last+1)
	}
	if len(q.waiting) == 0 && (!q.MustDrain || q.runningCount <= q.credits/2) {
		q.isShedding, q.backlogCount = false, 0
	}
	q.isShedding = q.isShedding || len(q.waiting) > q.getCapacity()
	refused := slices.Clone(q.waiting[:max(len(q.waiting)-q.getCapacity(), 0)])
	q.waiting = slices.Delete(q.waiting, 0, len(refused))
	q.mutex.Unlock()
	for _, e := range admitted {
		e.OnDecision(true)
	}
	for _, e := range refused {
		e.OnDecision(false)
	}
}
