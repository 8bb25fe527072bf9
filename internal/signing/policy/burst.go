package policy

import (
	"math"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	// A flow is light while it sends at most one window of a client's requests per lightWindowInterval.
	lightWindowInterval = 4 * time.Second
	// loadMemory is the time for which a flow's requests beyond that rate count.
	loadMemory = time.Second
	// Requests that arrive burstRateFactor times as fast as a flow's recent signatures are a burst on top of its load.
	burstRateFactor = 2
	// minPauseDuration exceeds the scheduling delay of a busy process.
	minPauseDuration = retry.MaxHedgeDelay
)

// arrivals tells a burst, which follows a light load and soon ends, from lasting load.
type arrivals struct {
	// arrivalTime is that of the last request, and burstTime that of the last one that found the flow light.
	arrivalTime, burstTime time.Time
	// drainTime is when a leaky bucket with the rate of a light flow is empty.
	drainTime time.Time
	// burstSize counts the requests since burstTime, and maxBurstSize is admission.GetMaxBurst.
	burstSize, maxBurstSize int
}

// isBurstArriving reports whether a request at now is early enough to belong to the burst that began at burstTime.
// One of the largest size may take a whole timeout. Slower arrivals look like the load that follows an outage.
func (a *arrivals) isBurstArriving(now time.Time) bool {
	age := now.Sub(a.burstTime)
	return age < admission.MaxBurstDuration || a.burstSize <= a.maxBurstSize && age < RequestTimeout*time.Duration(a.burstSize)/time.Duration(max(a.maxBurstSize, 1))
}

func (a *arrivals) isLight(now time.Time) bool { return a.drainTime.Sub(now) < loadMemory/2 }

func (a *arrivals) recordArrival(now time.Time, interval time.Duration) {
	if a.arrivalTime = now; a.isLight(now) {
		a.burstTime, a.burstSize = now, 0
	}
	a.burstSize++
	a.drainTime = now.Add(min(max(a.drainTime.Sub(now), 0)+interval, loadMemory))
}

// steadyLoad is arrivals with a limit that follows the rate at which the flow has been served.
type steadyLoad struct {
	arrivals
	// signedRate is per second, as of signedTime. baseRate is its value before the burst.
	signedRate, baseRate    float64
	signedTime, refusalTime time.Time
}

func (s *steadyLoad) getSignedRate(now time.Time) float64 {
	return s.signedRate * math.Exp(-now.Sub(s.signedTime).Seconds()/loadMemory.Seconds())
}

func (s *steadyLoad) recordSignature(now time.Time) {
	s.signedRate, s.signedTime = s.getSignedRate(now)+1/loadMemory.Seconds(), now
}

// isInBurst is false after a refusal, because the further requests may then be retries.
func (s *steadyLoad) isInBurst(now time.Time) bool {
	return !s.isLight(now) && s.isBurstArriving(now) && now.Sub(s.refusalTime) >= RequestTimeout
}

func (f *flow) recordRequest(now time.Time, scheme keyid.Scheme) {
	interval, steady := lightWindowInterval/time.Duration(admission.GetMaxCredits(scheme)), &f.steady
	f.maxBurstSize, steady.maxBurstSize = admission.GetMaxBurst(scheme), admission.GetMaxBurst(scheme)
	f.recordArrival(now, interval)
	if !steady.isInBurst(now) {
		steady.baseRate = steady.getSignedRate(now)
	}
	steady.recordArrival(now, min(interval, time.Second/time.Duration(1+burstRateFactor*steady.baseRate)))
}

// isInBurst reports whether a request at arrivalTime belongs to a burst of f, which may be nil.
// What arrives after this coordinator's own pause does not: it is the load of that time, and its retries.
func (m *Machine) isInBurst(f *flow, arrivalTime time.Time) bool {
	return arrivalTime.Sub(m.resumeTime) >= RequestTimeout &&
		(f == nil || f.isLight(arrivalTime) || f.isBurstArriving(arrivalTime) || f.steady.isInBurst(arrivalTime))
}

// IsInBurst reports whether a request would belong to a burst. It changes no state.
func (m *Machine) IsInBurst(now time.Time, e Request) bool {
	return m.isInBurst(m.flows[flowID{e.CredentialID, e.Key.Scheme}], now)
}

// detectPause takes a Tick that is overdue for a pause of this process, in which it could not hear the members.
func (m *Machine) detectPause() {
	if deadline := m.GetNextDeadline(); !deadline.IsZero() && m.now.Sub(deadline) >= minPauseDuration {
		m.resumeTime = m.now
		for index := range m.GetSilentMembers(0).All() {
			m.peers[index].silentSince = m.peers[index].silentSince.Add(m.now.Sub(deadline))
		}
	}
	if !m.now.Before(m.watchTime) {
		m.watchTime = time.Time{}
	}
}
