package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// initialCredits apply until a signer has replied, so that many new clients do not flood a group.
const initialCredits = 4

// A pause doubles while it yields no signature. The longest refills a bucket, which holds the tokens of one second.
const (
	minRateLimitPause = 100 * time.Millisecond
	maxRateLimitPause = time.Second
)

type flowID struct {
	credentialID string
	scheme       keyid.Scheme
}

// flow holds the requests of one credential and scheme, and the credits that the signers have granted them.
type flow struct {
	queue  admission.Queue
	grants [seat.Count]int
	// announcedCount requests of a Batch have yet to arrive.
	announcedCount int
	// peerOverloadTimes holds when each other member last reported wire.Message.HasShed.
	peerOverloadTimes [seat.Count]time.Time
	// rateLimitDenial refuses new requests until pauseEndTime, and pauseDuration is zero after a signature.
	rateLimitDenial *apierror.Error
	pauseEndTime    time.Time
	pauseDuration   time.Duration
	lastDenialTime  time.Time
}

// recordResult pauses the flow after 4 signers have refused several requests for the rate limit. Without a pause, each token
// that a signer's bucket gains goes to an attempt that the other signers refuse, and almost nothing is signed.
func (f *flow) recordResult(err *apierror.Error, now time.Time) {
	if err == nil {
		f.pauseDuration = 0
	} else if err.Code == apierror.RateLimited && !now.Before(f.pauseEndTime) {
		// After an isolated denial the buckets refill without a pause.
		if now.Sub(f.lastDenialTime) <= 2*maxRateLimitPause {
			f.pauseDuration = min(max(2*f.pauseDuration, minRateLimitPause), maxRateLimitPause)
			f.rateLimitDenial, f.pauseEndTime = err, now.Add(f.pauseDuration)
		}
		f.lastDenialTime = now
	}
}

func (m *Machine) getFlow(id flowID) *flow {
	if m.flows[id] == nil {
		f := &flow{queue: admission.Queue{RefusesExcess: true}}
		f.setGrants(initialCredits, m.now)
		m.flows[id] = f
	}
	return m.flows[id]
}

func (f *flow) setGrants(credits int, now time.Time) {
	for signer := range f.grants {
		f.grants[signer] = credits
	}
	f.queue.SetCredits(credits, now)
}

func (e Batch) applyTo(m *Machine) {
	r := &request{Request: Request{Key: e.Key}, flow: m.getFlow(flowID{e.CredentialID, e.Key.Scheme})}
	r.flow.announcedCount = e.Size
	// The requests that have a credit ask for their nonces themselves.
	if e.Size > r.flow.queue.GetLoad().Credits && !r.hasRounds() {
		latencies := m.getExpectedLatencies(r)
		nearest := (seat.Full &^ m.GetSilentMembers(0)).Filter(func(index seat.Index) bool { return latencies[index] == 0 })
		m.addAction(Prefetch{Signers: nearest, Scheme: e.Key.Scheme, Count: e.Size * seat.Threshold / max(nearest.GetSize(), seat.Threshold)})
	}
}

// recordPeerOverload needs 2 other members, so that one corrupt member causes no refusal.
// Their callers' retries would otherwise give the same backlog a new RequestTimeout here.
func (f *flow) recordPeerOverload(from seat.Index, now time.Time) {
	f.peerOverloadTimes[from] = now
	if seat.Full.Filter(func(peer seat.Index) bool { return now.Sub(f.peerOverloadTimes[peer]) < admission.RetryAfter }).GetSize() > 1 {
		f.queue.DeclareOverload(now)
	}
}

// CheckCapacity returns the refusal that a request would get because its queue is full.
func (m *Machine) CheckCapacity(now time.Time, e Request) *apierror.Error {
	if f := m.flows[flowID{e.CredentialID, e.Key.Scheme}]; f == nil || !f.queue.RefuseIfFull(e.Key, now) {
		return nil
	}
	m.now = now
	return m.buildRefusal(&request{Request: e, startTime: m.now})
}

// recordGrant takes the fourth highest grant, which 3 corrupt or stopped signers can neither raise nor lower.
// After an outage, and when it has found overload, a Schnorr flow also shortens the signers' queues, which they cannot see, to the TargetDelay.
// That ends soon, because a longer path would look the same.
func (m *Machine) recordGrant(a *attempt, signer seat.Index, granted int) {
	f, delay := a.request.flow, m.now.Sub(a.startTime)-m.peers[signer].latency.getRoundTrip()
	if load := f.queue.GetLoad(); delay > admission.TargetDelay && min(m.now.Sub(load.DetectionTime), m.now.Sub(m.outageTime)) < 2*RequestTimeout && !a.request.hasRounds() {
		granted = min(granted, max(1+int(time.Duration(load.RunningCount)*admission.TargetDelay/delay), granted/4))
	}
	// A single credit means congestion.
	if granted > 1 {
		granted = int(float64(granted) * m.getWindowFactor(a))
	}
	f.grants[signer] = cmp.Or(granted, f.grants[signer])
	grants := f.grants
	slices.Sort(grants[:])
	f.queue.SetCredits(grants[seat.Count-seat.Threshold], m.now)
}

func (m *Machine) getWindowFactor(a *attempt) float64 {
	return admission.GetWindowFactor(a.request.Key.Scheme, m.getRoundTrip(a.signers))
}

// RoundTripQuery is an Event that sets Longest, and keeps the round trips current on a member that only signs.
type RoundTripQuery struct{ Longest *time.Duration }

func (e RoundTripQuery) applyTo(m *Machine) {
	*e.Longest = m.getRoundTrip(seat.Full)
	m.sendProbes(seat.Full&^m.GetSilentMembers(0), sampleInterval)
}
