package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// maxLookupCount lookups in flight take a group with 2 CPUs about 0.3 s. Without a bound, a flood makes all of them miss their deadline.
const maxLookupCount = 256

// lookupQueue bounds one client's lookups in one group. Members grant no credits for them,
// so the clients of an overloaded group each reduce theirs to what it answers in time.
type lookupQueue struct {
	admission.Queue
	// mutex guards the fields below.
	mutex   sync.Mutex
	credits float64
	// congestionTime is the end of the last lookup that was late or ran in overload, and peakCount the most that ran during that congestion.
	congestionTime time.Time
	peakCount      int
}

func newLookupQueue() *lookupQueue { return &lookupQueue{Queue: admission.Queue{RefusesExcess: true}} }

// runLookup calls send in its turn, and reports whether it has.
func (q *lookupQueue) runLookup(ctx context.Context, timeout time.Duration, send func()) bool {
	start, entry := time.Now(), new(admission.Entry)
	q.mutex.Lock()
	if start.Sub(q.congestionTime) >= admission.RequestTimeout {
		q.credits, q.peakCount = maxLookupCount, 0
		q.SetCredits(maxLookupCount, start)
	}
	q.mutex.Unlock()
	defer func() { q.RemoveEntry(entry, time.Since(start) >= timeout, time.Now()) }()
	if !q.AwaitTurn(ctx, entry, timeout) {
		return false
	}
	sendTime := time.Now()
	send()
	q.recordDuration(time.Since(sendTime))
	return true
}

// recordDuration takes the time that the group needed for a running lookup. In each round trip, late
// ones halve the credits, and others add 1. A lone late one may only have waited for its connections.
func (q *lookupQueue) recordDuration(duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, load := time.Now(), q.GetLoad()
	if q.peakCount = max(q.peakCount, load.RunningCount); duration >= admission.MaxWaitTime && q.peakCount > 1 {
		q.credits, q.congestionTime = max(min(q.credits, float64(q.peakCount))-0.5, 1), now
	} else if q.credits = min(q.credits+1/q.credits, maxLookupCount); load.IsOverloaded && load.WaitingCount > 0 {
		q.congestionTime = now
	}
	q.SetCredits(int(q.credits), now)
}

// fetchInTurn is fetchFromGroup, for which a lookup first waits in its group's queue.
func (c *creation) fetchInTurn(ctx context.Context, request *auth.Request) (keys []Key, err error) {
	if !request.FindOnly {
		return c.fetchFromGroup(ctx, request)
	}
	start, timeout := time.Now(), c.client.getTimeout()
	queue, _ := c.client.lookupQueues.LoadOrStore(request.GetGroup(), newLookupQueue())
	if !queue.(*lookupQueue).runLookup(ctx, timeout, func() {
		keys, err = (&creation{client: c.client.deductTime(start)}).fetchFromGroup(ctx, request)
	}) {
		return nil, cmp.Or[error](ctx.Err(), c.client.router.ExplainTimeout(request.GetGroup(), timeout))
	}
	return keys, err
}
