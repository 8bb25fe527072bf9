package apiserver

import (
	"context"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// maxReplyMargin is the part of a caller's timeout that is left for a refusal to reach it.
const maxReplyMargin = 100 * time.Millisecond

// getBacklogAge bounds the time for which the request of ctx has waited in its connection's socket.
func getBacklogAge(ctx context.Context) time.Duration {
	return transport.GetBacklogAge(connlimit.GetSocket(ctx))
}

// computeSignDeadline ends a signature that began at start before its caller's deadline, so that the caller learns the cause of a refusal.
func computeSignDeadline(ctx context.Context, start time.Time) time.Time {
	timeout := signTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, deadline.Sub(start)-min(maxReplyMargin, time.Until(deadline)/8))
	}
	return start.Add(timeout)
}

// checkReadDelay refuses the signatures of a connection until the node has caught up with it. The node would
// otherwise sign only for callers that have left. A shorter delay counts toward the request's timeout.
func (s *Server) checkReadDelay(ctx context.Context) error {
	if getBacklogAge(ctx) < admission.MaxWaitTime {
		return nil
	}
	return apierror.NewOverloaded(admission.RetryAfter, "node %d cannot read the requests of this connection in time", s.config.Node)
}
