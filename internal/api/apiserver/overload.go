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

// Beyond a burst, a client without an SDK gets refusalsPerSignature prompt refusals per signature of the node.
const (
	refusalsPerSignature = 2
	refusalBurst         = 512
)

// paceRefusal holds a further refusal as long as a queued request would have waited. A refusal costs a tenth of a
// signature, so a client that retries without a delay or a limit would otherwise take all the CPU, for good.
func (s *Server) paceRefusal(ctx context.Context, start time.Time, err error) {
	switch surplus := &s.limiter.refusalSurplus; {
	case err == nil && surplus.Load() > 0:
		surplus.Add(-refusalsPerSignature)
	case apierror.GetCode(err) != apierror.Overloaded || isDirect(ctx):
	case surplus.Load() < refusalBurst:
		surplus.Add(1)
	default:
		delay := coordinator.RequestTimeout - time.Since(start)
		// A request with little time left is a last retry, and is held until its deadline.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && deadline.Sub(start) > 2*minForwardTimeout {
			delay = min(delay, time.Until(deadline)-minForwardTimeout)
		}
		_ = wait.Sleep(ctx, delay) // recordOutcome checks ctx.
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
