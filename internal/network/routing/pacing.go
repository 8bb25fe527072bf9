package routing

import (
	"sync/atomic"
	"time"
)

// Class groups the requests that have a similar latency and the same timeouts.
type Class uint8

// The classes of requests.
const (
	// Read is answered from one member's memory.
	Read Class = iota
	// SchnorrSign takes one round trip among the members.
	SchnorrSign
	// ECDSASign takes several round trips among the members.
	ECDSASign
	// Write goes through the group's log.
	Write
	classCount
)

const (
	// DefaultQuorumTimeout keeps the refusal of a group without a quorum within 2 s,
	// also for a busy client whose goroutines wait 250 ms to be scheduled.
	DefaultQuorumTimeout = 1750 * time.Millisecond
	// writeTimeout bounds a Write while its group has a quorum.
	writeTimeout = 35 * time.Second
	// failoverDelay is the silence after which the next member is asked,
	// whatever the budget. Three silent members fit into the quorum timeout.
	failoverDelay = 400 * time.Millisecond
	// A hedge waits for hedgeFactor times the mean latency of its class.
	hedgeFactor = 3

	// maxOverloadedCount is the number of Overloaded members at which their group counts as overloaded.
	maxOverloadedCount = 3

	minBackoff = 20 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
)

var minHedgeDelays = [classCount]time.Duration{
	Read: 20 * time.Millisecond, SchnorrSign: 15 * time.Millisecond, ECDSASign: 50 * time.Millisecond, Write: 100 * time.Millisecond,
}

// latencyEstimate is an exponentially weighted mean. Concurrent updates may
// overwrite each other, which only loses samples.
type latencyEstimate struct{ mean atomic.Int64 }

const latencyWindow = 32

func (e *latencyEstimate) addSample(latency time.Duration) {
	mean := e.mean.Load()
	e.mean.Store(mean + (int64(min(latency, failoverDelay))-mean)/latencyWindow)
}

func (r *Router) getHedgeDelay(class Class) time.Duration {
	return min(max(hedgeFactor*time.Duration(r.latencies[class].mean.Load()), minHedgeDelays[class]), failoverDelay)
}

// Hedges, and retries after Overloaded, are limited to a burst of budgetBurst
// and then one per callsPerRetry calls.
const (
	budgetBurst   = 200
	callsPerRetry = 20
)

func (r *Router) takeRetry() bool {
	return r.budget.TakeRetry(callsPerRetry, budgetBurst*callsPerRetry-1)
}
