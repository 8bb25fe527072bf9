package routing

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
)

// Call is one idempotent request to a group.
type Call[Response any] struct {
	Group uint16
	Class Class
	// Request, if it is set and asks for a signature, waits in the throttle of its credential.
	Request  *auth.Request
	throttle *throttle
	// OnlyNode, if set, receives every attempt. It may be in another group.
	OnlyNode *Node
	// QuorumTimeout bounds the call, or for a Write the time without a quorum.
	// Zero selects DefaultQuorumTimeout.
	QuorumTimeout time.Duration
	// HasAlternative ends a Write as soon as 4 members have failed, because the
	// caller can use another group instead of waiting for this one.
	HasAlternative bool
	// IsSheddable ends a Write at Overloaded if every member that was asked has refused
	// it. Once one may have admitted the request, the call waits for its result.
	IsSheddable bool
	// Send makes one attempt. It is called concurrently.
	Send func(ctx context.Context, node *Node) (Response, error)
	// Collect, if set, receives each response in turn, and returns how many
	// further members must respond. Without it, the first response ends the call.
	Collect func(node *Node, response Response) (missingCount int)
}

// GetClass returns the class of a request.
func GetClass(request *auth.Request) Class {
	switch request.Operation {
	case auth.GetKey, auth.ListKeys, auth.GetStatus:
		return Read
	case auth.Sign:
		if request.KeyID.Scheme == keyid.ECDSA {
			return ECDSASign
		}
		return SchnorrSign
	default:
		return Write
	}
}

type attemptResult[Response any] struct {
	node     *Node
	response Response
	err      error
}

// execution is the state of one Run. Only Run's goroutine uses it.
type execution[Response any] struct {
	Call[Response]
	router *Router
	hedger *retry.Hedger
	ctx    context.Context
	// queue holds the members that this round has yet to ask.
	queue []*Node
	// results has capacity for one attempt per seat, so that no attempt blocks.
	results chan attemptResult[Response]
	// running has an attempt in flight, and late is its part that missed the hedge delay.
	running, late seat.Set
	nodes         [seat.Count]*Node
	startTimes    [seat.Count]time.Time
	// failures holds the error of each seat's last attempt.
	failures [seat.Count]*apierror.Error
	// width is the number of timely attempts to keep in flight.
	width         int
	responseCount int
	// hasUnknownOutcome means that an attempt has failed with an error other than a refusal.
	hasUnknownOutcome bool
	hedgeTimer        *time.Timer
	// isExtra means that the budget has paid for the next attempt, and extra holds the seats for which it has.
	isExtra bool
	extra   seat.Set
}

// Run asks members until the call succeeds, and returns the last response.
//
// It asks the next member at once after a failure, and after the hedge delay
// while a member is silent. When all have been asked, it backs off and starts a
// new round. It accepts an error that is not retryable once 4 members report
// it, because one member may be stale or corrupt. The error is an
// *apierror.Error, or that of ctx.
func Run[Response any](ctx context.Context, router *Router, call Call[Response]) (Response, error) {
	var none Response
	if err := router.CheckOpen(); err != nil {
		return none, err
	}
	call.QuorumTimeout = cmp.Or(call.QuorumTimeout, DefaultQuorumTimeout)
	if call.Request != nil && call.Request.Operation == auth.Sign && call.OnlyNode == nil && call.throttle == nil {
		return runThrottled(ctx, router, call)
	}
	start, timeout := time.Now(), call.QuorumTimeout
	if call.Class == Write {
		timeout = max(writeTimeout, timeout)
	}
	// Each attempt carries the deadline to its member, and is cancelled when the call ends.
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	e := &execution[Response]{
		Call: call, router: router, hedger: &router.getGroup(call.Group).hedgers[call.Class], ctx: attemptCtx, width: 1,
		results: make(chan attemptResult[Response], seat.Count), hedgeTimer: time.NewTimer(failoverDelay),
	}
	defer e.hedgeTimer.Stop()
	if e.startRound(); e.running == 0 {
		return none, apierror.New(apierror.InvalidArgument, "group %d is not in the topology", call.Group)
	}

	// Probes tell a slow group from one that is down, and show the second failover a member that answers.
	// Earlier ones would add the handshakes of many clients to the start of an overload.
	probeTime := time.After(call.QuorumTimeout / 3)
	var nextRound, quorumCheckTime <-chan time.Time
	if call.Class == Write {
		quorumCheckTime = time.After(call.QuorumTimeout)
	}
	for roundCount := 1; ; {
		select {
		case result := <-e.results:
			if result.err != nil && attemptCtx.Err() != nil {
				continue
			}
			if isDone, err := e.handleResult(result); err != nil {
				return none, cmp.Or(ctx.Err(), err)
			} else if isDone {
				return result.response, nil
			}
			if call.Class == Write && (call.HasAlternative || time.Since(start) >= call.QuorumTimeout) && e.isQuorumDenied() {
				return none, e.selectError()
			}
		case <-e.hedgeTimer.C:
			e.markLateAttempts()
		case <-nextRound:
			nextRound = nil
			e.startRound()
		case <-probeTime:
			if !e.throttle.isCongested() {
				e.probeMembers()
			}
		case <-quorumCheckTime:
			if err := e.checkQuorum(); err != nil {
				return none, err
			}
		case <-attemptCtx.Done():
			return none, cmp.Or(ctx.Err(), e.selectError())
		case <-router.lifetime.Done():
			return none, router.CheckOpen()
		}
		e.startAttempts()
		if len(e.queue) == 0 && nextRound == nil && e.needsAttempt() {
			nextRound, roundCount = time.After(retry.ComputeBackoff(roundCount)), roundCount+1
		}
	}
}

