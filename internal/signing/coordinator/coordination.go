package coordinator

import (
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// immediateRetryCount bounds, per member, the retries at an epoch switch
	// that have no backoff.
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
	owner               *Coordinator
	serializer          scheduler.Serializer
	id                  uint64
	request             *auth.Request
	protocol            protocol
	done                func(*Result, error)
	hedger              *retry.Hedger
	flow                *flow
	entry               admission.Entry
	startTime, deadline time.Time
	// runOnCaller, unless it is nil, runs a task on the goroutine that waits for the result.
	runOnCaller func(task func())

	local       LocalKey
	signedEpoch uint64

	candidates [seat.Count]candidate
	denials    [seat.Count]*apierror.Error
	// overloaded members are not asked again.
	overloaded seat.Set
	// suspects holds the members that a signer has named in an abort.
	suspects           seat.Set
	setFailureCounts   [seat.Full + 1]uint8
	lastSetFailureTime time.Time
	invalidAttempts    []*attempt

	// attempts is in order of creation.
	attempts               []*attempt
	timer                  scheduler.Timer
	isAdmitted, isFinished bool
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

func (c *coordination) handleDecision(isAdmitted bool) {
	c.runTask(func() {
		if c.isAdmitted = isAdmitted; isAdmitted {
			c.advanceRequest()
		} else {
			c.finishRequest(nil, c.buildRefusal())
		}
	})
}

// getStartDeadline returns the time after which a new attempt would finish too late.
// The bound keeps an outdated estimate from preventing the attempts that would correct it.
func (c *coordination) getStartDeadline(timing retry.Timing) time.Time {
	return c.deadline.Add(-min(timing.MeanLatency*3/2, c.deadline.Sub(c.startTime)/2))
}

// advanceRequest runs at the start, after each failure and on the timer. It
// starts another attempt if that can help, and sets the timer.
func (c *coordination) advanceRequest() {
	now, timing := c.owner.config.Scheduler.Now(), c.hedger.GetTiming()
	delay := c.getStartDeadline(timing).Sub(now)
	switch {
	case delay > 0 && c.isAdmitted:
		delay = min(delay, c.startNextAttempt(now, timing))
	case delay > 0:
	case len(c.attempts) > 0 && now.Before(c.deadline):
		delay = c.deadline.Sub(now)
	default:
		c.finishRequest(nil, c.buildRefusal())
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	if !c.isFinished {
		c.timer = c.owner.config.Scheduler.AfterFunc(delay, func() { c.runTask(c.advanceRequest) })
	}
}

// startNextAttempt returns the time until it must run again.
func (c *coordination) startNextAttempt(now time.Time, timing retry.Timing) time.Duration {
	owner, pollInterval := c.owner, min(max(timing.HedgeDelay, now.Sub(c.startTime)/4), retry.MinBackoff)
	var running *attempt
	var isSplit bool
	for _, a := range c.attempts {
		if a.isOver.Load() {
			continue
		}
		if isSplit {
			// The sessions of that attempt hold slots, for which its successor and other requests may wait.
			running.endAttempt()
			running = nil
		}
		if a.isQueued() && running == nil {
			return c.deadline.Sub(now)
		} else if a.isQueued() {
			return pollInterval
		}
		if delay := a.getTimeUntilLate(now, timing); delay > 0 {
			return delay
		}
		c.recordMiss(a, now)
		running, isSplit = a, a.getAge(now) >= max(probeInterval, timing.HedgeDelay) && a.isSplit(owner.health.getBrokenLinks(now))
	}
	choice := c.selectSigners(now)
	unresponsive := owner.health.getSilentPeers(now, max(probeInterval, timing.HedgeDelay))
	isBlocked := choice.signers == 0 || choice.signers&unresponsive != 0
	switch {
	case choice.signers == 0 && c.overloaded != 0 && running == nil:
		c.finishRequest(nil, c.buildRefusal())
		return 0
	case isBlocked && owner.config.HasFallback && now.Sub(c.startTime) > c.deadline.Sub(now) && c.takeFallback():
		c.finishRequest(nil, apierror.New(apierror.Unavailable, "seats %v of group %d do not answer this client", unresponsive, c.request.KeyID.Group))
		return 0
	case choice.signers == 0,
		c.setFailureCounts[choice.signers] > 0 && now.Sub(c.lastSetFailureTime) < retry.ComputeBackoff(int(c.setFailureCounts[choice.signers])),
		c.isRedundant(choice, now.Add(-timing.FailoverTimeout)):
		return pollInterval
	}
	// An attempt that replaces a failed one uses the same credit, so the budget does not pay for it.
	reason := retry.Failover
	if len(c.attempts) == 0 {
		reason = retry.First
	} else if running != nil && !c.attempts[len(c.attempts)-1].isOver.Load() {
		if isBlocked {
			return pollInterval
		}
		blockers, _ := running.getBlockers()
		isUnresponsive := isSplit || blockers&unresponsive != 0 || c.isFlowStalled(running, now, timing)
		late := retry.LateAttempt{Age: running.getAge(now), IsUnresponsive: isUnresponsive, IsCongested: c.flow.queue.GetLoad().IsCongested()}
		var isAllowed bool
		if reason, isAllowed = c.hedger.TakeAttempt(late); !isAllowed {
			return pollInterval
		}
	}
	owner.Counters.Attempts[reason].Add(1)
	c.startAttempt(choice, now, running != nil)
	return c.attempts[len(c.attempts)-1].getTimeUntilLate(now, timing)
}

// isFlowStalled reports whether the flow has had no reply for a failover timeout while a was late. Attempts that a
// partition has dropped then hold the credits, although their signers answer probes again. The time before missTime
// does not count, because this process may have been paused with unread replies. For one of hundreds of
// clients, and for sessions with rounds, such a gap is normal in overload.
func (c *coordination) isFlowStalled(a *attempt, now time.Time, timing retry.Timing) bool {
	return c.owner.ownSeat != 0 && !c.hasRounds() && min(now.Sub(a.missTime), c.flow.getTimeSinceReply(now)) >= timing.FailoverTimeout
}

// takeFallback charges the budget for asking a member. After a denial that is the only way left to
// confirm it, since signers close the connections of a revoked credential.
func (c *coordination) takeFallback() bool {
	if c.denials != [seat.Count]*apierror.Error{} {
		return c.owner.config.Budget.TakeFailover()
	}
	return c.owner.config.Budget.TakeHedge()
}

func (c *coordination) recordMiss(a *attempt, now time.Time) {
	if a.hasMissed {
		return
	}
	a.hasMissed, a.missTime = true, now
	blockers, isCertain := a.getBlockers()
	c.owner.health.recordSilence(blockers, now)
	if isCertain {
		c.owner.health.penalizePeers(blockers, now)
		c.owner.health.recordLatency(blockers, a.getAge(now), now)
		c.addCost(blockers, costPerMiss)
		c.flow.recordMiss(blockers)
		for signer := range (blockers & a.queued).All() {
			c.owner.health.recordBrokenLinks(signer, a.accepted, now)
		}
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

func (c *coordination) startAttempt(choice selection, now time.Time, isExtra bool) {
	owner := c.owner
	if len(c.attempts) == maxAttemptCount {
		c.discardAttempts(1)
	}
	a := &attempt{parent: c, id: owner.lastID.Add(1), request: c.request, selection: choice, startTime: now, pending: choice.signers, isExtra: isExtra}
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
			member.excludedUntil = now.Add(retry.ComputeBackoff(member.exclusionCount))
		}
	}
	c.addCost(members, costPerMiss)
}

func (c *coordination) handleReply(a *attempt, from seat.Index, reply *wire.Message) {
	if !a.isStarted {
		return
	}
	now := c.owner.config.Scheduler.Now()
	c.flow.recordGrant(from, int(reply.Credits), a.demand, min(now.Sub(a.startTime), retry.MaxHedgeDelay), now)
	// The output of a protocol with rounds waits for all signers, so it says nothing about its sender.
	if !a.hasMissed && (reply.Status == wire.StatusAccepted || reply.Status == wire.StatusSigned && !c.hasRounds()) {
		c.owner.health.recordLatency(seat.NewSet(from), now.Sub(a.startTime), now)
	}
	wasRunning, wasQueued := !a.isOver.Load(), a.isQueued()
	switch {
	case reply.Status == wire.StatusQueued:
		a.queued = a.queued.With(from)
		return
	case reply.Status == wire.StatusAccepted:
		// Signers that choose different epochs have no common setup, so any later attempt pins one.
		if a.allowsLaterEpoch {
			c.candidates[from].epoch, c.candidates[from].hasEpoch = reply.Epoch, true
		}
		if a.accepted = a.accepted.With(from); wasRunning && wasQueued {
			a.startTime = now
			c.advanceRequest()
		}
		// If the attempt stalls after its last admission, its signers must still be asked for the cause.
		a.hasMissed = a.hasMissed && (a.accepted != a.signers || a.queued == 0)
		return
	case reply.Status == wire.StatusOverloaded && wasRunning && wasQueued:
		c.overloaded |= a.signers
		c.finishRequest(nil, c.buildRefusal())
		return
	}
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
