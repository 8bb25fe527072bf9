package routing

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	// DefaultQuorumTimeout keeps the refusal of a group without a quorum within 2 s,
	// also for a busy client whose goroutines wait 250 ms to be scheduled.
	DefaultQuorumTimeout = 1750 * time.Millisecond
	// writeTimeout bounds a write while its group has a quorum.
	writeTimeout = 35 * time.Second
	// memberTimeout is when a member gives up on a write with Unavailable.
	memberTimeout = 30 * time.Second
	// failoverDelay is the age at which an attempt is late.
	failoverDelay = retry.MaxHedgeDelay
	// costlyFailoverDelay covers a log entry in each of two groups, across regions.
	costlyFailoverDelay = time.Second
	// maxOverloadedCount is the number of Overloaded members at which their group counts as overloaded.
	maxOverloadedCount = seat.Count - seat.Threshold
)

// Call is one idempotent request to a group.
type Call[Response any] struct {
	Group uint16
	// IsWrite means that the request waits for the group's log.
	IsWrite bool
	// OnlyNode, if set, receives every attempt. It may be in another group.
	OnlyNode *Node
	// Excluded members get no attempt and no probe, unless that leaves none, or an error needs confirmation.
	Excluded seat.Set
	// Preferred members are asked before others that are equally likely to answer.
	Preferred seat.Set
	// QuorumTimeout bounds the call, or for a write the time without a quorum.
	// Zero selects DefaultQuorumTimeout.
	QuorumTimeout time.Duration
	// HasAlternative ends a write as soon as 4 members have failed, because the
	// caller can use another group instead of waiting for this one.
	HasAlternative bool
	// IsSheddable ends a write at Overloaded if every member that was asked has refused
	// it. Once one may have admitted the request, the call waits for its result.
	IsSheddable bool
	// NeedsOtherGroups means that a member may be late, or report NoQuorum, because of another
	// group. Such calls have their own budget, and that error does not count against the member.
	NeedsOtherGroups bool
	// IsCostly means that each member that is asked before the first response repeats steps in other groups.
	// One that answers its probes is then late only at costlyFailoverDelay, and at each doubling of that age.
	IsCostly bool
	// InitialWidth is the number of members that are asked at once before the first response. Zero selects 1.
	InitialWidth int
	// Request may be nil. If it is a signature, the call may get Overloaded without an attempt while its group refuses others.
	Request *auth.Request
	// Send makes one attempt. It is called concurrently.
	Send func(ctx context.Context, node *Node) (Response, error)
	// Collect, if set, receives each response in turn, and returns how many
	// further members must respond. Without it, the first response ends the call.
	Collect func(node *Node, response Response) (missingCount int)

	// settled is nil, or points to the members whose response a further round would only repeat.
	settled *seat.Set
	// throttle is nil unless the call counts toward one.
	throttle *throttle
}

// ComputeQuorumTimeout returns the QuorumTimeout with which a node learns of an outage in time to tell the caller of ctx.
// The deadline of ctx omits the caller's round trips, of which a new connection has 3.
func ComputeQuorumTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(DefaultQuorumTimeout, max(time.Until(deadline)*2/3, time.Millisecond))
	}
	return DefaultQuorumTimeout
}

type attemptResult[Response any] struct {
	node     *Node
	response Response
	err      error
	duration time.Duration
}

