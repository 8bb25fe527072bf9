package policy

import (
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	// A round trip is the lowest sample of the last two windows that had one. They outlast an overload, whose delays belong to the excess.
	roundTripWindow = excessHalfLife
	// The excess moves by these fractions toward a higher and a lower sample, and so
	// settles near the 90th percentile. journal/signer-selection.md has the measurements.
	excessRiseDivisor = 4
	excessFallDivisor = 64
	excessHalfLife    = 10 * time.Second
	// An excess above transientExcess comes from a pause or a queue, and decays faster: within a second to 10 times that value.
	transientExcess = 2 * time.Millisecond
	// QueueTimePerLoad is the expected wait behind each attempt that a signer has yet to answer.
	QueueTimePerLoad = 250 * time.Microsecond
	// InitialHedgeDelay applies until the first signature.
	InitialHedgeDelay = 50 * time.Millisecond
	// MinClientHedgeDelay is lower than a member's because a client's hedge is not itself hedged by a caller.
	MinMemberHedgeDelay = 5 * time.Millisecond
	MinClientHedgeDelay = 2 * time.Millisecond
)

// latency is the time that a member's slower first replies take: the round trip of its path, which
// probes keep current, and an excess. Only the excess decays, so that an avoided member is used again.
type latency struct {
	minimums                            [2]time.Duration
	excess                              time.Duration
	windowStart, sampleTime, excessTime time.Time
}

func (l *latency) getRoundTrip() time.Duration { return min(l.minimums[0], l.minimums[1]) }

func (l *latency) addRoundTrip(sample time.Duration, now time.Time) {
	if l.sampleTime.IsZero() {
		l.minimums[0] = sample
	}
	if l.sampleTime = now; now.Sub(l.windowStart) >= roundTripWindow {
		l.minimums, l.windowStart = [2]time.Duration{sample, l.minimums[0]}, now
	}
	l.minimums[0] = min(l.minimums[0], sample)
}

func (l *latency) getExcess(now time.Time) time.Duration {
	halfLives := float64(now.Sub(l.excessTime)) / float64(excessHalfLife)
	return time.Duration(float64(l.excess) / (math.Exp2(halfLives) + halfLives*float64(l.excess)/float64(transientExcess)))
}

// addExcess takes the time of a first reply or a miss, without the wait behind this coordinator's own attempts.
func (l *latency) addExcess(sample time.Duration, now time.Time) {
	excess := l.getExcess(now)
	change := max(sample-l.getRoundTrip(), 0) - excess
	l.excess, l.excessTime = excess+max(change/excessRiseDivisor, change/excessFallDivisor), now
}

// estimate smooths, as RFC 6298 does, the time that successful attempts take beyond the longest round trip
// of their signers. So it stays valid when the signers move to another region.
type estimate struct {
	hasSample       bool
	mean, deviation time.Duration
}

func (e *estimate) addSample(duration, roundTrip time.Duration) {
	sample := max(duration-roundTrip, 0)
	if !e.hasSample {
		e.hasSample, e.mean, e.deviation = true, min(sample, InitialHedgeDelay), sample/2
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// timing is what is expected of one attempt. expected has no upper bound, so that slowness never causes a failover.
type timing struct{ roundTrip, mean, minHedgeDelay, hedgeDelay, expected time.Duration }

func (m *Machine) getTiming(a *attempt) (t timing) {
	// Waiting costs less than another set until the delay reaches the round trip of the nearest member that could take over.
	t.roundTrip, t.minHedgeDelay = m.getRoundTrip(a.signers), max(m.getSubstituteRoundTrip(a.signers, 1), MinClientHedgeDelay)
	if !m.isClient() {
		t.minHedgeDelay = max(t.minHedgeDelay, MinMemberHedgeDelay)
	}
	e, expected := &m.estimates[a.request.Key.Scheme], max(InitialHedgeDelay, 3*t.roundTrip, t.minHedgeDelay)
	if t.mean = t.roundTrip + e.mean; e.hasSample {
		expected = max(t.mean+max(4*e.deviation, t.mean/2), t.minHedgeDelay)
	}
	t.hedgeDelay, t.expected = min(expected, retry.MaxHedgeDelay), expected
	return t
}

// getSubstituteRoundTrip returns the round trip to the nearest count responsive members outside signers, or to as many as there are.
func (m *Machine) getSubstituteRoundTrip(signers seat.Set, count int) time.Duration {
	roundTrips := make([]time.Duration, 1, seat.Count)
	for index := range (seat.Full &^ signers).All() {
		if p := &m.peers[index]; p.silentSince.IsZero() && !p.isSuspect(m.now) {
			roundTrips = append(roundTrips, min(p.latency.getRoundTrip(), retry.MaxHedgeDelay))
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[min(count, len(roundTrips)-1)]
}

func (m *Machine) isClient() bool { return m.config.OwnSeat == 0 }
