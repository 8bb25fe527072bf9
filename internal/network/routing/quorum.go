package routing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

func (e *execution[Response]) countFailures(code apierror.Code) int {
	return seat.Full.Filter(func(i seat.Index) bool { return e.failures[i] != nil && e.failures[i].Code == code }).GetSize()
}

// maxResponseCount is the number of responses after which members that still
// disagree are not merely lagging.
const maxResponseCount = 5 * seat.Count

// isQuorumDenied reports whether the members keep disagreeing, or so many have
// failed that the others are no quorum. A member does not count if it only shed load, or if it was
// unavailable and is now working on a later attempt.
func (e *execution[Response]) isQuorumDenied() bool {
	failed := seat.Full.Filter(func(i seat.Index) bool {
		if e.failures[i] == nil {
			return false
		}
		code := e.failures[i].Code
		return code != apierror.RateLimited && code != apierror.Overloaded && (code != apierror.Unavailable || !e.late.Has(i))
	})
	return failed.GetSize() > seat.Count-seat.Threshold || e.OnlyNode != nil && failed != 0 || e.responseCount > maxResponseCount
}

// selectError returns the error that most members reported, apart from
// Unavailable, which says nothing about the request. In a tie it prefers one
// that is retryable, since a stale member must not make the client give up.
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
	// A member that was asked late has had no time to notice that others are missing.
	if (selected == nil || selected.Code == apierror.Overloaded) && e.OnlyNode == nil && e.responseCount < seat.Threshold && !e.isQuorumDenied() {
		selected = e.router.ExplainTimeout(e.Group, e.QuorumTimeout)
	}
	switch {
	case selected != nil && selected.Code == apierror.Overloaded && e.Class == Write && e.mayBeAdmitted():
		return apierror.New(apierror.Unavailable, "group %d did not confirm the request in time, and may still apply it; repeat it with the same request ID", e.Group)
	case selected != nil:
		return selected
	case e.OnlyNode != nil:
		return cmp.Or(unavailable, e.OnlyNode.buildTimeoutError())
	}
	cause := fmt.Sprintf("%d of its %d members failed and %d did not answer", e.countFailures(apierror.Unavailable), seat.Count, e.running.GetSize())
	if e.responseCount > 0 {
		cause = "fewer than 4 members confirmed the same result; " + cause
	}
	err := apierror.New(apierror.NoQuorum, "group %d did not complete the request: %s; %s", e.Group, cause, quorumRemedy)
	if unavailable != nil {
		err.Message += " (" + unavailable.Message + ")"
	}
	return err
}

const quorumRemedy = "run 'dilmun status' and bring at least 4 members back"

// probeMembers leaves out those that have refused the call, or have yet to answer an earlier probe.
func (e *execution[Response]) probeMembers() {
	for _, node := range e.listMembers() {
		failure := e.failures[node.GetSeat()]
		if (failure == nil || failure.Code == apierror.Unavailable) && node.silentSince.CompareAndSwap(nil, new(time.Now())) {
			go node.runProbe()
		}
	}
}

// checkQuorum returns an error if the members that the call needs are missing. It waits for those that are only out of service.
func (e *execution[Response]) checkQuorum() error {
	present := slices.DeleteFunc(e.listMembers(), func(node *Node) bool { return node.isMissing(e.QuorumTimeout) })
	if e.OnlyNode != nil && len(present) == 0 {
		return e.OnlyNode.buildTimeoutError()
	} else if e.OnlyNode == nil && len(present) < seat.Threshold {
		return e.router.ExplainTimeout(e.Group, e.QuorumTimeout)
	}
	return nil
}

// ExplainTimeout returns the error of a call that had no result within timeout. It is NoQuorum only
// if 4 members are missing or out of service. A member that is merely late, or was never asked, is not.
func (r *Router) ExplainTimeout(group uint16, timeout time.Duration) *apierror.Error {
	present := slices.DeleteFunc(r.ListMembers(group), func(node *Node) bool { return node.isMissing(timeout) || node.isOutOfService.Load() })
	if len(present) < seat.Threshold {
		return apierror.New(apierror.NoQuorum, "%d of the %d members of group %d are reachable and in service; %s", len(present), seat.Count, group, quorumRemedy)
	}
	return apierror.NewOverloaded(admission.RetryAfter, "group %d cannot answer all requests of this client in time", group)
}

func (n *Node) buildTimeoutError() *apierror.Error {
	return apierror.New(apierror.Unavailable, "node %d at %s did not answer in time", n.Number, n.Address)
}