// execution is the state of one Run. Only Run's goroutine uses it.
type execution[Response any] struct {
	Call[Response]
	router    *Router
	budget    *retry.Budget
	startTime time.Time
	ctx       context.Context
	// queue holds the members that this round has yet to ask.
	queue []*Node
	// results has capacity for one attempt per seat, so that only those at former addresses can block.
	results chan attemptResult[Response]
	// askedNodes holds the node of each seat's last attempt, or nil once followMovedGroup has abandoned that.
	askedNodes [seat.Count]*Node
	// running has an attempt in flight, and late is its part that is older than failoverDelay.
	running, late seat.Set
	// failures holds the error of each seat's last attempt.
	failures [seat.Count]*apierror.Error
	// lastUnavailable is the newest Unavailable of any seat.
	lastUnavailable *apierror.Error
	// timeoutFailure is the first Unavailable that ended an attempt after memberTimeout.
	timeoutFailure *apierror.Error
	// width is the number of timely attempts to keep in flight.
	width         int
	responseCount int
	// seatResponseCounts holds each seat's part of responseCount.
	seatResponseCounts [seat.Count]int
	// hasUnknownOutcome means that an attempt has failed with an error other than a refusal.
	hasUnknownOutcome bool
	failoverTimer     *time.Timer
	// isRefused means that a member has answered Overloaded or NoQuorum.
	isRefused bool
	// isExtra means that the budget has paid for the next attempt, and extra holds the seats for which it has.
	isExtra bool
	extra   seat.Set
	// paidCount counts the failovers that the budget has paid for.
	paidCount int
	// costlyFailoverAge is the age of a costly call at which its next attempt may start.
	costlyFailoverAge time.Duration
	// overloadedCount counts the Overloaded answers to a write since its last response.
	overloadedCount int
}

// Run asks members until the call succeeds, and returns the last response.
//
// It asks the next member at once after a failure, and after failoverDelay
// while a member is silent. When all have been asked, it backs off and starts a
// new round. It accepts an error that is not retryable once 4 members report
// it, because one member may be stale or corrupt. The error is an
// *apierror.Error, or that of ctx.
func Run[Response any](ctx context.Context, router *Router, call Call[Response]) (response Response, err error) {
	if err := router.CheckOpen(); err != nil {
		return response, err
	}
	if request := call.Request; request != nil && request.Operation == auth.Sign && call.OnlyNode == nil {
		t := router.getThrottle(request)
		if !t.admitCall(request.KeyID) {
			return response, router.ExplainTimeout(call.Group, DefaultQuorumTimeout)
		}
		defer func() { t.finishCall(request.KeyID, err) }()
		call.throttle = t
	}
	return runAttempts(ctx, router, call)
}

func runAttempts[Response any](ctx context.Context, router *Router, call Call[Response]) (_ Response, err error) {
	var none Response
	call.QuorumTimeout = cmp.Or(call.QuorumTimeout, DefaultQuorumTimeout)
	timeout := call.QuorumTimeout
	if call.IsWrite {
		timeout = max(writeTimeout, timeout)
	}
	startTime := time.Now()
	// Each attempt carries the deadline to its member, and is cancelled when the call ends.
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	e := &execution[Response]{
		Call: call, router: router, budget: router.GetBudget(call.Group), startTime: startTime, ctx: attemptCtx, width: max(call.InitialWidth, 1),
		results: make(chan attemptResult[Response], seat.Count), failoverTimer: time.NewTimer(failoverDelay), costlyFailoverAge: costlyFailoverDelay,
	}
	defer e.failoverTimer.Stop()
	defer func() {
		// A member's NoQuorum needs no confirmation, but callers give up a key whose shard is lost.
		if apierror.IsShardLost(err) && call.OnlyNode == nil && e.countMatchingFailures(isShardLost) < seat.Threshold {
			err = e.buildNoQuorumError(nil)
		}
	}()
	if call.NeedsOtherGroups {
		e.budget = &router.getGroup(call.Group).crossGroupBudget
	}
	if e.startRound(); e.running == 0 {
		return none, apierror.New(apierror.InvalidArgument, "group %d is not in the topology", call.Group)
	}

	var nextRound, quorumCheckTime <-chan time.Time
	if call.IsWrite {
		quorumCheckTime = time.After(call.QuorumTimeout)
	}
	for roundCount := 1; ; {
		select {
		case result := <-e.results:
			if result.err != nil && attemptCtx.Err() != nil || result.node != e.askedNodes[result.node.GetSeat()] {
				continue
			}
			if isDone, err := e.handleResult(result); err != nil {
				return none, cmp.Or(ctx.Err(), err)
			} else if isDone {
				return result.response, nil
			} else if result.err == nil && e.overloadedCount > 0 {
				// The log has decided the write, so the members that refused it have its result.
				e.overloadedCount, nextRound, roundCount = 0, nil, 1
			}
		case <-e.failoverTimer.C:
			e.markLateAttempts()
			e.followMovedGroup()
		case <-nextRound:
			nextRound = nil
			e.followMovedGroup()
			e.startRound()
		case <-quorumCheckTime:
		case <-attemptCtx.Done():
			if ctx.Err() == nil {
				// The timeout may have ended before any attempt was late. The next call can then tell an outage from overload.
				e.probeMembers()
			}
			return none, cmp.Or(ctx.Err(), e.selectError())
		case <-router.lifetime.Done():
			return none, router.CheckOpen()
		}
		if call.IsWrite && (call.HasAlternative || time.Since(startTime) >= call.QuorumTimeout) && !e.hasQuorum() {
			return none, cmp.Or(ctx.Err(), e.selectError())
		}
		e.startAttempts()
		if len(e.queue) == 0 && nextRound == nil && e.needsAttempt() {
			nextRound, roundCount = time.After(max(retry.ComputeBackoff(roundCount), ComputeOverloadBackoff(e.overloadedCount))), roundCount+1
		}
	}
}

