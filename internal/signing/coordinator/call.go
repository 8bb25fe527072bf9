package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
)

// Sign returns a verified signature, or an *apierror.Error by timeout or by the deadline of ctx. That is
// Unavailable if ctx is cancelled. The caller must not modify request afterwards. The signers
// authenticate it: by its Signature, or by the connection of a client.
//
// Sign combines and verifies on the caller's goroutine, which must be woken anyway, so that no network reader does.
func (s *Coordinator) Sign(ctx context.Context, request *auth.Request, timeout time.Duration) (result *Result, err error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	// tasks carries the request's last step, and then nil when it has finished.
	// The request's serializer admits one step at a time, so no send blocks.
	tasks := make(chan func(), 2)
	cancel := s.startRequest(request, timeout, func(finalResult *Result, finalErr error) {
		result, err = finalResult, finalErr
		tasks <- nil
	}, func(task func()) { tasks <- task })
	for done := ctx.Done(); ; {
		select {
		case task := <-tasks:
			if task == nil {
				return result, err
			}
			task()
		case <-done:
			// At the deadline, the request's own timer gives a refusal that names the cause.
			if done = nil; errors.Is(ctx.Err(), context.Canceled) {
				cancel()
			}
		}
	}
}
