package apiserver

import (
	"context"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apihandler"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// paceRefusal takes the result of a signature that arrived at start, and waits if that is a refusal to hold.
func (s *Server) paceRefusal(ctx context.Context, start time.Time, err error) {
	if err == nil {
		s.pacer.RecordSignature()
	} else if apierror.GetCode(err) == apierror.Overloaded && !isDirect(ctx) {
		var timeout time.Duration
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = deadline.Sub(start)
		}
		if holdTime := s.pacer.RecordRefusal(timeout); holdTime > 0 {
			_ = wait.Sleep(ctx, holdTime-time.Since(start)) // recordOutcome checks ctx.
		}
	}
}

// checkBacklog refuses the signatures of a connection until the node has caught up with it. A request's timeout
// counts from when it is read, so the node would otherwise sign only for callers that have left.
func (s *Server) checkBacklog(ctx context.Context) error {
	if transport.GetBacklogAge(apihandler.GetConnection(ctx)) < retry.MaxHedgeDelay {
		return nil
	}
	return apierror.NewOverloaded(admission.RetryAfter, "node %d cannot read the requests of this connection in time", s.config.Node)
}
