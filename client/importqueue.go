package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxRunningImportCount creations or lookups run per group. That leaves room in the backlog at which a member refuses creations.
	maxRunningImportCount = 3 * apiwire.MaxImportCount
	// importCollectionDelay bounds the time for which a call that is not full delays the next.
	importCollectionDelay = 20 * time.Millisecond
	// Each member has a credential's rate limit, and the imports take the tokens of pacedMemberCount members. The rest is slack for an uneven choice of members.
	pacedMemberCount = 5
	// A lookup takes a token on each member that confirms it, a creation on one member, and a reservation two on each.
	lookupTokenCount, creationTokenCount, reservationTokenCount = seat.Threshold, 1, 2 * seat.Count
	// rateLimitPollInterval separates the requests for a topology with the credential's current rate limit.
	rateLimitPollInterval = time.Minute
)

// importQueue combines the creations and lookups that the imports of one client send to a group into calls.
// admitImport bounds its length.
type importQueue struct {
	client       *Client
	group        uint16
	running      *semaphore.Weighted
	tokens       *rate.Limiter
	topologyPoll rate.Sometimes

	mutex sync.Mutex
	// waiting is indexed by queuedImport.getClass. The classes take turns, so a key is stored soon after its lookup, and a small import waits for no bulk import.
	waiting       [importClassCount][]*queuedImport
	nextClass     int
	isDispatching bool
}

// queuedImport is one attempt of a creation or lookup.
type queuedImport struct {
	importer *importer
	body     auth.Request
	// maxCallSize bounds the requests of its call.
	maxCallSize int
	// isTaken is set by the queue before it sends the request, or by the caller when it leaves.
	isTaken atomic.Bool
	// done is closed once the other fields are set. err is that of the whole call, which had callSize requests.
	done     chan struct{}
	answer   importAnswer
	err      error
	callSize int
}

const importClassCount = 4

// getClass separates lookups from creations, which share no call, and bulk imports from others.
func (r *queuedImport) getClass() (class int) {
	if r.body.FindOnly {
		class++
	}
	if r.importer.isBulk {
		class += 2
	}
	return class
}

func newImportQueue(c *Client, group uint16) *importQueue {
	return &importQueue{
		client: c, group: group, running: semaphore.NewWeighted(maxRunningImportCount), tokens: rate.NewLimiter(0, 0),
		topologyPoll: rate.Sometimes{Interval: rateLimitPollInterval},
	}
}

// waitForAnswer returns once request is done, or ctx has ended. If isSent is false, the request never leaves the process.
func (q *importQueue) waitForAnswer(ctx context.Context, request *queuedImport) (isSent bool, err error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	request.done = make(chan struct{})
	q.mutex.Lock()
	waiting := q.waiting[request.getClass()]
	if len(waiting) == cap(waiting) {
		// Only the requests of callers that still wait make the queue grow.
		waiting = slices.DeleteFunc(waiting, func(other *queuedImport) bool { return other.isTaken.Load() })
		waiting = slices.Grow(waiting, len(waiting))
	}
	if q.waiting[request.getClass()] = append(waiting, request); !q.isDispatching {
		q.isDispatching = true
		go q.dispatchCalls()
	}
	q.mutex.Unlock()
	select {
	case <-request.done:
		return true, nil
	case <-ctx.Done():
		return request.isTaken.Swap(true), ctx.Err()
	}
}

// getRateLimit returns 0 if the credential has none.
func (q *importQueue) getRateLimit() int {
	if credential := q.client.topology.Load().FindCredential(q.client.credentialID); credential != nil {
		return credential.RateLimit
	}
	return 0
}

// waitForTokens keeps the client below its rate limit. A member refuses a whole call for one missing token,
// and the tokens that the call has taken there and on the other members are lost.
func (q *importQueue) waitForTokens(count int) {
	if limit := q.getRateLimit(); limit > 0 {
		q.tokens.SetLimit(rate.Limit(limit) * pacedMemberCount)
		q.tokens.SetBurst(max(limit, reservationTokenCount))
		time.Sleep(min(q.tokens.ReserveN(time.Now(), count).Delay(), reservationTimeout))
	}
}

// dispatchCalls runs until the queue is empty.
func (q *importQueue) dispatchCalls() {
	for {
		// No more requests run than the rate limit allows in one second.
		callSize, weight := apiwire.MaxImportCount, 1
		if limit := min(q.getRateLimit(), apiwire.MaxImportCount*seat.Threshold); limit > 0 {
			callSize, weight = max(limit/seat.Threshold, 1), (maxRunningImportCount+limit-1)/limit
		}
		_ = q.running.Acquire(context.Background(), int64(callSize*weight)) // Each call ends by itself.
		if q.pollRateLimit() {
			q.running.Release(int64(callSize * weight))
			continue
		}
		requests, isFull := q.takeRequests(callSize)
		q.running.Release(int64((callSize - len(requests)) * weight))
		if len(requests) == 0 {
			return
		}
		tokenCount, done := creationTokenCount, make(chan struct{})
		if requests[0].body.FindOnly {
			tokenCount = lookupTokenCount
		}
		q.waitForTokens(tokenCount * len(requests))
		go func() {
			defer close(done)
			defer q.running.Release(int64(len(requests) * weight))
			q.runCall(requests)
		}()
		if !isFull {
			select {
			case <-done:
			case <-time.After(importCollectionDelay):
			}
		}
	}
}

// pollRateLimit reports whether it has asked for a newer topology.
func (q *importQueue) pollRateLimit() (isPolled bool) {
	q.topologyPoll.Do(func() {
		_, _ = q.client.FetchTopology(context.Background()) // The calls report an outage.
		isPolled = true
	})
	return isPolled
}

// takeRequests returns the oldest requests of one class whose callers still wait. If there are none, the next request starts dispatchCalls again.
func (q *importQueue) takeRequests(callSize int) (requests []*queuedImport, isFull bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range importClassCount {
		class := q.nextClass
		waiting := q.waiting[class]
		for len(waiting) > 0 && len(requests) < min(callSize, waiting[0].maxCallSize) {
			if request := waiting[0]; !request.isTaken.Swap(true) {
				requests, callSize = append(requests, request), min(callSize, request.maxCallSize)
			}
			waiting[0], waiting = nil, waiting[1:]
		}
		if q.waiting[class], q.nextClass = waiting, (class+1)%importClassCount; len(requests) > 0 {
			return requests, len(waiting) > 0 || len(requests) == callSize
		}
	}
	q.isDispatching = false
	return nil, false
}

// runCall outlives the callers, because a creation that is cancelled on its way loses its slot.
func (q *importQueue) runCall(requests []*queuedImport) {
	bodies := make([]*auth.Request, len(requests))
	for i, request := range requests {
		bodies[i] = new(request.body)
	}
	answers, err := q.client.fetchImportAnswers(context.Background(), q.group, bodies)
	if err != nil && !apierror.GetCode(err).IsRetryable() && slices.ContainsFunc(requests, func(other *queuedImport) bool { return other.importer != requests[0].importer }) {
		// The error may concern only one call of ImportKeys, such as its namespace.
		parts := map[*importer][]*queuedImport{}
		for _, request := range requests {
			parts[request.importer] = append(parts[request.importer], request)
		}
		var running sync.WaitGroup
		for _, part := range parts {
			running.Go(func() { q.runCall(part) })
		}
		running.Wait()
		return
	}
	for i, request := range requests {
		if request.err, request.callSize = err, len(requests); err == nil {
			request.answer = answers[i]
		}
		close(request.done)
	}
}
