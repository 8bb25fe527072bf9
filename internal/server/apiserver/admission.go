package apiserver

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	// credentialWaitTime ends when an SDK asks another member.
	credentialWaitTime = retry.MaxHedgeDelay
	// maxCredentialWaitCount keeps invalid credentials from occupying the server.
	maxCredentialWaitCount = 64
)

// admitRequest decodes and authenticates a request. It charges the rate limit
// last, so that nobody can use up the limit of a credential without its key.
func (s *Server) admitRequest(ctx context.Context, operation auth.Operation, message apiwire.AuthorizedMessage, start time.Time) (*auth.Request, error) {
	request, err := apiwire.DecodeRequest(operation, message)
	if err == nil {
		err = request.Validate()
	}
	if err != nil {
		if operation.IsChange() {
			// No member accepts a malformed request, in any state.
			err = apierror.SetOutcome(err, apierror.OutcomeRejected)
		}
		return nil, err
	}
	// A signature verification would double the cost of refusing a request, or of one whose client has left.
	// A new connection needs one, to leave the limits of unauthenticated connections.
	if operation == auth.Sign && !connlimit.GetConn(ctx).IsLimited() && request.GetGroup() == s.group {
		if err := cmp.Or(ctx.Err(), s.config.Backend.CheckCapacity(request), s.checkBacklog(ctx)); err != nil {
			return nil, err
		}
	}
	current, err := s.verifyCredential(ctx, request, start)
	// The log rejects a change for a missing role, so that the refusal still holds after the role is granted.
	if err != nil && (!operation.IsChange() || apierror.GetCode(err) != apierror.PermissionDenied) {
		return nil, err
	}
	if err := request.CheckExpiry(time.Now()); err != nil {
		return nil, err
	}
	connlimit.GetConn(ctx).MarkAuthenticated()
	credential, _ := request.FindCredential(current.Topology) // verifyCredential has found it.
	if err := s.chargeRateLimit(credential); err != nil {
		return nil, err
	}
	return request, nil
}

// verifyCredential returns a topology under which the request's credential is
// valid. Clients give up on a refusal, so it first waits until credentialWaitTime after start for a newer
// topology: a node that was paused or cut off learns of a new credential, key or
// role from its peers within that time. It verifies once per topology version.
// A call beyond maxCredentialWaitCount does not wait, so its error is retryable.
func (s *Server) verifyCredential(ctx context.Context, request *auth.Request, start time.Time) (*topology.Signed, error) {
	current := s.config.Backend.GetTopology()
	err := request.VerifyCredential(current.Topology)
	if err == nil {
		return current, nil
	}
	defer s.credentialWaitCount.Add(-1)
	if s.credentialWaitCount.Add(1) > maxCredentialWaitCount {
		return nil, apierror.New(apierror.Overloaded, "topology version %d does not authorize the request, and %d requests already wait for a newer one on node %d; "+
			"retry with backoff (%v)", current.Version, maxCredentialWaitCount, s.config.Node, err)
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(credentialWaitTime))
	defer cancel()
	// After a timeout, err is the refusal under the newest topology.
	_ = wait.Until(ctx, credentialWaitTime/10, func() (bool, error) {
		if newest := s.config.Backend.GetTopology(); newest.Version != current.Version {
			current, err = newest, request.VerifyCredential(newest.Topology)
		}
		return err == nil, nil
	})
	return current, err
}

// rateLimit names a token bucket, which holds one second of a credential's requests.
type rateLimit struct {
	credentialID string
	limit        int
}

func (s *Server) chargeRateLimit(credential *topology.Credential) error {
	if credential.RateLimit == 0 {
		return nil
	}
	bucket, _ := s.buckets.LoadOrStore(rateLimit{credential.ID, credential.RateLimit}, rate.NewLimiter(rate.Limit(credential.RateLimit), credential.RateLimit))
	if !bucket.(*rate.Limiter).Allow() {
		return apierror.New(apierror.RateLimited, "credential %q exceeded its limit of %d requests per second on node %d; retry with backoff",
			credential.ID, credential.RateLimit, s.config.Node)
	}
	return nil
}
