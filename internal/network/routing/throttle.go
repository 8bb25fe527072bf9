package routing

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	// A window is counted in tenths of a call. A success adds a call, but after a recent refusal only a tenth.
	callSize = 10
	// A window has at most spareCallCount more calls than twice the demand, so that those of many clients do not add up to a flood.
	spareCallCount = 3
)

// throttle bounds the signatures that one credential has in flight through the members of a
// group. Members pass on no credits, so its window grows with successes and shrinks with
// refusals. The excess waits here, and is refused at no cost to the group.
type throttle struct {
	queue admission.Queue

	mutex  sync.Mutex
	window int
	// refusalTime is when the group last ended a call with Overloaded.
	refusalTime time.Time
	isPaused    bool
}

func (r *Router) getThrottle(request *auth.Request) *throttle {
	flow := admission.Flow{Coordinator: uint64(request.GetGroup()), CredentialID: request.CredentialID, Scheme: request.KeyID.Scheme}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.throttles[flow] == nil {
		r.throttles[flow] = &throttle{queue: admission.Queue{MaxWaitingCount: admission.GetMaxBurst(flow.Scheme)}}
		r.throttles[flow].updateWindow(func(t *throttle) { t.window = (1 + spareCallCount) * callSize })
	}
	return r.throttles[flow]
}

func (t *throttle) updateWindow(change func(*throttle)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if change(t); t.isPaused {
		t.queue.SetCredits(0)
	} else {
		t.queue.SetCredits(t.window / callSize)
	}
}

// isCongested reports whether the group has recently refused a call. t may be nil.
func (t *throttle) isCongested() bool {
	if t == nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.refusalTime) < DefaultQuorumTimeout
}

func (t *throttle) recordResult(err error) {
	load := t.queue.GetLoad()
	if refusal, isCoded := errors.AsType[*apierror.Error](err); isCoded && refusal.RetryAfter > 0 {
		t.queue.StartShedding()
		t.updateWindow(func(t *throttle) {
			t.refusalTime = time.Now()
			if t.window -= callSize; t.window < callSize && !t.isPaused {
				t.isPaused = true
				time.AfterFunc(min(refusal.RetryAfter, DefaultQuorumTimeout), func() { t.updateWindow(func(t *throttle) { t.isPaused = false }) })
			}
			t.window = max(t.window, callSize)
		})
	} else if err == nil {
		t.updateWindow(func(t *throttle) {
			if t.window++; time.Since(t.refusalTime) >= DefaultQuorumTimeout {
				t.window += callSize - 1
			}
			t.window = min(t.window, min(2*(load.RunningCount+load.WaitingCount)+spareCallCount, t.queue.MaxWaitingCount/2)*callSize)
		})
	}
}

// runThrottled is Run for a signature. It first waits, for at most half of the timeout, until the window has room.
func runThrottled[Response any](ctx context.Context, router *Router, call Call[Response]) (response Response, err error) {
	request := call.Request
	t, startTime, decision := router.getThrottle(request), time.Now(), make(chan bool, 1)
	entry, isAdmitted := admission.Entry{Key: request.KeyID, OnDecision: func(isAdmitted bool) { decision <- isAdmitted }}, false
	t.queue.AddEntry(&entry)
	defer func() { t.queue.RemoveEntry(&entry, ctx.Err() == nil) }()
	select {
	case isAdmitted = <-decision:
	case <-time.After(call.QuorumTimeout / 2):
	case <-ctx.Done():
		return response, ctx.Err()
	}
	if !isAdmitted {
		return response, router.ExplainTimeout(call.Group, call.QuorumTimeout)
	}
	call.throttle, call.QuorumTimeout = t, call.QuorumTimeout-time.Since(startTime)
	response, err = Run(ctx, router, call)
	t.recordResult(err)
	return response, err
}
