package policy

import (
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const failoverFactor = 4

// minSupplyTimeout lets signers that reach each other give up a batch of VOLEs from helpers, and make their own by OT.
const minSupplyTimeout = 500 * time.Millisecond

// stallReport names the peers whose message of round a signer lacks.
type stallReport struct {
	missing seat.Set
	round   byte
	// isSilent means that those peers have sent nothing else either. Otherwise they may only be slow.
	isSilent bool
}

// attempt is one run of a protocol, with one epoch and one signer set.
type attempt struct {
	request *request
	id      uint64
	selection
	// allowsLaterEpoch makes epoch a lower bound.
	allowsLaterEpoch bool
	reason           retry.Reason
	// startTime is that of Start, and until then that of Prepare. progressTime is that of the miss, or of a later reply or report.
	startTime, progressTime time.Time
	// reportDeadline ends the wait for the answers to a stall query.
	reportDeadline time.Time
	// queueTimes holds the expected wait behind this coordinator's earlier attempts, and queueTime the lowest among the signers.
	queueTimes [seat.Count]time.Duration
	queueTime  time.Duration

	// awaited holds the signers that delay Start, and pending those without a final reply.
	awaited, pending, queued, accepted, signed seat.Set
	outputEpochs                               [seat.Count]uint64
	reports                                    [seat.Count]stallReport
	// approvers holds, for each Schnorr signer, the replaced seats whose approval it needs.
	approvers [seat.Count]seat.Set
	// isOver is set once the attempt cannot give a signature.
	hasMissed, isOver bool
	// spansOutage means that the attempt has waited for a quorum, so its duration says nothing about the next one's.
	spansOutage bool
}

// isQueued reports whether the attempt waits for admission on all its signers, which then decide when to refuse it.
func (a *attempt) isQueued() bool { return a.queued == a.signers && a.accepted == 0 }

// getSilentSigners returns those that have not answered at all.
func (a *attempt) getSilentSigners() seat.Set {
	if a.awaited != 0 {
		return a.awaited
	}
	return (a.pending &^ a.accepted &^ a.queued).Filter(func(signer seat.Index) bool { return a.approvers[signer] == 0 })
}

// getBlockers returns the signers that may be the cause of a delay. A missing round stalls all of them.
func (a *attempt) getBlockers() seat.Set {
	if silent := a.getSilentSigners(); silent != 0 {
		return silent
	}
	blockers := a.pending
	for signer := range a.pending.All() {
		blockers |= a.approvers[signer]
	}
	return blockers
}

func (m *Machine) startAttempt(r *request, choice selection, reason retry.Reason) *attempt {
	a := &attempt{
		request: r, id: m.generateID(), selection: choice, reason: reason, startTime: m.now, queueTime: math.MaxInt64,
		awaited: choice.signers, pending: choice.signers,
		// A client has no log, so its epoch is a lower bound until a member has claimed one.
		allowsLaterEpoch: m.isClient() && r.claimants == 0,
	}
	for signer := range a.signers.All() {
		a.queueTimes[signer] = time.Duration(m.peers[signer].load) * QueueTimePerLoad
		a.queueTime = min(a.queueTime, a.queueTimes[signer])
		m.peers[signer].load++
	}
	// A region fails as a whole, so a probe tells whether a hedge could use a member that is as near as the signers.
	maxRoundTrip := m.getRoundTrip(a.signers) + maxTolerance
	m.sendProbes(seat.Full.Filter(func(index seat.Index) bool { return m.peers[index].latency.getRoundTrip() <= maxRoundTrip }), retry.MaxHedgeDelay)
	// Members that have just returned lack setups. One attempt per member that can be spared may abort for that reason.
	spareCount := seat.Count - seat.Threshold - m.GetSilentMembers(retry.MinFailoverTimeout).GetSize() - r.setFailureCount
	m.runningCounts[a.signers]++
	r.attempts, m.attempts[a.id] = append(r.attempts, a), a
	m.addAction(Prepare{RequestID: r.ID, AttemptID: a.id, Signers: a.signers, Reason: reason, Credits: r.flow.queue.GetLoad().Credits, HasAlternative: spareCount > 0})
	return a
}

func (e Prepared) applyTo(m *Machine) {
	a := m.attempts[e.AttemptID]
	if a == nil || a.isOver || a.awaited == 0 {
		return
	}
	r := a.request
	if a.awaited = e.Awaited; a.awaited != 0 {
		return
	}
	if a.epoch == r.epoch && e.Epoch > r.epoch {
		a.epoch, r.epoch = e.Epoch, e.Epoch
	}
	a.startTime, a.progressTime = m.now, m.now
	load := r.flow.queue.GetLoad()
	demand := math.Ceil(float64(load.GetDemand()+r.flow.announcedCount) / m.getWindowFactor(a))
	m.addAction(Start{
		AttemptID: a.id, Epoch: a.epoch, AllowsLaterEpoch: a.allowsLaterEpoch, Deadline: r.Deadline,
		Demand: uint16(min(demand, math.MaxUint16)), HasShed: !m.isClient() && m.now.Sub(load.DetectionTime) < admission.RetryAfter/2,
	})
}

// getHedgeTime returns when a is late. A StatusAccepted needs no round, so one that is missing while others
// have arrived is late at half of the hedge delay, but not before a whole attempt's mean latency.
func (m *Machine) getHedgeTime(a *attempt) time.Time {
	t, startTime := m.getTiming(a), a.startTime.Add(a.queueTime)
	early := startTime.Add(min(max(t.hedgeDelay/2, t.mean, t.minHedgeDelay), t.hedgeDelay))
	if a.request.hasRounds() && a.queued == 0 && a.accepted != a.signers && (a.accepted != 0 || m.now.Before(early)) {
		return early
	}
	return startTime.Add(t.hedgeDelay)
}

// recordMiss suspects only the signers that have not answered. If all have, it asks them whose round is missing.
func (m *Machine) recordMiss(a *attempt) {
	a.hasMissed, a.progressTime = true, m.now
	silent, blockers := a.getSilentSigners(), a.getBlockers()
	a.request.addDelay(blockers)
	for signer := range silent.All() {
		m.peers[signer].recordMiss(m.now)
	}
	for signer := range a.pending.All() {
		a.request.addDelay(a.approvers[signer])
		m.blameLinks(a, signer, a.approvers[signer])
	}
	if silent == 0 {
		m.sendToSigners(a, a.pending&a.accepted, wire.KindStallQuery)
		a.reportDeadline = m.now.Add(min(2*m.getRoundTrip(a.signers)+MinMemberHedgeDelay, retry.MinFailoverTimeout))
	}
	if silent != 0 || blockers != a.signers {
		for signer := range blockers.All() {
			m.peers[signer].latency.addExcess(m.now.Sub(a.startTime)-a.queueTimes[signer], m.now)
		}
	}
}

// handleStallReport blames the link to each missing peer, unless that peer is itself waiting in an earlier round.
func (m *Machine) handleStallReport(from seat.Index, message *wire.Message) {
	missing, a := seat.Set(message.Payload[0])&seat.Full, m.attempts[message.AttemptID]
	// A Schnorr signer reports at the start of its wait for approvals, so only a miss or a report of silent peers blames a link.
	if a != nil && !a.request.hasRounds() && message.Payload[0]&wire.FlagPeersSilent == 0 {
		if a.signers.Has(from) {
			a.approvers[from] = missing & a.signers.Without(from)
		}
		return
	}
	report := stallReport{missing, message.Payload[len(message.Payload)-1], missing != 0 && message.Payload[0]&wire.FlagPeersSilent != 0}
	if report.isSilent && a != nil && missing&^a.signers != 0 {
		m.recordSurvey()
	}
	if a != nil && a.request.hasRounds() && a.signers.Has(from) && a.reports[from].round == 0 {
		a.reports[from], a.progressTime = stallReport{report.missing, max(report.round, 1), report.isSilent}, m.now
		a.request.addDelay(report.missing & a.signers)
		// A silent peer shortens the attempt's timeout.
		m.wakeRequest(a.request, m.now)
		for peer := range a.signers.Without(from).All() {
			if other := a.reports[peer]; other.missing != 0 && other.round < report.round {
				report.missing = report.missing.Without(peer)
			} else if other.missing.Has(from) && report.missing != 0 && report.round < other.round {
				m.failures.failures[seat.NewSet(from, peer)] = failure{}
			}
		}
	}
	m.blameLinks(a, from, report.missing)
	for peer := range report.missing.Without(from).All() {
		if report.isSilent {
			m.failures.failures[seat.NewSet(from, peer)].silentTime, m.failures.lastSilentTime = m.now, m.now
		}
	}
}

func (a *attempt) lacksReports() bool {
	return (a.pending & a.accepted).Filter(func(signer seat.Index) bool { return a.reports[signer].round == 0 }) != 0
}

func (a *attempt) awaitsApproval() bool { return a.approvers != [seat.Count]seat.Set{} }

func (a *attempt) hasMissingRound() bool {
	return slices.ContainsFunc(a.reports[:], func(report stallReport) bool { return report.missing != 0 })
}

// getExpiryTime returns when a is replaced unless it makes progress. isExplained means that a signer has reported a silent peer,
// or ignores probes. Otherwise they may only be slow, so a gets several times its expected duration, and its successor twice that.
func (m *Machine) getExpiryTime(a *attempt) (expiryTime time.Time, isExplained bool) {
	t := m.getTiming(a)
	if slices.ContainsFunc(a.reports[:], func(report stallReport) bool { return report.isSilent }) {
		return a.progressTime.Add(max(t.expected, retry.MinFailoverTimeout)), true
	}
	timeout := max(failoverFactor*t.expected, retry.MinFailoverTimeout)
	// Slow signatures of the past must not let one signer withhold its round or its reply until the deadline.
	if a.hasMissingRound() || a.getBlockers() != a.signers {
		timeout = min(timeout, t.roundTrip+retry.MaxHedgeDelay)
	}
	timeout <<= a.request.timeoutCount
	if slices.ContainsFunc(a.reports[:], func(report stallReport) bool { return report.missing != 0 && report.round == wire.RoundCommitment }) {
		timeout = max(timeout, minSupplyTimeout)
	}
	expiryTime = a.progressTime.Add(timeout)
	for signer := range (a.getSilentSigners() & m.GetSilentMembers(0)).All() {
		silentTime := min(m.now.Sub(m.peers[signer].silentSince), m.now.Sub(a.progressTime))
		if earlier := m.now.Add(max(t.hedgeDelay, retry.MinFailoverTimeout) - silentTime); !earlier.After(expiryTime) {
			expiryTime, isExplained = earlier, true
		}
	}
	return expiryTime, isExplained
}

func (m *Machine) expireAttempt(a *attempt) {
	if _, isExplained := m.getExpiryTime(a); !isExplained {
		a.request.timeoutCount++
	}
	m.failures.addFailure(a.signers, m.getFailurePeriod(a), m.now)
	m.endAttempt(a)
}

// failAttempt ends an attempt because of members. Its successor inherits its credit.
func (m *Machine) failAttempt(attemptID uint64, members seat.Set) {
	if a := m.attempts[attemptID]; a != nil {
		a.request.excludeMembers(members, m.now)
		m.endAttempt(a)
		m.wakeRequest(a.request, m.now)
	}
}

// endAttempt releases the signers. Their later declines are still counted.
func (m *Machine) endAttempt(a *attempt) {
	if a.isOver {
		return
	}
	a.isOver = true
	m.runningCounts[a.signers]--
	for signer := range a.pending.All() {
		m.peers[signer].load--
	}
	m.sendToSigners(a, a.pending&(a.queued|a.accepted), wire.KindCancel)
}

func (m *Machine) sendToSigners(a *attempt, signers seat.Set, kind wire.Kind) {
	if signers != 0 {
		m.addAction(Send{To: signers, Kind: kind, Scheme: a.request.Key.Scheme, AttemptID: a.id})
	}
}
