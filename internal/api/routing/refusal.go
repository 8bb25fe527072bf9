package routing

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

func isShardLost(failure *apierror.Error) bool { return apierror.IsShardLost(failure) }

func (e *execution[Response]) countFailures(code apierror.Code) int {
	return e.countMatchingFailures(func(failure *apierror.Error) bool { return failure.Code == code })
}

// countMatchingFailures returns at most 3 while a replaced machine may be the fourth.
func (e *execution[Response]) countMatchingFailures(matches func(*apierror.Error) bool) int {
	senders := seat.Full.Filter(func(i seat.Index) bool { return e.failures[i] != nil && matches(e.failures[i]) })
	if !apierror.HasAgreeingQuorum(senders, &e.failures) {
		return min(senders.GetSize(), seat.Threshold-1)
	}
	return senders.GetSize()
}

// Members that still disagree are not merely lagging after maxResponseCount responses, of which each usable
// member has sent minSeatResponseCount. The sum alone also grows while the others wait for a slow member.
const (
	minSeatResponseCount = 5
	maxResponseCount     = minSeatResponseCount * seat.Count
)

// hasQuorum reports whether enough members have neither failed the call nor, from QuorumTimeout on, been
// unresponsive. A member has not failed if it only shed load, or is working on a later attempt.
func (e *execution[Response]) hasQuorum() bool {
	usableCount, age, mayAgree := 0, time.Since(e.startTime), e.responseCount <= maxResponseCount
	for _, node := range e.listMembers() {
		failure := e.failures[node.GetSeat()]
		hasFailed := failure != nil && !isLoadShedding(failure) && !e.late.Has(node.GetSeat()) && (failure.Code != apierror.Unavailable || !node.isBusy())
		// A write backs off from a busy member, which is alive until it leaves a further attempt unanswered.
		isBusy := e.IsWrite && failure != nil && failure.Code == apierror.Overloaded && !e.running.Has(node.GetSeat())
		if !hasFailed && (age < e.QuorumTimeout || isBusy || !node.isUnresponsive(age)) {
			usableCount++
			mayAgree = mayAgree || e.seatResponseCounts[node.GetSeat()] < minSeatResponseCount
		}
	}
	return (usableCount >= seat.Threshold || e.OnlyNode != nil && usableCount > 0) && mayAgree
}

func isLoadShedding(failure *apierror.Error) bool {
	return failure.Code == apierror.Overloaded || failure.Code == apierror.RateLimited
}

// selectError returns the error that most members reported, apart from
// Unavailable, which says nothing about the request. In a tie it prefers one
// that is retryable. No other is returned as such, since a stale member must not make the client give up.
func (e *execution[Response]) selectError() error {
	var selected, unavailable *apierror.Error
	highestScore := 0
	for _, failure := range e.failures {
		if failure == nil {
			continue
		}
		score := 2 * e.countFailures(failure.Code)
		if failure.Code.IsRetryable() {
			score++
		}
		if failure.Code == apierror.Unavailable {
			unavailable = failure
		} else if score > highestScore {
			selected, highestScore = failure, score
		}
	}
	if selected != nil && !e.IsWrite {
		selected = e.preferNoQuorum(selected)
	}
	if e.OnlyNode != nil {
		selected = cmp.Or(selected, unavailable, apierror.New(apierror.Unavailable, "node %d at %s did not answer in time", e.OnlyNode.Number, e.OnlyNode.Address))
	}
	switch isLate := selected == nil || selected.Code == apierror.Overloaded; {
	case (isLate || selected.Code == apierror.NoQuorum) && e.hasMemberTimeout():
		return cmp.Or(e.timeoutFailure, e.lastUnavailable)
	case !isLate && e.OnlyNode == nil && !selected.Code.IsRetryable():
		// handleResult would have returned an error that 4 members confirm.
		return e.buildNoQuorumError(selected)
	case !isLate:
		return selected
	case e.OnlyNode == nil && !e.hasQuorum() || selected == nil && e.responseCount >= seat.Threshold:
		return e.buildNoQuorumError(unavailable)
	case e.IsWrite && e.mayBeAdmitted():
		return NewUnconfirmedError(e.Group)
	}
	return cmp.Or(selected, buildOverloadedError(e.Group))
}

// NewUnconfirmedError returns the error of a write whose time has ended beside a quorum.
func NewUnconfirmedError(group uint16) *apierror.Error {
	return apierror.New(apierror.Unavailable, "group %d did not confirm the request in time, and may still apply it; repeat it with the same request ID", group)
}

// ComputeWriteLimit returns the time that a write may take, including a wait before Run.
func ComputeWriteLimit(quorumTimeout time.Duration) time.Duration {
	return quorumTimeout + max(writeTimeout, quorumTimeout)
}

// hasMemberTimeout reports whether a write had a quorum until its members gave up with an error that names the cause.
func (e *execution[Response]) hasMemberTimeout() bool {
	if !e.IsWrite || e.QuorumTimeout >= memberTimeout || time.Since(e.startTime) < memberTimeout {
		return false
	}
	// hasQuorum counts a member that has timed out again once its next attempt is late.
	return e.timeoutFailure != nil || e.countFailures(apierror.Unavailable) > 0 && !e.hasQuorum()
}

// preferNoQuorum replaces an Overloaded in the second half of the timeout by another member's NoQuorum.
// A member that was asked late has not waited long enough to tell silent peers from busy ones.
func (e *execution[Response]) preferNoQuorum(failure *apierror.Error) *apierror.Error {
	if failure.Code == apierror.Overloaded && time.Since(e.startTime) > e.QuorumTimeout/2 {
		for _, other := range e.failures {
			if other != nil && other.Code == apierror.NoQuorum {
				return other
			}
		}
	}
	return failure
}

// buildNoQuorumError quotes a member's failure, unless it is nil.
func (e *execution[Response]) buildNoQuorumError(failure *apierror.Error) error {
	cause := fmt.Sprintf("%d of its %d members are reachable and in service", countResponsive(e.router.ListMembers(e.Group, e.Excluded), e.QuorumTimeout), seat.Count)
	if e.responseCount > 0 {
		cause = "fewer than 4 members confirmed the same result; " + cause
	}
	err := apierror.New(apierror.NoQuorum, "group %d did not complete the request: %s; %s", e.Group, cause, quorumRemedy)
	if failure != nil {
		err.Message += " (" + failure.Message + ")"
	}
	return err
}

const quorumRemedy = "run 'dilmun status' and bring at least 4 members back"

// ExplainTimeout returns the error of a request that had no result within timeout. It is NoQuorum only
// if 4 members are unresponsive. A member that is merely late, or was never asked, is not.
func (r *Router) ExplainTimeout(group uint16, timeout time.Duration) *apierror.Error {
	if count := countResponsive(r.ListMembers(group, 0), timeout); count < seat.Threshold {
		return apierror.New(apierror.NoQuorum, "%d of the %d members of group %d are reachable and in service; %s", count, seat.Count, group, quorumRemedy)
	}
	return buildOverloadedError(group)
}

func buildOverloadedError(group uint16) *apierror.Error {
	return apierror.NewOverloaded(admission.RetryAfter, "group %d cannot answer all requests of this client in time", group)
}
