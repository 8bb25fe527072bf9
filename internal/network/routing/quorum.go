package routing

import (
	"context"
	"fmt"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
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
	switch {
	case selected != nil && selected.Code == apierror.Overloaded && e.Class == Write && e.mayBeAdmitted():
		return apierror.New(apierror.Unavailable, "group %d did not confirm the request in time, and may still apply it; repeat it with the same request ID", e.Group)
	case selected != nil:
		return selected
	case e.OnlyNode != nil && unavailable != nil:
		return unavailable
	case e.OnlyNode != nil:
		return e.describeSilence(0)
	}
	// A group that serves other calls, or of which too few members were asked, is merely slow.
	if e.throttle.hasAnswerSince(time.Now().Add(-e.QuorumTimeout/2)) || e.throttle != nil && e.countFailures(apierror.Unavailable)+e.running.GetSize() < seat.Threshold && e.router.HasQuorum(e.Group) {
		return newOverloadError(e.Group)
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

// watchQuorum tells a slow Write from a group that is down. After a quarter of
// the quorum timeout it probes every member, and it reports an error if fewer
// than 4 have answered when the timeout ends.
func (e *execution[Response]) watchQuorum() <-chan error {
	quorumLost := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(e.ctx, e.QuorumTimeout)
		defer cancel()
		if wait.Sleep(ctx, e.QuorumTimeout/4) != nil {
			return
		}
		members, requiredCount := e.router.ListMembers(e.Group), seat.Threshold
		if e.OnlyNode != nil {
			members, requiredCount = []*Node{e.OnlyNode}, 1
		}
		answers := make(chan struct{}, len(members))
		for _, node := range members {
			go func() {
				for {
					if _, err := node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{}); err == nil {
						answers <- struct{}{}
						return
					}
					if wait.Sleep(ctx, retry.MaxBackoff) != nil {
						return
					}
				}
			}()
		}
		for answerCount := range requiredCount {
			select {
			case <-answers:
			case <-ctx.Done():
				if e.ctx.Err() == nil {
					quorumLost <- e.describeSilence(answerCount)
				}
				return
			}
		}
	}()
	return quorumLost
}

func (c *Call[Response]) describeSilence(answerCount int) error {
	if c.OnlyNode != nil {
		return apierror.New(apierror.Unavailable, "node %d at %s did not answer in time", c.OnlyNode.Number, c.OnlyNode.Address)
	}
	return apierror.New(apierror.NoQuorum, "%d of the %d members of group %d are reachable; %s", answerCount, seat.Count, c.Group, quorumRemedy)
}