func (e *execution[Response]) listMembers() []*Node {
	if e.OnlyNode != nil {
		return []*Node{e.OnlyNode}
	}
	return e.router.ListMembers(e.Group, e.Excluded)
}

func (e *execution[Response]) startRound() {
	e.queue = slices.DeleteFunc(e.listMembers(), func(node *Node) bool {
		failure := e.failures[node.GetSeat()]
		return e.running.Has(node.GetSeat()) || e.settled != nil && e.settled.Has(node.GetSeat()) || failure != nil && !failure.Code.IsRetryable()
	})
	// A write backs off after each Overloaded, so it asks every member before any twice: only an answer shows that a busy one is alive.
	if unasked := slices.DeleteFunc(slices.Clone(e.queue), func(node *Node) bool { return e.failures[node.GetSeat()] != nil }); e.overloadedCount > 0 && len(unasked) > 0 {
		e.queue = unasked
	}
	e.startAttempts()
}

func (e *execution[Response]) needsAttempt() bool { return (e.running &^ e.late).GetSize() < e.width }

// mayBeAdmitted reports whether a member may have passed the request to its group's log.
func (e *execution[Response]) mayBeAdmitted() bool {
	return e.running != 0 || e.responseCount > 0 || e.hasUnknownOutcome
}

// selectNode returns the queued member that is most likely to answer.
func (e *execution[Response]) selectNode(now time.Time) *Node {
	var degraded seat.Set
	if getDegraded := e.router.config.GetDegradedSeats; getDegraded != nil {
		degraded = getDegraded(e.Group)
	}
	getDelay := func(node *Node) time.Duration {
		if degraded.Has(node.GetSeat()) {
			return max(node.getSilence(now), failoverDelay)
		}
		if silence := node.getSilence(now); silence > 0 || !e.Preferred.Has(node.GetSeat()) || e.failures[node.GetSeat()] != nil {
			return silence
		}
		return -1
	}
	return slices.MinFunc(e.queue, func(a, b *Node) int { return cmp.Compare(getDelay(a), getDelay(b)) })
}

func (e *execution[Response]) startAttempts() {
	for len(e.queue) > 0 && e.needsAttempt() {
		now := time.Now()
		node := e.selectNode(now)
		index := node.GetSeat()
		e.queue = slices.DeleteFunc(e.queue, func(other *Node) bool { return other == node })
		ctx := e.ctx
		if e.running != 0 || e.isRefused {
			ctx = retry.MarkRepeated(ctx)
		}
		e.running, e.askedNodes[index] = e.running.With(index), node
		if e.isExtra {
			e.isExtra, e.extra = false, e.extra.With(index)
		}
		e.failoverTimer.Reset(failoverDelay)
		go func() {
			response, err := e.Send(ctx, node)
			select {
			case e.results <- attemptResult[Response]{node, response, err, time.Since(now)}:
			case <-ctx.Done():
			}
		}()
	}
}

