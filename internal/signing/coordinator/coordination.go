package coordinator

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// An attempt is given up, without a budget, after failoverFactor hedge delays.
	failoverFactor     = 4
	minFailoverTimeout = 100 * time.Millisecond
	maxFailoverTimeout = 400 * time.Millisecond
	// retryInterval separates attempts that repeat a failed member or set. It
	// doubles with each repetition, up to maxRetryDoublings times.
	retryInterval     = 20 * time.Millisecond
	maxRetryDoublings = 3
	// immediateRetryCount bounds, per member, the retries at an epoch switch
	// that do not wait for retryInterval.
	immediateRetryCount = 4
	// maxAttemptCount bounds the attempts whose replies a request still reads.
	maxAttemptCount = 16
	maxDenialLength = 512
)

// denialCodes are the errors that a signer may report about a request.
var denialCodes = []apierror.Code{
	apierror.InvalidArgument, apierror.Unauthenticated, apierror.PermissionDenied, apierror.RequestExpired,
	apierror.KeyNotFound, apierror.KeyDisabled, apierror.KeyDeleted, apierror.RateLimited,
}

// coordination is the state of one request on its coordinator. Its mutable
// fields belong to the tasks of its serializer.
type coordination struct {
	owner      *Coordinator
	serializer scheduler.Serializer
	id         uint64
	request    *auth.Request
	protocol   protocol
	done       func(*Result, error)
	startTime  time.Time
	// runOnCaller, unless it is nil, runs a task on the goroutine that waits for the result.
	runOnCaller func(task func())

	local       LocalKey
	signedEpoch uint64

	candidates [seat.Count]candidate
	denials    [seat.Count]*apierror.Error
	// overloaded members are not asked again; responsive ones have replied.
	overloaded, responsive seat.Set
	// suspects holds the members that a signer has named in an abort.
	suspects           seat.Set
	setFailureCounts   [seat.Full + 1]uint8
	lastSetFailureTime time.Time
	invalidAttempts    []*attempt

	// attempts is in order of creation.
	attempts     []*attempt
	timeoutCount int
	timer        scheduler.Timer
	isFinished   bool
	hasSucceeded bool
	// holdsWindowSlot is false while the request waits in its requestQueue. Any goroutine may set it.
	holdsWindowSlot atomic.Bool
}

func (c *coordination) hasRounds() bool { return wire.HasRounds(c.request.KeyID.Scheme) }

func (c *coordination) runTask(task func()) {
	c.serializer.RunTask(func() {
		if !c.isFinished {
			task()
		}
	})
}

func (c *coordination) cancelRequest() {
	c.runTask(func() {
		c.finishRequest(nil, apierror.New(apierror.Unavailable, "the request was cancelled or this node is shutting down; use another member of the group"))
	})
}

