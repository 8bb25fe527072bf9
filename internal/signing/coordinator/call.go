package coordinator

import (
	"context"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
)

// Call is a request in progress. Its caller must call Wait, once and without delay.
type Call struct {
	cancel func()
	// tasks carries the request's last step, and then nil when it has finished.
	// The request's serializer admits one step at a time, so no send blocks.
	tasks  chan func()
	result *Result
	err    error
}

// StartCall begins a request, which the caller must not modify afterwards. The
// signers authenticate it: by its Signature, or by the connection of a client.
func (s *Coordinator) StartCall(request *auth.Request, timeout time.Duration) *Call {
	call := &Call{tasks: make(chan func(), 2)}
	call.cancel = s.startRequest(request, timeout, func(result *Result, err error) {
		call.result, call.err = result, err
		call.tasks <- nil
	}, func(task func()) { call.tasks <- task })
	return call
}

// Wait returns the verified signature or an *apierror.Error, which is
// Unavailable if ctx has ended. It combines and verifies on the caller's
// goroutine, which must be woken anyway, so that no network reader does.
func (c *Call) Wait(ctx context.Context) (*Result, error) {
	for done := ctx.Done(); ; {
		select {
		case task := <-c.tasks:
			if task == nil {
				return c.result, c.err
			}
			task()
		case <-done:
			done = nil
			c.cancel()
		}
	}
}
