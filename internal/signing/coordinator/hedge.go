package coordinator

import (
	"sync"
	"time"
)

const (
	initialHedgeDelay = 50 * time.Millisecond
	maxHedgeDelay     = 300 * time.Millisecond
	// An attempt is late only after queueTimePerLoad for each earlier one that all
	// its signers have yet to answer. Otherwise a batch would hedge its own tail.
	queueTimePerLoad = 250 * time.Microsecond
	// While attempts take longer than congestedLatency on average, a coordinator
	// runs fewer of them at once.
	congestedLatency = 250 * time.Millisecond
)

// latencyEstimator smooths the duration of successful attempts as RFC 6298 does round-trip times.
type latencyEstimator struct {
	mutex           sync.Mutex
	hasSample       bool
	mean, deviation time.Duration
}

func (e *latencyEstimator) addSample(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasSample {
		e.hasSample, e.mean, e.deviation = true, min(latency, initialHedgeDelay), latency/2
		return
	}
	e.deviation += ((latency - e.mean).Abs() - e.deviation) / 4
	e.mean += (latency - e.mean) / 8
}

func (e *latencyEstimator) getHedgeDelay(minDelay time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasSample {
		return initialHedgeDelay
	}
	return min(max(e.mean+max(4*e.deviation, e.mean/2), minDelay), maxHedgeDelay)
}

func (e *latencyEstimator) isCongested() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.mean > congestedLatency
}

const (
	requestsPerHedge = 10
	maxHedgeBurst    = 64
)

// takeHedge allows a burst of maxHedgeBurst hedges, and then one per requestsPerHedge requests.
func (s *Coordinator) takeHedge() bool {
	return s.hedges.TakeRetry(requestsPerHedge, (maxHedgeBurst-1)*requestsPerHedge)
}
