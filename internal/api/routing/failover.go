package routing

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// This file decides when a call asks another member. The budget keeps extra attempts from multiplying the load of a group that
// is slow or down. Leaving a member that is out of service beside 4 others multiplies nothing, so that is free.

// takeFailover pays for one extra attempt.
func (e *execution[Response]) takeFailover() bool {
	isPaid := e.budget.TakeFailover()
	if isPaid {
		e.paidCount++
	}
	return isPaid
}

// isInMinority reports whether isOut holds for a seat, and for at most 2 others.
func (e *execution[Response]) isInMinority(index seat.Index, isOut func(*Node) bool) bool {
	var outSeats seat.Set
	for _, node := range e.router.ListMembers(e.Group, 0) {
		if isOut(node) {
			outSeats = outSeats.With(node.GetSeat())
		}
	}
	return e.OnlyNode == nil && outSeats.Has(index) && outSeats.GetSize() <= seat.Count-seat.Threshold
}

// ignoresProbes reports whether a member's delay is its own, and not that of another group. A distant member owes each answer for a round trip.
func (n *Node) ignoresProbes() bool { return n.getSilence(time.Now()) >= failoverDelay }

func (n *Node) hasJustFailed() bool {
	failureTime := n.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < admission.RetryAfter
}

// markLateAttempts stops counting on the attempts in flight, which makes startAttempts replace them. Its
// probes tell a slow group from one that is down, and show the next failover a member that answers.
func (e *execution[Response]) markLateAttempts() {
	isEarly := e.IsCostly && e.responseCount == 0 && time.Since(e.startTime) < e.costlyFailoverAge
	if !isEarly {
		e.costlyFailoverAge = 2 * time.Since(e.startTime)
	}
	for _, node := range e.listMembers() {
		switch index := node.GetSeat(); {
		case !(e.running &^ e.late).Has(index), isEarly && !node.ignoresProbes():
		case e.isInMinority(index, (*Node).ignoresProbes):
			e.late = e.late.With(index)
		case e.takeFailover():
			e.late, e.isExtra = e.late.With(index), true
		}
	}
	e.widenSilentCall()
	e.probeMembers()
	e.failoverTimer.Reset(failoverDelay)
}

// markSilentAttempts follows a response. A failover may have selected a member before the probes showed that it is silent, and that attempt must not take the place of another.
func (e *execution[Response]) markSilentAttempts() {
	if e.late == 0 {
		return
	}
	for index := range (e.running &^ e.late).All() {
		if e.isInMinority(index, (*Node).ignoresProbes) {
			e.late = e.late.With(index)
		}
	}
}

// widenSilentCall applies if no member has answered in half of the timeout. The first answer may need 3 confirmations,
// for which a further round trip would be too late. So the call asks that many members that answer their probes.
func (e *execution[Response]) widenSilentCall() {
	if e.IsWrite || e.NeedsOtherGroups || e.running != e.late || e.responseCount > 0 || e.isRefused || time.Since(e.startTime) < e.QuorumTimeout/2 {
		return
	}
	responsiveCount := 0
	for _, node := range e.queue {
		if !node.ignoresProbes() {
			responsiveCount++
		}
	}
	for e.width < min(seat.Threshold-1, responsiveCount) && e.takeFailover() {
		e.width++
	}
}

// recordMemberCause reports whether the next attempt is free, because a member's first refusal of the call says that the member itself is the cause.
// A false statement only moves the call to another member. During an outage, more than 3 members have just failed.
func (e *execution[Response]) recordMemberCause(node *Node, failure, previous *apierror.Error) (isFree bool) {
	hasMemberCause := apierror.HasMemberCause(failure)
	if hasMemberCause || failure.Code == apierror.Unavailable {
		node.recordFailure()
		node.failureTime.Store(new(time.Now()))
	}
	return hasMemberCause && previous == nil && e.isInMinority(node.GetSeat(), (*Node).hasJustFailed)
}