func (e *execution[Response]) probeMembers() {
	for _, node := range e.listMembers() {
		node.startProbe()
	}
}

// handleResult reports whether the call has succeeded, or returns its final error.
func (e *execution[Response]) handleResult(result attemptResult[Response]) (isDone bool, err error) {
	node, index := result.node, result.node.GetSeat()
	e.running, e.late = e.running.Without(index), e.late.Without(index)
	if result.err == nil {
		e.failures[index] = nil
		e.responseCount++
		e.seatResponseCounts[index]++
		node.recordAnswer()
		e.budget.RecordSuccess(e.extra.Has(index))
		if e.Collect == nil {
			return true, nil
		}
		e.width = e.Collect(node, result.response)
		e.markSilentAttempts()
		return e.width <= 0, nil
	}

	failure := apiwire.DecodeError(result.err)
	if failure.Code == apierror.Unavailable {
		failure = apierror.New(failure.Code, "node %d at %s: %s", node.Number, node.Address, failure.Message)
		e.lastUnavailable = failure
		if e.timeoutFailure == nil && result.duration >= memberTimeout {
			e.timeoutFailure = failure
		}
	}
	previous := e.failures[index]
	e.failures[index] = failure
	if e.throttle != nil && failure.Code == apierror.Overloaded {
		e.throttle.recordRefusal(index)
	}
	e.isRefused = e.isRefused || failure.Code == apierror.Overloaded || failure.Code == apierror.NoQuorum
	e.hasUnknownOutcome = e.hasUnknownOutcome || !isLoadShedding(failure)
	node.recordAnswer()
	if apierror.IsShardLost(failure) {
		return false, e.confirmFailure(failure, e.countMatchingFailures(isShardLost))
	}
	if !e.IsWrite && e.recordMemberCause(node, failure, previous) {
		return false, nil
	}
	switch failure.Code {
	case apierror.Unavailable, apierror.NoQuorum:
		if failure.Code == apierror.Unavailable || !e.NeedsOtherGroups {
			node.recordFailure()
		}
		// A member that reports NoQuorum has done work, unlike one that is down.
		if failure.Code == apierror.NoQuorum && !e.IsWrite {
			if e.isExtra = e.takeFailover(); !e.isExtra && e.running == 0 {
				return false, failure
			}
		}
	case apierror.NoCapacity:
		return false, failure
	case apierror.RateLimited, apierror.Overloaded:
		if e.IsSheddable && failure.Code == apierror.Overloaded && !e.mayBeAdmitted() {
			return false, failure
		} else if e.IsWrite {
			e.queue = nil // Back off before the next attempt.
			if failure.Code == apierror.Overloaded {
				e.overloadedCount++
			}
		} else if e.isExtra = failure.Code == apierror.Overloaded && e.OnlyNode == nil &&
			e.countFailures(failure.Code) < maxOverloadedCount && e.budget.TakeHedge(); !e.isExtra {
			// One member may be corrupt, so the budget pays for asking another. An attempt in flight may still succeed.
			if e.queue = nil; e.running == 0 {
				return false, e.preferNoQuorum(failure)
			}
		}
	default:
		return false, e.confirmFailure(failure, e.countFailures(failure.Code))
	}
	return false, nil
}

// confirmFailure returns failure if senderCount members suffice to confirm it, and otherwise makes the call ask more members.
func (e *execution[Response]) confirmFailure(failure *apierror.Error, senderCount int) error {
	// The members that have answered may be stale, and confirm this error later. The excluded ones may have closed their connections because of it.
	e.settled, e.Excluded = nil, 0
	missingCount := seat.Threshold - senderCount
	if missingCount <= 0 || e.OnlyNode != nil {
		// The group has answered, and a client that gets only denials has no success to pay for their failovers.
		e.budget.RefundAttempts(e.paidCount)
		return failure
	}
	if e.Collect == nil {
		// Each surplus attempt of Sign would be a whole coordination.
		e.width = missingCount
	} else {
		e.width = max(e.width, missingCount)
	}
	return nil
}
