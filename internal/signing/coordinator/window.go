package coordinator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	// congestedWindowDivisor shrinks the window while attempts are slow, as they
	// are when many coordinators fill theirs.
	congestedWindowDivisor = 4

	// A queue is overloaded once every request that left it during
	// overloadInterval had waited for more than maxQueueWaitTime. The backlog of a
	// batch or of a short stall drains sooner, and causes no refusal.
	maxQueueWaitTime = 50 * time.Millisecond
	overloadInterval = 300 * time.Millisecond
	// overloadHoldTime keeps that state after the last refusal.
	overloadHoldTime = 500 * time.Millisecond
)

// requestQueue holds a coordinator's requests of one scheme until its window
// has a free slot. Excess load thus waits, and is refused, before it costs any signer
// work. Coordinator.mutex guards it.
type requestQueue struct {
	runningCount int
	waiting      []*coordination
	// slowSince is zero unless the last request that left had exceeded maxQueueWaitTime.
	slowSince       time.Time
	overloadedUntil time.Time
}

func (s *Coordinator) getWindowSize(scheme keyid.Scheme) int {
	size := admission.SchnorrWindowSize
	if scheme == keyid.ECDSA {
		size = admission.ECDSAWindowSize
	}
	if s.latencies[scheme].isCongested() {
		size /= congestedWindowDivisor
	}
	return size
}

func (q *requestQueue) isOverloaded(now time.Time) bool { return now.Before(q.overloadedUntil) }

// addRequest sets c.holdsWindowSlot if c may start now.
func (q *requestQueue) addRequest(c *coordination, windowSize int) (isAdmitted bool) {
	switch now := c.startTime; {
	case len(q.waiting) == 0 && q.runningCount < windowSize:
		q.runningCount++
		c.holdsWindowSlot.Store(true)
		q.slowSince = time.Time{}
	case q.isOverloaded(now) && len(q.waiting) >= windowSize/2:
		q.overloadedUntil = now.Add(overloadHoldTime)
		return false
	default:
		q.waiting = append(q.waiting, c)
	}
	return true
}

// removeRequest returns the waiting requests that may start now.
func (q *requestQueue) removeRequest(c *coordination, windowSize int, now time.Time) (started []*coordination) {
	if c.holdsWindowSlot.Load() {
		q.runningCount--
	} else {
		q.waiting = slices.DeleteFunc(q.waiting, func(other *coordination) bool { return other == c })
	}
	for len(q.waiting) > 0 && q.runningCount < windowSize {
		next := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		next.holdsWindowSlot.Store(true)
		started = append(started, next)
		switch {
		case now.Sub(next.startTime) <= maxQueueWaitTime:
			q.slowSince = time.Time{}
		case q.slowSince.IsZero():
			q.slowSince = now
		// Only a success proves overload: if slots are freed by timeouts alone, members are missing.
		case now.Sub(q.slowSince) >= overloadInterval && c.hasSucceeded:
			q.overloadedUntil = now.Add(overloadHoldTime)
		}
	}
	return started
}
