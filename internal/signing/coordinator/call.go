package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// call is one request on its coordinator.
type call struct {
	request   *auth.Request
	startTime time.Time
	done      func(*Result, error)
	// startFallback may be nil. fallbackOnce is nil until the policy asks for it, and lets the result wait until it has returned.
	startFallback, fallbackOnce func()
	// isRepeated is retry.IsRepeated.
	isRepeated bool
	// steps, unless it is nil, carries a task to the goroutine that waits for the result.
	steps chan func()
	// attempts is in order of creation, and guarded by Coordinator.mutex.
	attempts []*attempt
}

func (c *call) runStep(step func()) {
	select {
	case c.steps <- step:
	default:
		step()
	}
}

// Sign returns a verified signature, or an *apierror.Error by timeout or by the deadline of ctx. That is
// Unavailable if ctx is cancelled. The caller must not modify request afterwards. The signers
// authenticate it: by its Signature, or by the connection of a client.
//
// Sign combines and verifies on the caller's goroutine, which must be woken anyway, so that no network reader does.
//
// If no 4 signers can work together, it calls startFallback, unless that is nil, at most once and before it returns. The
// function must not block, asks a member to coordinate, and reports the result to Config.Budget. The request continues meanwhile.
func (s *Coordinator) Sign(ctx context.Context, request *auth.Request, timeout time.Duration, startFallback func()) (result *Result, err error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	finished := make(chan struct{})
	c := &call{request: request, startFallback: startFallback, isRepeated: retry.IsRepeated(ctx), steps: make(chan func(), 1), done: func(finalResult *Result, finalErr error) {
		result, err = finalResult, finalErr
		close(finished)
	}}
	for cancel, done := s.startCall(c, timeout), ctx.Done(); ; {
		select {
		case step := <-c.steps:
			step()
		case <-finished:
			return result, err
		case <-done:
			// At the deadline, the policy gives a refusal that names the cause.
			if done = nil; errors.Is(ctx.Err(), context.Canceled) {
				cancel()
			}
		}
	}
}

// StartSign is Sign with RequestTimeout and a callback. It calls done exactly once, possibly
// before it returns; done must not block. After cancel the error is Unavailable.
func (s *Coordinator) StartSign(request *auth.Request, done func(*Result, error)) (cancel func()) {
	return s.StartSignWithFallback(request, done, nil)
}

// StartSignWithFallback is StartSign with the startFallback of Sign.
func (s *Coordinator) StartSignWithFallback(request *auth.Request, done func(*Result, error), startFallback func()) (cancel func()) {
	return s.startCall(&call{request: request, done: done, startFallback: startFallback}, RequestTimeout)
}

func (s *Coordinator) startCall(c *call, timeout time.Duration) (cancel func()) {
	request, id := c.request, uint64(0)
	c.startTime = s.config.Scheduler.Now()
	err := cmp.Or(request.Validate(), request.CheckExpiry(c.startTime))
	if err == nil && request.Operation != auth.Sign {
		err = apierror.New(apierror.InvalidArgument, "the operation is %v, expected %v", request.Operation, auth.Sign)
	}
	s.updateState(func() {
		if err == nil && s.isClosed {
			err = apierror.New(apierror.Unavailable, "the coordinator is closed; use another member of the group")
		}
		if err != nil {
			s.addTaskLocked(func() { s.reportResult(c, nil, err) })
			return
		}
		s.lastCallID++
		id, s.calls[s.lastCallID] = s.lastCallID, c
		s.handleEventLocked(policy.Request{ID: id, CredentialID: request.CredentialID, Key: request.KeyID, Deadline: c.startTime.Add(timeout), HasFallback: c.startFallback != nil})
	})
	return func() { s.handleEvent(policy.Cancellation{RequestID: id}) }
}

// AnnounceBatch precedes size concurrent requests with the credential and scheme of request. It only saves time.
func (s *Coordinator) AnnounceBatch(request *auth.Request, size int) {
	s.handleEvent(policy.Batch{CredentialID: request.CredentialID, Key: request.KeyID, Size: size})
}

// CheckCapacity returns the refusal of a request whose queue is full. It lets a server refuse
// before it verifies the credential's signature, so request may be forged.
func (s *Coordinator) CheckCapacity(request *auth.Request) error {
	s.mutex.Lock()
	err := s.machine.CheckCapacity(s.config.Scheduler.Now(), policy.Request{CredentialID: request.CredentialID, Key: request.KeyID})
	s.mutex.Unlock()
	if err == nil {
		return nil
	}
	return err
}

// MeasureRoundTrip returns that of the farthest member, and probes those without a recent one.
func (s *Coordinator) MeasureRoundTrip() (roundTrip time.Duration) {
	s.handleEvent(policy.RoundTripQuery{Longest: &roundTrip})
	return roundTrip
}

func (s *Coordinator) finishCallLocked(action policy.Finish) {
	c, valid := s.calls[action.RequestID], s.attempts[action.AttemptID]
	delete(s.calls, action.RequestID)
	if s.local == nil {
		s.countOutcomeLocked(c.request.KeyID.Scheme, action.Err)
	}
	for _, a := range c.attempts {
		delete(s.attempts, a.id)
	}
	if valid == nil {
		s.addTaskLocked(func() { s.reportResult(c, nil, action.Err) })
		return
	}
	if shard := c.request.KeyID.Shard; valid.epoch > max(s.signedEpochs[shard], valid.local.Epoch) {
		s.signedEpochs[shard] = valid.epoch
	}
	invalidAttempts := slices.DeleteFunc(slices.Clone(c.attempts), func(a *attempt) bool { return !a.isInvalid || a.epoch != valid.epoch })
	s.addTaskLocked(func() {
		s.identifyFaults(valid, invalidAttempts)
		s.reportResult(c, valid.result, nil)
	})
}

func (s *Coordinator) reportResult(c *call, result *Result, err error) {
	if err == nil || !c.isRepeated {
		s.config.OnResult(c.request.KeyID.Scheme, s.config.Scheduler.Now().Sub(c.startTime), err)
	}
	if c.fallbackOnce != nil {
		c.fallbackOnce()
	}
	c.done(result, err)
}
