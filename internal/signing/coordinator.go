package signing

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// requestTimeout leaves the refusal time to reach the client within 2 s.
	requestTimeout = 1650 * time.Millisecond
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
	service    *Service
	serializer serializer
	id         uint64
	request    *auth.Request
	protocol   protocol
	done       func(*Result, error)
	startTime  time.Time
	timeout    time.Duration
	// runOnCaller, unless it is nil, runs a task on the goroutine that waits for the result.
	runOnCaller func(task func())

	// key has a nil PublicKey while this member does not know the key.
	key         keyring.Key
	signedEpoch uint64
	// switchGeneration is this member's active generation if the key's shard
	// started it, and otherwise 0. Signers may still be about to follow.
	switchGeneration uint64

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
	timer        Timer
	isFinished   bool
	hasSucceeded bool
	// holdsWindowSlot is false while the request waits in its requestQueue. Any goroutine may set it.
	holdsWindowSlot atomic.Bool
}

func (c *coordination) runTask(task func()) {
	c.serializer.runTask(func() {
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
	now := c.service.scheduler.Now()
	remaining := c.timeout - now.Sub(c.startTime)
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
	c.timer = c.service.scheduler.AfterFunc(min(delay, remaining), func() { c.runTask(c.advanceRequest) })
}

// startNextAttempt returns the time until it must run again.
func (c *coordination) startNextAttempt(now time.Time) time.Duration {
	service := c.service
	minDelay := minHedgeDelay
	if service.isClient() {
		minDelay = minClientHedgeDelay
	}
	hedgeDelay := service.latencies[c.request.KeyID.Scheme].getHedgeDelay(minDelay)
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
	reason := reasonFailover
	switch {
	case len(c.attempts) == 0:
		reason = reasonFirst
	case running == nil || c.attempts[len(c.attempts)-1].isOver.Load():
	case running.getAge(now) >= failoverTimeout:
		c.timeoutCount++
	case !hasUnresponsiveSigner && service.takeHedge():
		reason = reasonHedge
	default:
		return min(failoverTimeout-running.getAge(now), hedgeDelay, retryInterval)
	}
	service.metrics.attempts[reason].Inc()
	c.startAttempt(choice, now)
	return hedgeDelay
}

func (c *coordination) recordMiss(a *attempt, now time.Time) {
	if a.hasMissed {
		return
	}
	a.hasMissed = true
	blockers, isCertain := a.getBlockers()
	c.service.health.recordSilence(blockers, now)
	if isCertain {
		c.service.health.penalizePeers(blockers, now)
		c.addCost(blockers, costPerMiss)
	} else {
		c.addCost(blockers, costPerSuspicion)
		for signer := range blockers.All() {
			c.service.sendMessage(signer, &message{kind: kindStallQuery, scheme: c.request.KeyID.Scheme, attemptID: a.id})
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
	service := c.service
	if len(c.attempts) == maxAttemptCount {
		c.discardAttempts(1)
	}
	a := &attempt{parent: c, id: service.lastID.Add(1), request: c.request, selection: choice, startTime: now, pending: choice.signers}
	// A client has no log, so its epoch is a lower bound until members have disagreed.
	a.allowsLaterEpoch = service.isClient() && !c.protocol.hasRounds() &&
		!slices.ContainsFunc(c.candidates[:], func(member candidate) bool { return member.hasEpoch })
	c.attempts = append(c.attempts, a)
	a.queueTime = time.Duration(service.health.addLoad(a.signers, 1)) * queueTimePerLoad
	service.mutex.Lock()
	service.attempts[a.id] = a
	service.mutex.Unlock()
	c.protocol.prepareAttempt(a)
}

// discardAttempts ends and forgets the oldest count attempts.
func (c *coordination) discardAttempts(count int) {
	for _, a := range c.attempts[:count] {
		a.endAttempt()
		c.service.mutex.Lock()
		delete(c.service.attempts, a.id)
		c.service.mutex.Unlock()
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

func (c *coordination) handleReply(a *attempt, from seat.Index, reply *message) {
	if !a.isStarted {
		return
	}
	c.responsive = c.responsive.With(from)
	if reply.status == statusAccepted {
		a.accepted = a.accepted.With(from)
		return
	}
	wasRunning := !a.isOver.Load()
	if wasRunning {
		a.pending = a.pending.Without(from)
		c.service.health.addLoad(seat.NewSet(from), -1)
	}
	if reply.status == statusSigned && (reply.epoch == a.epoch || reply.epoch > a.epoch && a.allowsLaterEpoch) {
		c.denials[from] = nil
		a.outputs[from], a.keyRecords[from], a.outputEpochs[from] = reply.payload, reply.keyRecord, reply.epoch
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

func (c *coordination) recordDecline(a *attempt, from seat.Index, reply *message) {
	now, sender, member := c.service.scheduler.Now(), seat.NewSet(from), &c.candidates[from]
	switch reply.status {
	case statusDenied:
		code, text, _ := strings.Cut(string(reply.payload[:min(len(reply.payload), maxDenialLength)]), " ")
		if slices.Contains(denialCodes, apierror.Code(code)) {
			c.denials[from] = &apierror.Error{Code: apierror.Code(code), Message: strings.ToValidUTF8(text, "")}
		}
		// The request may be at fault, so the member is penalized only if it succeeds.
		c.excludeMembers(sender, now)
		return
	case statusAborted:
		if !a.isOver.Load() {
			c.recordSetFailure(a, now)
		}
		if len(reply.payload) == 1 {
			// A suspicion is unproven, and may be false.
			suspects := seat.Set(reply.payload[0]) & a.signers
			c.addCost(suspects|sender, costPenalized)
			c.suspects |= suspects
			c.service.health.recordBrokenLinks(from, suspects, now)
		}
		return
	case statusOverloaded:
		c.overloaded |= sender
	case statusAhead, statusBehind:
		member.epoch, member.hasEpoch = reply.epoch, true
	}
	if reply.status == statusAhead || reply.status == statusRetry {
		if member.retryCount++; member.retryCount <= immediateRetryCount {
			return
		}
	}
	c.excludeMembers(sender, now)
	c.service.health.penalizePeers(sender, now)
}

func (c *coordination) recordSetFailure(a *attempt, now time.Time) {
	c.setFailureCounts[a.signers] = min(c.setFailureCounts[a.signers], 254) + 1
	c.lastSetFailureTime = now
	c.addCost(a.signers, costPerSuspicion)
}
