package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	// initialRunningCount requests in flight take a group with 2 CPUs 0.1 to 0.7 s. Without a bound, a flood makes all of them miss their deadline.
	// A large or distant group needs maxRunningCount to reach its capacity.
	initialRunningCount, maxRunningCount = 256, 768
	maxWaitingCount                      = 3072
	// maxAgentQueuedCount bounds all queues of an agent together. About 4,000 requests fill its memory limit, at which it also refuses signatures.
	maxAgentQueuedCount = initialRunningCount + maxWaitingCount
	// A request that takes this long shows congestion. An idle group needs up to 1 s for a change across regions, or beside a lagging member.
	lateReadDuration, lateChangeDuration = admission.MaxWaitTime, admission.RequestTimeout
	// maxChangeWait is the part of routing.ComputeWriteLimit for which a change may wait in the client, while its group has a quorum.
	maxChangeWait = 20 * time.Second
)

// requestQueue bounds one client's requests of one kind in one group. Members grant credits only for
// signatures, so the clients of an overloaded group each reduce theirs to what it answers in time.
type requestQueue struct {
	admission.Queue
	isChange     bool
	lateDuration time.Duration
	// mutex guards the fields below.
	mutex   sync.Mutex
	credits float64
	// congestionTime is the end of the last request that was late or ran in overload, and peakCount the most that ran during that congestion.
	congestionTime time.Time
	peakCount      int
	// minDuration is that of the fastest success, or 0. It is due to the distance, and not to the load.
	minDuration time.Duration
}

// requestQueueID gives each operation its own queue, so that a flood of one refuses no other.
type requestQueueID struct {
	group     uint16
	operation auth.Operation
	isChange  bool
}

func newRequestQueue(isChange bool) *requestQueue {
	q := &requestQueue{
		Queue:    admission.Queue{RefusesExcess: true, WaitingLimit: maxWaitingCount, HasLongTimeout: isChange},
		isChange: isChange, lateDuration: lateReadDuration,
	}
	if isChange {
		q.lateDuration = lateChangeDuration
	}
	return q
}

// runRequest calls send in its turn, and reports whether it has. key may be zero.
// A change waits beyond timeout, and calls hasQuorum each time that another has passed.
func (q *requestQueue) runRequest(ctx context.Context, key keyid.ID, timeout time.Duration, hasQuorum func() bool, send func() error) bool {
	decision, maxWait := make(chan bool, 1), timeout
	entry := &admission.Entry{Key: key, ArrivalTime: time.Now(), OnDecision: func(isAdmitted bool) { decision <- isAdmitted }}
	if q.isChange {
		maxWait = max(timeout, maxChangeWait)
	}
	getRemainingTime := func() time.Duration { return maxWait - time.Since(entry.ArrivalTime) }
	q.restoreCredits(entry.ArrivalTime)
	q.AddEntry(entry, entry.ArrivalTime)
	defer func() { q.RemoveEntry(entry, getRemainingTime() <= 0, time.Now()) }()
	for {
		select {
		case isAdmitted := <-decision:
			if sendTime := time.Now(); isAdmitted {
				err := send()
				q.recordResult(time.Since(sendTime), err)
			}
			return isAdmitted
		case <-time.After(min(timeout, getRemainingTime())):
			if getRemainingTime() <= 0 || !hasQuorum() {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
}

// restoreCredits forgets a congestion that has ended.
func (q *requestQueue) restoreCredits(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.congestionTime) >= admission.RequestTimeout {
		q.credits, q.peakCount = max(q.credits, initialRunningCount), 0
		q.SetCredits(int(q.credits), now)
	}
}

// recordResult takes the time that the group needed for a running request. In each round trip, late
// ones halve the credits, and others add 1. A lone late one may only have waited for its connections.
// Above initialRunningCount, the credits double while requests wait and the group delays none, and otherwise halve.
func (q *requestQueue) recordResult(duration time.Duration, err error) {
	if q.isChange && apierror.GetCode(err) == apierror.NoQuorum {
		return // It may concern another group.
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, load, isLate := time.Now(), q.GetLoad(), duration >= q.lateDuration
	if err == nil {
		q.minDuration = min(cmp.Or(q.minDuration, duration), duration)
		isLate = isLate && duration >= 2*q.minDuration
	}
	q.peakCount = max(q.peakCount, load.RunningCount)
	switch {
	case isLate && q.peakCount > 1:
		q.credits, q.congestionTime = max(min(q.credits, float64(q.peakCount))-0.5, 1), now
	case q.credits < initialRunningCount:
		q.credits = min(q.credits+1/q.credits, initialRunningCount)
	case err == nil && load.WaitingCount > 0 && duration-q.minDuration < q.lateDuration/4:
		q.credits = min(q.credits+1, maxRunningCount)
	default:
		q.credits = max(q.credits-0.5, initialRunningCount)
	}
	if load.IsOverloaded && load.WaitingCount > 0 {
		q.congestionTime = now
	}
	q.SetCredits(int(q.credits), now)
}

// isQueued is false for a request whose duration depends on the generation or refresh of shards, for the read that
// precedes a signature, and for a creation that already has its key, which a refusal would leave unclaimed.
func isQueued(request *auth.Request) bool {
	if request.Operation == auth.CreateKey {
		return request.FindOnly || request.Count == 1 && isSheddable(request)
	}
	return request.Operation != auth.GetKey && request.Operation != auth.RefreshKey
}

// runInTurn calls send once request may start in its group, with a context and a client that have the rest of the timeout.
func runInTurn[Result any](ctx context.Context, c *Client, request *auth.Request, send func(context.Context, *Client) (Result, error)) (result Result, err error) {
	if !isQueued(request) {
		return send(ctx, c)
	}
	start, timeout, id := time.Now(), c.getTimeout(), requestQueueID{request.GetGroup(), request.Operation, mayChangeState(request)}
	queue, isKnown := c.requestQueues.Load(id)
	if !isKnown {
		queue, _ = c.requestQueues.LoadOrStore(id, newRequestQueue(id.isChange))
	}
	defer c.queuedCount.Add(-1)
	if c.queuedCount.Add(1) > maxAgentQueuedCount && c.hasAgent.Load() {
		queue.(*requestQueue).DeclareOverload(start)
	}
	hasQuorum := func() bool { return c.router.ExplainTimeout(id.group, timeout).Code != apierror.NoQuorum }
	if queue.(*requestQueue).runRequest(ctx, request.KeyID, timeout, hasQuorum, func() error {
		if !id.isChange {
			result, err = send(ctx, c.deductTime(start))
			return err
		}
		// A change keeps its whole timeout for a quorum, or it could give up on a group that then applies it.
		limited, cancel := context.WithDeadline(ctx, start.Add(routing.ComputeWriteLimit(timeout)))
		defer cancel()
		if result, err = send(limited, c); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && limited.Err() != nil {
			err = routing.NewUnconfirmedError(id.group).WithOutcome(apierror.OutcomeUnknown)
		}
		return err
	}) {
		return result, err
	}
	if err = cmp.Or[error](ctx.Err(), c.router.CheckOpen(), c.router.ExplainTimeout(id.group, timeout)); id.isChange {
		// The caller may have sent the same request before.
		err = apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	return result, err
}
