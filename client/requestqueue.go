package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	// maxRunningCount requests in flight take a group with 2 CPUs 0.1 to 0.7 s. Without a bound, a flood makes all of them miss their deadline.
	maxRunningCount = 256
	// A request that takes this long shows congestion. An idle group needs up to 1 s for a change across regions, or beside a lagging member.
	lateReadDuration, lateChangeDuration = admission.MaxWaitTime, admission.RequestTimeout
)

// requestQueue bounds one client's requests of one kind in one group. Members grant credits only for
// signatures, so the clients of an overloaded group each reduce theirs to what it answers in time.
type requestQueue struct {
	admission.Queue
	lateDuration time.Duration
	// mutex guards the fields below.
	mutex   sync.Mutex
	credits float64
	// congestionTime is the end of the last request that was late or ran in overload, and peakCount the most that ran during that congestion.
	congestionTime time.Time
	peakCount      int
}

// requestQueueID gives each operation its own queue, so that a flood of one refuses no other.
type requestQueueID struct {
	group     uint16
	operation auth.Operation
	isChange  bool
}

func newRequestQueue(lateDuration time.Duration) *requestQueue {
	return &requestQueue{Queue: admission.Queue{RefusesExcess: true}, lateDuration: lateDuration}
}

// runRequest calls send in its turn, and reports whether it has. key may be zero. send reports whether its duration shows the group's load.
func (q *requestQueue) runRequest(ctx context.Context, key keyid.ID, timeout time.Duration, send func() (showsLoad bool)) bool {
	start, entry := time.Now(), &admission.Entry{Key: key}
	q.mutex.Lock()
	if start.Sub(q.congestionTime) >= admission.RequestTimeout {
		q.credits, q.peakCount = maxRunningCount, 0
		q.SetCredits(maxRunningCount, start)
	}
	q.mutex.Unlock()
	defer func() { q.RemoveEntry(entry, time.Since(start) >= timeout, time.Now()) }()
	if !q.AwaitTurn(ctx, entry, timeout) {
		return false
	}
	if sendTime := time.Now(); send() {
		q.recordDuration(time.Since(sendTime))
	}
	return true
}

// recordDuration takes the time that the group needed for a running request. In each round trip, late
// ones halve the credits, and others add 1. A lone late one may only have waited for its connections.
func (q *requestQueue) recordDuration(duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, load := time.Now(), q.GetLoad()
	if q.peakCount = max(q.peakCount, load.RunningCount); duration >= q.lateDuration && q.peakCount > 1 {
		q.credits, q.congestionTime = max(min(q.credits, float64(q.peakCount))-0.5, 1), now
	} else if q.credits = min(q.credits+1/q.credits, maxRunningCount); load.IsOverloaded && load.WaitingCount > 0 {
		q.congestionTime = now
	}
	q.SetCredits(int(q.credits), now)
}

// isQueued is false for a request whose duration depends on the generation or refresh of shards, and for the read that precedes a signature.
func isQueued(request *auth.Request) bool {
	return request.Operation != auth.GetKey && request.Operation != auth.RefreshKey && (request.Operation != auth.CreateKey || request.Count == 1)
}

// runInTurn calls send once request may start in its group, with a client that has the rest of the timeout.
func runInTurn[Result any](ctx context.Context, c *Client, request *auth.Request, send func(*Client) (Result, error)) (result Result, err error) {
	if !isQueued(request) {
		return send(c)
	}
	start, timeout, id := time.Now(), c.getTimeout(), requestQueueID{request.GetGroup(), request.Operation, mayChangeState(request)}
	queue, isKnown := c.requestQueues.Load(id)
	if !isKnown {
		lateDuration := lateReadDuration
		if id.isChange {
			lateDuration = lateChangeDuration
		}
		queue, _ = c.requestQueues.LoadOrStore(id, newRequestQueue(lateDuration))
	}
	if queue.(*requestQueue).runRequest(ctx, request.KeyID, timeout, func() (showsLoad bool) {
		if !id.isChange {
			result, err = send(c.deductTime(start))
			return true
		}
		// A change keeps its whole timeout, or it could give up on a group that then applies it. Its NoQuorum may concern another group.
		result, err = send(c)
		return apierror.GetCode(err) != apierror.NoQuorum
	}) {
		return result, err
	}
	if err = cmp.Or[error](ctx.Err(), c.router.CheckOpen(), c.router.ExplainTimeout(id.group, timeout)); id.isChange {
		// The caller may have sent the same request before.
		err = apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	return result, err
}
