package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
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
	arrivals
	steady steadyLoad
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
		f.steady.recordSignature(now)
	} else if err.Code == apierror.Overloaded || err.Code == apierror.NoQuorum {
		f.steady.refusalTime = now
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
		f := &flow{queue: admission.Queue{MaxWaitingCount: admission.GetMaxBurst(id.scheme)}}
		f.setGrants(initialCredits)
		m.flows[id] = f
	}
	return m.flows[id]
}

func (f *flow) setGrants(credits int) {
	for signer := range f.grants {
		f.grants[signer] = credits
	}
	f.queue.SetCredits(credits)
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

// CheckCapacity returns the refusal that a request would get because its queue is full. It changes no state.
func (m *Machine) CheckCapacity(now time.Time, e Request) *apierror.Error {
	if f := m.flows[flowID{e.CredentialID, e.Key.Scheme}]; f == nil || !f.queue.IsFull(e.Key) {
		return nil
	}
	m.now = now
	return m.buildRefusal(&request{Request: e, startTime: m.now})
}

// recordGrant takes a signer's answer to the demand of a. The queue sheds a backlog that would outlast the timeout.
func (m *Machine) recordGrant(a *attempt, signer seat.Index, granted int) {
	f := a.request.flow
	// An empty queue means little while refused callers retry, or while returning signers grant each client a large share.
	isRecovering := m.isClient() && m.now.Sub(m.outageTime) < RequestTimeout
	if f.queue.MustDrain = !m.isClient() || isRecovering; isRecovering {
		// A slow group at 80% load needs over 1.5 s to drain a full window and the queue behind it.
		granted = (granted + 1) / 2
	}
	f.grants[signer] = cmp.Or(granted, f.grants[signer])
	// 3 corrupt or stopped signers can neither raise the fourth highest grant nor lower it.
	grants := f.grants
	slices.Sort(grants[:])
	f.queue.SetCredits(grants[seat.Count-seat.Threshold])
	// One attempt's latency may be that of a pause, a partition or a first contact. So a burst waits, and only its deadlines refuse it.
	// The backlog that an outage leaves to a light flow is no burst.
	if m.isInBurst(f, f.arrivalTime) && !f.isLight(f.arrivalTime) {
		return
	}
	credits, maxBacklogTime := max(grants[seat.Count-seat.Threshold], granted), RequestTimeout
	if !m.isClient() {
		// A member's callers retry, so its backlog must be short enough to drain within 2 s at 80% load.
		maxBacklogTime /= 4
	}
	if min(m.now.Sub(a.startTime), retry.MaxHedgeDelay)*time.Duration(a.demand-credits) > maxBacklogTime*time.Duration(credits) {
		f.queue.StartShedding()
	}
}
