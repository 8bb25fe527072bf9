package apiserver

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	// credentialWaitTime ends when an SDK asks another member.
	credentialWaitTime = retry.MaxHedgeDelay
	// maxCredentialWaitCount keeps invalid credentials from occupying the server.
	maxCredentialWaitCount = 64
	// A node passes one credential's changes without their role to the log at this many bytes per second, after a burst.
	denialByteRate, denialBurstSize = 128, 64 << 10
	// denialOverheadSize estimates what an entry adds to its request.
	denialOverheadSize = 256
)

// admitRequest decodes and authenticates a request. It charges the rate limit
// last, so that nobody can use up the limit of a credential without its key.
func (s *Server) admitRequest(ctx context.Context, operation auth.Operation, message apiwire.AuthorizedMessage, start time.Time) (*auth.Request, error) {
	request, err := apiwire.DecodeRequest(operation, message)
	if err == nil {
		err = request.Validate()
	}
	if err != nil {
		if operation.IsChange() && apiwire.HasInvalidStatement(operation, message) {
			err = apierror.SetOutcome(err, apierror.OutcomeRejected)
		}
		return nil, err
	}
	// A signature verification would double the cost of refusing a request, or of one whose client has left.
	// A new connection needs one, to leave the limits of unauthenticated connections.
	if operation == auth.Sign && !connlimit.GetConn(ctx).IsLimited() && request.GetGroup() == s.group {
		if err := cmp.Or(ctx.Err(), s.config.Backend.CheckCapacity(ctx, request), s.checkReadDelay(ctx)); err != nil {
			return nil, err
		}
	}
	current, err := s.verifyCredential(ctx, request, start)
	// The log rejects a change for a missing role, so that the refusal still holds after the role is granted.
	// A creation is refused here: the log would answer from the records of its names, and has no say in other groups.
	if err != nil && (!operation.IsChange() || operation == auth.CreateKey || apierror.GetCode(err) != apierror.PermissionDenied) {
		return nil, err
	}
	if err := request.CheckExpiry(time.Now()); err != nil {
		return nil, err
	}
	connlimit.GetConn(ctx).MarkAuthenticated()
	s.recordCredential(ctx, request.CredentialID)
	credential, _ := request.FindCredential(current.Topology) // verifyCredential has found it.
	if err := s.chargeRequest(ctx, credential, request); err != nil {
		if operation == auth.Sign {
			s.rateLimitDenialCount.Add(1)
		}
		return nil, err
	}
	if err != nil && !s.chargeDenial(credential, proto.Size(message.(proto.Message))) {
		return nil, err
	}
	return request, nil
}

// chargeDenial reports whether a change that lacks its role may still take messageSize bytes of the log.
func (s *Server) chargeDenial(credential *topology.Credential, messageSize int) bool {
	bucket, _ := s.denialBuckets.LoadOrStore(credential.ID, rate.NewLimiter(denialByteRate, denialBurstSize))
	return bucket.(*rate.Limiter).AllowN(time.Now(), messageSize+denialOverheadSize)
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

// rateLimit names a token bucket, which holds one second of a credential's requests, or of their queries.
type rateLimit struct {
	credentialID string
	limit        int
	isQuery      bool
}

// queryKey marks the context of a step that changes nothing. The node that asks has charged its request.
type queryKey struct{}

// queryRateFactor lets every member of a group query both names of a request twice.
const queryRateFactor = 4 * seat.Count

// minQueryRate covers the creations that wait for a token at a low limit. Each member that their clients ask follows their routes again.
const minQueryRate = 256

// chargeRequest counts each call for a creation as a query. chargingBackend takes its token.
func (s *Server) chargeRequest(ctx context.Context, credential *topology.Credential, request *auth.Request) error {
	return s.chargeBucket(credential, ctx.Value(queryKey{}) != nil || request.Operation == auth.CreateKey && !request.FindOnly)
}

// chargeRateLimit charges a signing request of a direct connection.
func (s *Server) chargeRateLimit(credential *topology.Credential) error {
	err := s.chargeBucket(credential, false)
	if err != nil {
		s.rateLimitDenialCount.Add(1)
	}
	return err
}

func (s *Server) chargeBucket(credential *topology.Credential, isQuery bool) error {
	limit := credential.RateLimit
	if limit == 0 {
		return nil
	} else if isQuery {
		limit = max(limit, limit*queryRateFactor, minQueryRate) // The product may overflow.
	}
	bucket, _ := s.buckets.LoadOrStore(rateLimit{credential.ID, limit, isQuery}, rate.NewLimiter(rate.Limit(limit), limit))
	if !bucket.(*rate.Limiter).Allow() {
		return apierror.New(apierror.RateLimited, "credential %q exceeded its limit of %d requests per second on node %d; retry with backoff",
			credential.ID, credential.RateLimit, s.config.Node)
	}
	return nil
}
