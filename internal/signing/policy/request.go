package policy

import (
	"container/heap"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// A request runs searchAttemptCount attempts at once from minSearchFailureCount invalid ECDSA signatures on. One corrupt signer causes fewer.
const minSearchFailureCount, searchAttemptCount = 3, 8

// exclusion delays the next attempt with a member that has declined a request, or a set that has failed it.
type exclusion struct {
	count   int
	endTime time.Time
}

type request struct {
	Request
	startTime time.Time
	flow      *flow
	entry     admission.Entry
	// isBlocked means that the request needs an attempt, and no set is available.
	isAdmitted, isShed, isBlocked bool
	wakeTime                      time.Time
	heapIndex                     int
	// attempts is in order of creation.
	attempts []*attempt
	// timeoutCount counts the attempts that timed out without an explanation.
	timeoutCount int
	// setFailureCount counts those that aborted or gave an invalid signature.
	setFailureCount int
	// invalidSignatureCount counts only the latter.
	invalidSignatureCount int
	// searchWidth is the number of attempts to run at once.
	searchWidth int

	// epoch is the highest Prepared.Epoch, and claims holds the epoch that each of claimants has reported.
	epoch     uint64
	claims    [seat.Count]uint64
	claimants seat.Set
	// denials and causes hold the reason that each member has stated since its last output.
	denials [seat.Count]*apierror.Error
	causes  [seat.Count]wire.Cause
	// suspects holds the signers that each member has named in an abort.
	suspects [seat.Count]seat.Set
	// declined members have an exclusion, and overloaded ones are not asked again.
	declined, overloaded seat.Set
	exclusions           map[seat.Set]exclusion
	// delayCounts counts the attempts that each member may have delayed, and retryCounts its requests for another one.
	delayCounts, retryCounts [seat.Count]int
}

func (r *request) hasRounds() bool { return wire.HasRounds(r.Key.Scheme) }

// needsSearchAttempt reports whether r should try another set beside its running attempts. An invalid ECDSA signature
// names no signer. Beside 3 corrupt members only 1 of the 35 sets works, and a timeout is too short to try them in sequence.
func (r *request) needsSearchAttempt(runningCount int) bool {
	if r.searchWidth == 0 {
		return false
	}
	load := r.flow.queue.GetLoad()
	return runningCount < min(r.searchWidth, load.Credits/max(load.RunningCount, 1))
}

// recordInvalidSignature widens the search if attempts of that duration would otherwise leave sets untried at the deadline. It then also begins one failure earlier.
func (r *request) recordInvalidSignature(duration time.Duration, now time.Time) {
	if r.invalidSignatureCount++; !r.hasRounds() {
		return
	}
	stepCount := max(int(r.Deadline.Sub(now)/max(duration, time.Millisecond)), 1)
	switch width := (len(signerSets) - r.invalidSignatureCount + stepCount - 1) / stepCount; {
	case r.invalidSignatureCount >= minSearchFailureCount:
		r.searchWidth = max(r.searchWidth, searchAttemptCount)
	case r.invalidSignatureCount == minSearchFailureCount-1 && width > searchAttemptCount/2:
		r.searchWidth = max(width, searchAttemptCount)
	}
}

// isSaturated is false for a request that only ranks the members.
func (r *request) isSaturated() bool {
	if !r.isAdmitted || r.hasRounds() {
		return false
	}
	load := r.flow.queue.GetLoad()
	return load.IsCongested() && load.RunningCount >= minSaturatedLoad
}

func (r *request) isExcluded(members seat.Set, now time.Time) bool {
	return len(r.exclusions) > 0 && now.Before(r.exclusions[members].endTime)
}

func (r *request) addExclusion(members seat.Set, now time.Time) {
	if r.exclusions == nil {
		r.exclusions = map[seat.Set]exclusion{}
	}
	if count := r.exclusions[members].count + 1; !r.isExcluded(members, now) {
		r.exclusions[members] = exclusion{count, now.Add(retry.ComputeBackoff(count))}
	}
	r.addDelay(members)
}

func (r *request) excludeMembers(members seat.Set, now time.Time) {
	r.declined |= members
	for member := range members.All() {
		r.addExclusion(seat.NewSet(member), now)
	}
}

func (r *request) addDelay(members seat.Set) {
	for member := range members.All() {
		r.delayCounts[member]++
	}
}

func (r *request) addClaim(member seat.Index, epoch uint64) {
	r.claims[member], r.claimants = epoch, r.claimants.With(member)
}

func (e Request) applyTo(m *Machine) {
	r := &request{Request: e, startTime: m.now, wakeTime: m.now, flow: m.getFlow(flowID{e.CredentialID, e.Key.Scheme})}
	r.entry = admission.Entry{Key: e.Key, ArrivalTime: m.now, OnDecision: func(isAdmitted bool) {
		r.isAdmitted, r.isShed = isAdmitted, !isAdmitted
		m.wakeRequest(r, m.now)
	}}
	m.requests[e.ID], r.flow.announcedCount = r, max(r.flow.announcedCount-1, 0)
	heap.Push(&m.schedule, r)
	// What arrives just after a pause of this process has waited in its sockets.
	if m.now.Sub(m.resumeTime) < min(m.pauseDuration, admission.MaxWaitTime) {
		r.entry.ArrivalTime = m.now.Add(-m.pauseDuration)
	}
	r.flow.queue.AddEntry(&r.entry, m.now)
}

// advanceRequest finishes r, or moves its wakeTime into the future.
func (m *Machine) advanceRequest(r *request) {
	wakeTime := r.Deadline
	switch r.isBlocked = false; {
	case len(r.attempts) == 0 && m.now.Before(r.flow.pauseEndTime):
		m.finishRequest(r, 0, r.flow.rateLimitDenial)
		return
	case r.isShed, !m.now.Before(r.Deadline):
		m.finishRequest(r, 0, m.buildRefusal(r))
		return
	case r.isAdmitted:
		wakeTime = m.now.Add(min(m.advanceAttempts(r), wakeTime.Sub(m.now)))
		m.sendProbes(seat.Full, sampleInterval)
	}
	if r.isBlocked {
		if err := m.checkBlockedRequest(r); err != nil {
			m.finishRequest(r, 0, err)
			return
		}
	}
	if r.HasFallback && r.isAdmitted && (r.isBlocked || m.failures.hasSilentLink(seat.Full, m.now)) {
		m.startFallback(r)
	}
	m.wakeRequest(r, wakeTime)
}

// advanceAttempts starts an attempt if one is due, and returns the time until it must run again.
func (m *Machine) advanceAttempts(r *request) time.Duration {
	running, delay, isLate := m.superviseAttempts(r)
	reason, avoided := retry.Failover, []seat.Set(nil)
	pollInterval := min(max(m.now.Sub(r.startTime)/4, MinClientHedgeDelay), retry.MinBackoff)
	switch {
	case m.GetSilentMembers(0).GetSize() > seat.Count-seat.Threshold:
		// The timeouts start again, so that paused members can answer the attempts that they hold when they resume.
		for _, a := range running {
			a.progressTime = m.now
			a.spansOutage = a.spansOutage || m.GetSilentMembers(retry.MaxHedgeDelay).GetSize() > seat.Count-seat.Threshold
		}
		r.isBlocked = true
		return pollInterval
	case len(r.attempts) == 0:
		reason = retry.First
	case len(running) == 0 || delay <= 0:
	case m.hasLinkedAlternative(r, running):
		for ; len(running) > 0; running = running[1:] {
			m.endAttempt(running[0])
		}
	case r.needsSearchAttempt(len(running)):
		for _, a := range running {
			avoided = append(avoided, a.signers)
		}
	case !isLate:
		return delay
	default:
		// An attempt that awaits an approval over a silent link is not merely slow, so its successor needs no hedge budget.
		if last := r.attempts[len(r.attempts)-1]; !last.isOver && (!last.awaitsApproval() || !m.failures.hasSilentLink(last.signers, m.now)) {
			if reason = retry.Hedge; r.flow.queue.GetLoad().IsCongested() {
				return delay
			}
		}
		// A set that waits for the same signers would be as late.
		for _, a := range running {
			avoided = append(avoided, a.getBlockers())
		}
	}
	choice := m.selectSigners(r, avoided)
	if r.isBlocked = choice.signers == 0; r.isBlocked || reason == retry.Hedge && !m.takeHedge(r.attempts[len(r.attempts)-1]) {
		return pollInterval
	}
	if len(running) > 0 && delay <= 0 {
		m.expireAttempt(running[0])
	}
	a := m.startAttempt(r, choice, reason)
	if r.needsSearchAttempt(len(running) + 1) {
		return m.advanceAttempts(r)
	}
	return m.getHedgeTime(a).Sub(m.now)
}

func (m *Machine) takeHedge(last *attempt) bool {
	return m.config.Budget.TakeHedge() || last.getBlockers() != last.signers && m.config.Budget.TakeHedgePastLag(m.now)
}

// recordSurvey follows a signer's report on all its peers. Once those of the other signers have arrived too, every request considers other signers.
func (m *Machine) recordSurvey() {
	if m.now.Sub(m.failures.surveyTime) > retry.MaxHedgeDelay {
		m.failures.surveyTime = m.now.Add(retry.MinBackoff)
		for _, r := range slices.Clone(m.schedule) {
			m.wakeRequest(r, r.wakeTime)
		}
	}
}

// hasLinkedAlternative reports whether, by a recent survey, each running attempt needs a silent link, and the best set does not. They would only wait for their timeouts.
func (m *Machine) hasLinkedAlternative(r *request, running []*attempt) bool {
	if !r.hasRounds() || m.now.Before(m.failures.surveyTime) || m.now.Sub(m.failures.surveyTime) > RequestTimeout ||
		slices.ContainsFunc(running, func(a *attempt) bool { return !m.failures.hasSilentLink(a.signers, m.now) }) {
		return false
	}
	best := m.selectSigners(r, nil).signers
	return best != 0 && !m.failures.hasSilentLink(best, m.now)
}

// superviseAttempts records misses, and ends each attempt that has timed out and has a successor. It returns the others,
// whether all of them are late, and the time until one becomes late or times out.
func (m *Machine) superviseAttempts(r *request) (running []*attempt, delay time.Duration, isLate bool) {
	delay, isLate = r.Deadline.Sub(m.now), true
	for _, a := range r.attempts {
		if a.isOver {
			continue
		}
		if delay <= 0 {
			m.expireAttempt(running[0])
			running, delay = nil, r.Deadline.Sub(m.now)
		}
		running = append(running, a)
		if a.isQueued() || a.pending == 0 {
			isLate = false
			continue
		}
		if !a.hasMissed {
			remaining := m.getHedgeTime(a).Sub(m.now)
			if remaining <= 0 { // Only now is it known how many signers need a substitute.
				remaining = a.startTime.Add(m.getSubstituteRoundTrip(a.signers, a.getSilentSigners().GetSize())).Sub(m.now)
			}
			if remaining > 0 {
				delay, isLate = min(delay, remaining), false
				continue
			}
			m.recordMiss(a)
		}
		// A hedge that precedes the stall reports may include the signer at fault again, and so uses up the budget.
		if remaining := a.reportDeadline.Sub(m.now); remaining > 0 && a.lacksReports() {
			delay, isLate = min(delay, remaining), false
			continue
		}
		expiryTime, _ := m.getExpiryTime(a)
		remaining := expiryTime.Sub(m.now)
		if remaining <= 0 && len(running) > 1 {
			m.expireAttempt(a)
			running = running[:len(running)-1]
			continue
		}
		delay = min(delay, remaining)
	}
	return running, delay, isLate
}

// checkBlockedRequest returns an error if r should not wait for a set to become available.
func (m *Machine) checkBlockedRequest(r *request) *apierror.Error {
	if m.showsOutage(r) {
		m.outageTime = m.now
		// The grants were for an idle group. One that returns has the backlog of every client, and perhaps their handshakes.
		r.flow.setGrants(1, m.now)
	}
	if r.overloaded != 0 && (r.overloaded|m.GetSilentMembers(retry.MinFailoverTimeout)).GetSize() > seat.Count-seat.Threshold {
		return m.buildRefusal(r)
	}
	return nil
}

// startFallback asks a member if no set can sign. A member that has declined may soon accept, so that counts only from half of the timeout.
// The request returns its credit, because the budget bounds the fallbacks.
func (m *Machine) startFallback(r *request) {
	evidence := r
	if m.now.Sub(r.startTime) <= r.Deadline.Sub(m.now) {
		evidence = &request{Request: r.Request}
	}
	if !m.hasQuorum(evidence, m.getMissingMembers(evidence)) && m.GetSilentMembers(0) != seat.Full && m.config.Budget.StartFallback(m.now.Sub(m.fallbackTime) >= RequestTimeout) {
		m.fallbackTime, r.HasFallback = m.now, false
		m.addAction(Fallback{RequestID: r.ID})
		r.flow.queue.RemoveEntry(&r.entry, false, m.now)
	}
}

func (m *Machine) finishRequest(r *request, validAttemptID uint64, err *apierror.Error) {
	for _, a := range r.attempts {
		m.endAttempt(a)
		delete(m.attempts, a.id)
	}
	if delete(m.requests, r.ID); !m.isClient() {
		m.watchTime = m.now.Add(minPauseDuration)
	}
	r.flow.recordResult(err, m.now)
	heap.Remove(&m.schedule, r.heapIndex)
	m.addAction(Finish{RequestID: r.ID, AttemptID: validAttemptID, Err: err})
	r.flow.queue.RemoveEntry(&r.entry, err != nil && !m.now.Before(r.Deadline), m.now)
}
