package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// A tail latency moves by these fractions toward a higher and a lower sample, and so
	// settles near the 90th percentile. journal/signer-selection.md has the measurements.
	tailRiseRate = 1.0 / 4
	tailFallRate = 1.0 / 64
	// tailHalfLife lets an avoided member, which gives no samples, be tried again.
	tailHalfLife = 10 * time.Second
	// Members within tailTolerance times the fourth lowest tail are equal, which keeps the load spread.
	tailTolerance = 1.25
)

// tailLatency estimates the time that a member's slower first replies take.
type tailLatency struct {
	value      time.Duration
	sampleTime time.Time
}

func (t *tailLatency) getValue(now time.Time) float64 {
	return float64(t.value) * math.Exp2(-float64(max(now.Sub(t.sampleTime), 0))/float64(tailHalfLife))
}

func (t *tailLatency) addSample(sample time.Duration, now time.Time) {
	value, rate := t.getValue(now), tailFallRate
	if float64(sample) > value {
		rate = tailRiseRate
	}
	t.value, t.sampleTime = time.Duration(value+rate*(float64(sample)-value)), now
}

// recordLatency adds a sample for signers that have just given their first reply to an attempt, or have missed it.
func (h *healthTracker) recordLatency(signers seat.Set, latency time.Duration, now time.Time) {
	h.updatePeers(signers, func(p *peerHealth) { p.tail.addSample(latency, now) })
}

// computeLatencyLoads expresses each member's excess latency as the load that would cause the same delay,
// so slow members are used once the fast ones have a queue. It requires the mutex.
func (h *healthTracker) computeLatencyLoads(now time.Time) (loads [seat.Count]int) {
	var tails, sorted [seat.Count]float64
	for index := range tails {
		// A member without a sample is neither avoided nor a reason to avoid others.
		sorted[index] = math.Inf(1)
		if tail := &h.peers[index].tail; !tail.sampleTime.IsZero() {
			tails[index] = tail.getValue(now)
			sorted[index] = tails[index]
		}
	}
	slices.Sort(sorted[:])
	for index, tail := range tails {
		loads[index] = int(max(tail-tailTolerance*sorted[seat.Threshold-1], 0) / float64(queueTimePerLoad))
	}
	return loads
}
