package apiserver

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// checkBacklog refuses the signatures of a connection until the node has caught up with it. A request's timeout
// counts from when it is read, so the node would otherwise sign only for callers that have left.
func (s *Server) checkBacklog(ctx context.Context) error {
	if transport.GetBacklogAge(connlimit.GetSocket(ctx)) < retry.MinFailoverTimeout {
		return nil
	}
	return apierror.NewOverloaded(admission.RetryAfter, "node %d cannot read the requests of this connection in time", s.config.Node)
}
