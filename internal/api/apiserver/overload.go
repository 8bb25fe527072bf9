package apiserver

import (
	"context"
	"net"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
)

// A node holds its refusals of clients without an SDK while they exceed refusalsPerSignature by more than refusalBurst.
const (
	refusalsPerSignature = 2
	refusalBurst         = 512
	// maxHoldTime is the time within which every request gets an answer.
	maxHoldTime = 2 * time.Second
)

// paceRefusal delays a refusal until its request can be retried no more, or for as long as a queued request would have
// waited. A refusal costs a tenth of a signature, so retries without a delay would otherwise take most of the CPU.
func (s *Server) paceRefusal(ctx context.Context, start time.Time, err error) {
	switch surplus := &s.limiter.refusalSurplus; {
	case err == nil && surplus.Load() > 0:
		surplus.Add(-refusalsPerSignature)
	case apierror.GetCode(err) == apierror.Overloaded && !isDirect(ctx):
		if surplus.Load() < 2*refusalBurst && surplus.Add(1) <= refusalBurst {
			return
		}
		deadline, hasDeadline := ctx.Deadline()
		if !hasDeadline || deadline.Sub(start) > maxHoldTime {
			deadline = start.Add(coordinator.RequestTimeout)
		}
		_ = wait.Sleep(ctx, time.Until(deadline)) // recordOutcome checks ctx.
	}
}

// checkBacklog refuses the signatures of a connection until the node has caught up with it. A request's timeout
// counts from when it is read, so the node would otherwise sign only for callers that have left.
func (s *Server) checkBacklog(ctx context.Context) error {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	if transport.GetBacklogAge(connection) < retry.MaxHedgeDelay {
		return nil
	}
	return apierror.NewOverloaded(admission.RetryAfter, "node %d cannot read the requests of this connection in time", s.config.Node)
}
