package policy

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// immediateRetryCount bounds, per member, the retries at an epoch switch that have no backoff.
const immediateRetryCount = 4

func (m *Machine) handleReply(from seat.Index, reply *wire.Message) {
	a, isInterim := m.attempts[reply.AttemptID], reply.Status < wire.StatusSigned
	if isInterim && (a == nil || a.isOver) {
		m.addAction(Send{To: seat.NewSet(from), Kind: wire.KindCancel, Scheme: reply.Scheme, AttemptID: reply.AttemptID})
		return
	}
	if a == nil || a.awaited != 0 || !a.pending.Has(from) || a.request.Key.Scheme != reply.Scheme ||
		isInterim && (!a.request.hasRounds() || a.accepted.Has(from) || reply.Status == wire.StatusQueued && a.queued.Has(from)) {
		return
	}
	r, wasQueued := a.request, a.isQueued()
	m.recordGrant(a, from, int(reply.Credits))
	// Only a first reply says something about its sender. A later one has waited for admission or for all signers.
	if l := &m.peers[from].latency; a.getSilentSigners().Has(from) && reply.Status <= wire.StatusSigned {
		if l.addRoundTrip(m.now.Sub(a.startTime), m.now); !a.hasMissed {
			l.addExcess(m.now.Sub(a.startTime)-a.queueTimes[from], m.now)
		}
	}
	a.progressTime = m.now
	if isInterim {
		m.handleInterimReply(a, from, reply)
		return
	}
	if a.pending = a.pending.Without(from); !a.isOver {
		m.peers[from].load--
	}
	switch {
	case reply.Status == wire.StatusOverloaded && wasQueued && !a.isOver:
		r.overloaded |= a.signers
		r.flow.queue.DeclareOverload(m.now)
		m.finishRequest(r, 0, m.buildRefusal(r))
	case reply.Status == wire.StatusSigned && (reply.Epoch == a.epoch || reply.Epoch > a.epoch && a.allowsLaterEpoch):
		// An attempt that has been replaced counts too. Its successor may wait in the same queues.
		r.denials[from], r.causes[from] = nil, 0
		if a.outputEpochs[from], a.signed = reply.Epoch, a.signed.With(from); a.signed == a.signers {
			m.completeAttempt(a, reply.Epoch)
		} else if a.pending == 0 {
			m.failAttempt(a.id, 0)
		}
	default:
		// After a refresh the other signers' nonces are outdated too, and their replies bring new ones.
		if m.recordDecline(a, from, reply); reply.Status != wire.StatusRetry || r.hasRounds() || a.pending == 0 {
			m.failAttempt(a.id, 0)
		}
		if denial := m.findDenial(r); denial != nil {
			m.finishRequest(r, 0, denial)
		}
	}
}

func (m *Machine) handleInterimReply(a *attempt, from seat.Index, reply *wire.Message) {
	if a.isQueued() {
		a.startTime, a.hasMissed = m.now, false
		m.wakeRequest(a.request, m.now)
	}
	// The signers of an attempt that stalls after its last answer must still be asked for the cause.
	if a.hasMissed && a.getSilentSigners() == seat.NewSet(from) {
		a.hasMissed = false
		m.wakeRequest(a.request, m.now.Add(m.getTiming(a).mean))
	}
	if reply.Status == wire.StatusQueued {
		a.queued = a.queued.With(from)
		return
	}
	// Signers that choose different epochs have no common setup, so any later attempt pins one.
	if a.accepted = a.accepted.With(from); a.allowsLaterEpoch {
		a.request.addClaim(from, reply.Epoch)
	}
}

// completeAttempt never combines the outputs of different epochs. It records each as its sender's claim instead.
func (m *Machine) completeAttempt(a *attempt, epoch uint64) {
	if a.signers.Filter(func(signer seat.Index) bool { return a.outputEpochs[signer] != epoch }) == 0 {
		a.epoch = epoch
		m.addAction(Combine{AttemptID: a.id, Epoch: epoch})
		return
	}
	for signer := range a.signers.All() {
		a.request.addClaim(signer, a.outputEpochs[signer])
	}
	m.failAttempt(a.id, 0)
}

func (m *Machine) recordDecline(a *attempt, from seat.Index, reply *wire.Message) {
	r, sender := a.request, seat.NewSet(from)
	switch reply.Status {
	case wire.StatusDenied, wire.StatusUnavailable:
		r.recordReason(from, reply)
	case wire.StatusAborted:
		if !a.isOver {
			m.recordSetFailure(a)
		}
		if len(reply.Payload) == 1 {
			suspects := seat.Set(reply.Payload[0]) & a.signers
			r.suspects[from] |= suspects
			r.addDelay(suspects | sender)
		}
		return
	case wire.StatusOverloaded:
		r.overloaded |= sender
	case wire.StatusAhead, wire.StatusBehind:
		r.addClaim(from, reply.Epoch)
	}
	if reply.Status == wire.StatusAhead || reply.Status == wire.StatusRetry {
		if r.retryCounts[from]++; r.retryCounts[from] <= immediateRetryCount {
			return
		}
	}
	r.excludeMembers(sender, m.now)
}

func (m *Machine) recordSetFailure(a *attempt) {
	a.request.setFailureCount++
	a.request.addExclusion(a.signers, m.now)
	m.failures.addFailure(a.signers, m.getFailurePeriod(a), m.now)
}

func (e Combined) applyTo(m *Machine) {
	a := m.attempts[e.AttemptID]
	if a == nil {
		return
	}
	r := a.request
	if !e.IsValid {
		r.recordInvalidSignature(m.now.Sub(a.startTime), m.now)
		m.recordSetFailure(a)
		m.failAttempt(a.id, 0)
		return
	}
	m.config.Budget.RecordSuccess(a.reason == retry.Hedge)
	if !a.spansOutage {
		m.estimates[r.Key.Scheme].addSample(m.now.Sub(a.startTime), m.getTiming(a).roundTrip)
	}
	// Until now the request or another member could have been the cause of a decline.
	ahead := r.claimants.Filter(func(index seat.Index) bool { return r.claims[index] > a.epoch })
	for member := range (r.declined | ahead).All() {
		m.failures.addFailure(seat.NewSet(member), retry.MinFailoverTimeout, m.now)
	}
	for reporter, suspects := range r.suspects {
		m.blameLinks(a, seat.Index(reporter), suspects)
	}
	if m.failures.clearFailures(a.signers, m.now); r.hasRounds() {
		m.lastSigners = a.signers
		// An attempt that has avoided a stall, which is over by now, must not move the next requests away from their tickets.
		if m.ticketSigners == 0 || m.ticketSigners == a.signers || m.ticketSigners != m.selectNextECDSASigners() {
			m.setTicketSigners(a.signers)
		}
	}
	m.finishRequest(r, a.id, nil)
}