func (e *execution[Response]) listMembers() []*Node {
	if e.OnlyNode != nil {
		return []*Node{e.OnlyNode}
	}
	return e.router.ListMembers(e.Group)
}

func (e *execution[Response]) startRound() {
	e.queue = slices.DeleteFunc(e.listMembers(), func(node *Node) bool {
		failure := e.failures[node.GetSeat()]
		return e.running.Has(node.GetSeat()) || failure != nil && !failure.Code.IsRetryable()
	})
	e.startAttempts()
}

func (e *execution[Response]) needsAttempt() bool { return (e.running &^ e.late).GetSize() < e.width }

// mayBeAdmitted reports whether a member may have passed the request to its group's log.
func (e *execution[Response]) mayBeAdmitted() bool {
	return e.running != 0 || e.responseCount > 0 || e.hasUnknownOutcome
}

func (e *execution[Response]) startAttempts() {
	for len(e.queue) > 0 && e.needsAttempt() {
		// A member that owes the answer to a probe is asked last.
		position := max(0, slices.IndexFunc(e.queue, func(node *Node) bool { return node.silentSince.Load() == nil }))
		node := e.queue[position]
		index := node.GetSeat()
		e.queue = slices.Delete(e.queue, position, position+1)
		e.running, e.nodes[index], e.startTimes[index] = e.running.With(index), node, time.Now()
		if e.isExtra {
			e.isExtra, e.extra = false, e.extra.With(index)
		}
		e.hedgeTimer.Reset(e.hedger.GetTiming().HedgeDelay)
		go func() {
			response, err := e.Send(e.ctx, node)
			e.results <- attemptResult[Response]{node, response, err}
		}()
	}
}

// markLateAttempts stops counting on the attempts in flight, which makes
// startAttempts hedge them, if the budget allows it.
func (e *execution[Response]) markLateAttempts() {
	isCongested := e.throttle.isCongested()
	for index := range (e.running &^ e.late).All() {
		remaining := failoverDelay - time.Since(e.startTimes[index])
		if _, isAllowed := e.hedger.TakeAttempt(retry.LateAttempt{IsUnresponsive: remaining <= 0 && !isCongested, IsCongested: isCongested}); isAllowed {
			e.late, e.isExtra = e.late.With(index), true
		} else if remaining > 0 {
			e.hedgeTimer.Reset(remaining)
			continue
		} else {
			e.hedgeTimer.Reset(failoverDelay)
		}
		if e.Class == Write {
			// The whole group is as slow as its log, so let a probe test this member.
			e.nodes[index].recordMiss(0)
		} else {
			e.nodes[index].recordMiss(probeInterval)
		}
	}
}

// handleResult reports whether the call has succeeded, or returns its final error.
func (e *execution[Response]) handleResult(result attemptResult[Response]) (isDone bool, err error) {
	node, index := result.node, result.node.GetSeat()
	e.running, e.late = e.running.Without(index), e.late.Without(index)
	if result.err == nil {
		e.failures[index] = nil
		e.responseCount++
		node.recordSuccess()
		e.hedger.RecordSuccess(time.Since(e.startTimes[index]), e.extra.Has(index))
		if e.Collect == nil {
			return true, nil
		}
		e.width = e.Collect(node, result.response)
		return e.width <= 0, nil
	}

	failure := apiwire.DecodeError(result.err)
	if failure.Code == apierror.Unavailable {
		failure = apierror.New(failure.Code, "node %d at %s: %s", node.Number, node.Address, failure.Message)
	}
	e.failures[index] = failure
	e.hasUnknownOutcome = e.hasUnknownOutcome || failure.Code != apierror.Overloaded && failure.Code != apierror.RateLimited
	node.silentSince.Store(nil)
	switch failure.Code {
	case apierror.Unavailable, apierror.NoQuorum:
		node.recordMiss(probeInterval)
		node.silentSince.Store(new(time.Time))
		// A member that reports NoQuorum has done work, unlike one that is down.
		if failure.Code == apierror.NoQuorum && e.Class != Write {
			if e.isExtra = e.hedger.Budget.TakeFailover(); !e.isExtra && e.running == 0 {
				return false, failure
			}
		}
	case apierror.NoCapacity:
		return false, failure
	case apierror.RateLimited, apierror.Overloaded:
		if e.IsSheddable && failure.Code == apierror.Overloaded && !e.mayBeAdmitted() {
			return false, failure
		} else if e.Class == Write {
			e.queue = nil // Back off before the next attempt.
		} else if e.isExtra = failure.Code == apierror.Overloaded && e.OnlyNode == nil &&
			e.countFailures(failure.Code) < maxOverloadedCount && !e.throttle.isCongested() && e.hedger.Budget.TakeHedge(); !e.isExtra {
			// One member may be corrupt, so the budget pays for asking another. An attempt in flight may still succeed.
			if e.queue = nil; e.running == 0 {
				return false, failure
			}
		}
	default:
		missingCount := seat.Threshold - e.countFailures(failure.Code)
		if missingCount <= 0 || e.OnlyNode != nil {
			return false, failure
		}
		if e.Collect == nil {
			// Each surplus attempt of Sign would be a whole coordination.
			e.width = missingCount
		} else {
			e.width = max(e.width, missingCount)
		}
	}
	return false, nil
}