// advanceRequest runs at the start, after each failure and on the timer. It
// starts another attempt if that can help, and sets the timer.
func (c *coordination) advanceRequest() {
	now := c.owner.config.Scheduler.Now()
	remaining := c.owner.limits.requestTimeout - now.Sub(c.startTime)
	if remaining <= 0 {
		c.finishRequest(nil, c.buildTimeoutError())
		return
	}
	delay := remaining
	if c.holdsWindowSlot.Load() {
		delay = c.startNextAttempt(now)
	}
	if c.isFinished {
		return
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = c.owner.config.Scheduler.AfterFunc(min(delay, remaining), func() { c.runTask(c.advanceRequest) })
}

// startNextAttempt returns the time until it must run again.
func (c *coordination) startNextAttempt(now time.Time) time.Duration {
	owner := c.owner
	hedgeDelay := owner.latencies[c.request.KeyID.Scheme].getHedgeDelay(owner.limits.minHedgeDelay)
	failoverTimeout := min(max(failoverFactor*hedgeDelay, minFailoverTimeout)<<min(c.timeoutCount, 2), maxFailoverTimeout)
	var running *attempt
	for _, a := range c.attempts {
		if a.isOver.Load() {
			continue
		}
		if age := a.getAge(now); age < hedgeDelay {
			return hedgeDelay - age
		}
		c.recordMiss(a, now)
		running = a
	}
	choice, hasUnresponsiveSigner := c.selectSigners(now)
	switch {
	case choice.signers == 0 && c.overloaded != 0 && running == nil:
		c.finishRequest(nil, c.buildOverloadError())
		return 0
	case choice.signers == 0,
		c.setFailureCounts[choice.signers] > 0 && now.Sub(c.lastSetFailureTime) < computeBackoff(int(c.setFailureCounts[choice.signers])),
		c.isRedundant(choice, now.Add(-failoverTimeout)):
		return min(hedgeDelay, retryInterval)
	}
	reason := ReasonFailover
	switch {
	case len(c.attempts) == 0:
		reason = ReasonFirst
	case running == nil || c.attempts[len(c.attempts)-1].isOver.Load():
	case running.getAge(now) >= failoverTimeout:
		c.timeoutCount++
	case !hasUnresponsiveSigner && owner.takeHedge():
		reason = ReasonHedge
	default:
		return min(failoverTimeout-running.getAge(now), hedgeDelay, retryInterval)
	}
	owner.Counters.Attempts[reason].Add(1)
	c.startAttempt(choice, now)
	return hedgeDelay
}

func (c *coordination) recordMiss(a *attempt, now time.Time) {
	if a.hasMissed {
		return
	}
	a.hasMissed = true
	blockers, isCertain := a.getBlockers()
	c.owner.health.recordSilence(blockers, now)
	if isCertain {
		c.owner.health.penalizePeers(blockers, now)
		c.addCost(blockers, costPerMiss)
	} else {
		c.addCost(blockers, costPerSuspicion)
		for signer := range blockers.All() {
			c.owner.sendMessage(signer, &wire.Message{Kind: wire.KindStallQuery, Scheme: c.request.KeyID.Scheme, AttemptID: a.id})
		}
	}
}

// isRedundant reports whether choice would wait for the same signers as an
// attempt that started after the given time and is still running.
func (c *coordination) isRedundant(choice selection, startedAfter time.Time) bool {
	return slices.ContainsFunc(c.attempts, func(a *attempt) bool {
		blockers, _ := a.getBlockers()
		return !a.isOver.Load() && a.startTime.After(startedAfter) && a.epoch == choice.epoch && blockers&^choice.signers == 0
	})
}

func (c *coordination) startAttempt(choice selection, now time.Time) {
	owner := c.owner
	if len(c.attempts) == maxAttemptCount {
		c.discardAttempts(1)
	}
	a := &attempt{parent: c, id: owner.lastID.Add(1), request: c.request, selection: choice, startTime: now, pending: choice.signers}
	a.allowsLaterEpoch = owner.role.allowsLaterEpoch(c)
	c.attempts = append(c.attempts, a)
	a.queueTime = time.Duration(owner.health.addLoad(a.signers, 1)) * queueTimePerLoad
	owner.mutex.Lock()
	owner.attempts[a.id] = a
	owner.mutex.Unlock()
	c.protocol.prepareAttempt(a)
}

// discardAttempts ends and forgets the oldest count attempts.
func (c *coordination) discardAttempts(count int) {
	for _, a := range c.attempts[:count] {
		a.endAttempt()
		c.owner.mutex.Lock()
		delete(c.owner.attempts, a.id)
		c.owner.mutex.Unlock()
	}
	c.attempts = c.attempts[count:]
}

func (c *coordination) addCost(members seat.Set, cost int) {
	for member := range members.All() {
		c.candidates[member].cost += cost
	}
}

func (c *coordination) excludeMembers(members seat.Set, now time.Time) {
	for index := range members.All() {
		if member := &c.candidates[index]; !now.Before(member.excludedUntil) {
			member.exclusionCount++
			member.excludedUntil = now.Add(computeBackoff(member.exclusionCount))
		}
	}
	c.addCost(members, costPerMiss)
}

// computeBackoff requires a positive failureCount.
func computeBackoff(failureCount int) time.Duration {
	return retryInterval << min(failureCount-1, maxRetryDoublings)
}

func (c *coordination) handleReply(a *attempt, from seat.Index, reply *wire.Message) {
	if !a.isStarted {
		return
	}
	c.responsive = c.responsive.With(from)
	if reply.Status == wire.StatusAccepted {
		a.accepted = a.accepted.With(from)
		return
	}
	wasRunning := !a.isOver.Load()
	if wasRunning {
		a.pending = a.pending.Without(from)
		c.owner.health.addLoad(seat.NewSet(from), -1)
	}
	if reply.Status == wire.StatusSigned && (reply.Epoch == a.epoch || reply.Epoch > a.epoch && a.allowsLaterEpoch) {
		c.denials[from] = nil
		a.outputs[from], a.keyRecords[from], a.outputEpochs[from] = reply.Payload, reply.KeyRecord, reply.Epoch
		if wasRunning && a.pending == 0 {
			c.completeAttempt(a)
		}
		return
	}
	c.recordDecline(a, from, reply)
	a.endAttempt()
	if denial := c.findDenial(); denial != nil {
		c.finishRequest(nil, denial)
	} else if wasRunning {
		c.advanceRequest()
	}
}

func (c *coordination) recordDecline(a *attempt, from seat.Index, reply *wire.Message) {
	now, sender, member := c.owner.config.Scheduler.Now(), seat.NewSet(from), &c.candidates[from]
	switch reply.Status {
	case wire.StatusDenied:
		code, text, _ := strings.Cut(string(reply.Payload[:min(len(reply.Payload), maxDenialLength)]), " ")
		if slices.Contains(denialCodes, apierror.Code(code)) {
			c.denials[from] = &apierror.Error{Code: apierror.Code(code), Message: strings.ToValidUTF8(text, "")}
		}
		// The request may be at fault, so the member is penalized only if it succeeds.
		c.excludeMembers(sender, now)
		return
	case wire.StatusAborted:
		if !a.isOver.Load() {
			c.recordSetFailure(a, now)
		}
		if len(reply.Payload) == 1 {
			// A suspicion is unproven, and may be false.
			suspects := seat.Set(reply.Payload[0]) & a.signers
			c.addCost(suspects|sender, costPenalized)
			c.suspects |= suspects
			c.owner.health.recordBrokenLinks(from, suspects, now)
		}
		return
	case wire.StatusOverloaded:
		c.overloaded |= sender
	case wire.StatusAhead, wire.StatusBehind:
		member.epoch, member.hasEpoch = reply.Epoch, true
	}
	if reply.Status == wire.StatusAhead || reply.Status == wire.StatusRetry {
		if member.retryCount++; member.retryCount <= immediateRetryCount {
			return
		}
	}
	c.excludeMembers(sender, now)
	c.owner.health.penalizePeers(sender, now)
}

func (c *coordination) recordSetFailure(a *attempt, now time.Time) {
	c.setFailureCounts[a.signers] = min(c.setFailureCounts[a.signers], 254) + 1
	c.lastSetFailureTime = now
	c.addCost(a.signers, costPerSuspicion)
}
