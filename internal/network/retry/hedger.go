package retry

import (
	"sync"
	"time"
)

const (
	// MaxHedgeDelay lets a request pass 3 silent members within its timeout.
	MaxHedgeDelay = 300 * time.Millisecond
	// An attempt counts as lost after failoverFactor times its expected duration, and at least MinFailoverTimeout.
	failoverFactor     = 4
	MinFailoverTimeout = 100 * time.Millisecond
)

// Reason says why an attempt starts.
type Reason uint8

// The reasons for an attempt.
const (
	First Reason = iota
	Hedge
	Failover
	ReasonCount
)

// Hedger times the extra attempts of one kind of request. It smooths the duration of
// successful attempts as RFC 6298 does round-trip times. It is safe for concurrent use.
type Hedger struct {
	Budget *Budget
	// InitialDelay is the hedge delay until the first success.
	InitialDelay, MinDelay time.Duration

	mutex           sync.Mutex
	hasSample       bool
	mean, deviation time.Duration
}

// RecordSuccess takes the duration of the attempt that succeeded.
func (h *Hedger) RecordSuccess(latency time.Duration, isExtraAttempt bool) {
	h.Budget.RecordSuccess(isExtraAttempt)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.hasSample {
		h.hasSample, h.mean, h.deviation = true, min(latency, h.InitialDelay), latency/2
		return
	}
	h.deviation += ((latency - h.mean).Abs() - h.deviation) / 4
	h.mean += (latency - h.mean) / 8
}

// Timing is what a Hedger expects of an attempt.
type Timing struct{ MeanLatency, HedgeDelay, FailoverTimeout time.Duration }

// GetTiming returns the current estimates. FailoverTimeout has no upper bound, so that slowness never causes a failover.
func (h *Hedger) GetTiming() Timing {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	expected := h.InitialDelay
	if h.hasSample {
		expected = max(h.mean+max(4*h.deviation, h.mean/2), h.MinDelay)
	}
	return Timing{h.mean, min(expected, MaxHedgeDelay), max(failoverFactor*expected, MinFailoverTimeout)}
}

// LateAttempt describes an attempt that has exceeded its hedge delay.
type LateAttempt struct {
	Age time.Duration
	// IsUnresponsive means that it waits for a member that seems to have stopped.
	IsUnresponsive bool
	// IsCongested means that the group has no spare capacity, so the attempt is probably just queued.
	IsCongested bool
}

// TakeAttempt reports whether a late attempt gets a successor now, and charges that to the budget.
func (h *Hedger) TakeAttempt(late LateAttempt) (reason Reason, isAllowed bool) {
	if late.IsUnresponsive || !late.IsCongested && late.Age >= h.GetTiming().FailoverTimeout {
		return Failover, h.Budget.TakeFailover()
	}
	return Hedge, !late.IsCongested && h.Budget.TakeHedge()
}
