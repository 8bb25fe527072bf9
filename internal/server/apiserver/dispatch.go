package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apihandler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	// forwardTimeout ends before the SDK's timeout, so that the client learns the cause.
	forwardTimeout = routing.DefaultQuorumTimeout - 50*time.Millisecond
	// minForwardTimeout gives a request one attempt after a slow local refusal, within signTimeout.
	minForwardTimeout = retry.MaxHedgeDelay
	// signTimeout bounds Sign from its arrival, and leaves the answer time to reach
	// the client within 2 s. It follows forwardTimeout, whose error names the cause.
	signTimeout = forwardTimeout + 20*time.Millisecond
)

// handler is the two ways to answer a request.
type handler[Response any] struct {
	serve func(context.Context, *auth.Request) (*Response, error)
	// forward is nil for a request that only this node can answer.
	forward func(context.Context, dilmunv1connect.KeyServiceClient, *auth.Request) (*Response, error)
}

// handleRequest admits a request, answers it and records the outcome.
func handleRequest[Response any](ctx context.Context, s *Server, operation auth.Operation, message apiwire.AuthorizedMessage, h handler[Response]) (response *Response, err error) {
	start := time.Now()
	if operation == auth.Sign {
		start = start.Add(-min(getBacklogAge(ctx), admission.MaxWaitTime))
	}
	if hasHeader(ctx, apiwire.RepeatedHeader) {
		ctx = retry.MarkRepeated(ctx)
	}
	request, err := s.beginRequest(ctx, operation, message, start)
	if err == nil {
		response, err = h.routeWithinTimeout(ctx, s, request, start)
	}
	// Only these responses grow with a count of keys.
	if err == nil && (operation == auth.ListKeys || operation == auth.CreateKey) {
		err = apihandler.AcquireResponseMemory(ctx, request.CredentialID, responseCopyCount*proto.Size(any(response).(proto.Message)))
	}
	return response, s.recordOutcome(ctx, operation, start, err)
}

// beginRequest admits a request that arrived at start, and gives it a slot. It must run on the handler's goroutine.
func (s *Server) beginRequest(ctx context.Context, operation auth.Operation, message apiwire.AuthorizedMessage, start time.Time) (*auth.Request, error) {
	request, err := s.admitRequest(ctx, operation, message, start)
	// An operation on this node needs no slot, so that an overloaded node answers it.
	if err == nil && !operation.IsForNode() {
		err = apihandler.AcquireSlots(ctx, 1)
	}
	return request, err
}

// recordOutcome returns err as the client receives it.
func (s *Server) recordOutcome(ctx context.Context, operation auth.Operation, start time.Time, err error) error {
	s.metrics.RecordRequest(ctx, operation.String(), start, err)
	if err == nil {
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	failure := apiwire.DecodeError(err)
	if operation.IsChange() && failure.Outcome != apierror.OutcomeRejected {
		failure = failure.WithOutcome(apierror.OutcomeUnknown)
	}
	if failure.Code == apierror.Internal {
		s.config.Logger.Error("API request failed", "operation", operation.String(), "error", err)
	}
	if !failure.Code.IsRetryable() {
		failure = new(*failure)
		failure.Serials = s.getSerials()
	}
	return failure
}

func (s *Server) getSerials() apierror.Serials {
	_, self := topology.LocateNode(s.config.Node)
	return s.config.Ring.GetSerials(self, s.config.Backend.GetTopology().Topology)
}

// routeWithinTimeout is routeRequest, with one deadline for all steps of Sign.
func (h handler[Response]) routeWithinTimeout(ctx context.Context, s *Server, request *auth.Request, start time.Time) (*Response, error) {
	if request.Operation != auth.Sign {
		return h.routeRequest(ctx, s, request, start)
	}
	ctx, cancel := context.WithDeadline(ctx, computeSignDeadline(ctx, start))
	defer cancel()
	response, err := h.routeRequest(ctx, s, request, start)
	if err != nil && ctx.Err() != nil && apiwire.DecodeError(err).Code == apierror.Unavailable {
		err = s.router.ExplainTimeout(request.GetGroup(), signTimeout)
	}
	return response, err
}

// routeRequest serves a request of this group. Unless the sender fails over by
// itself, it forwards any other, and one whose refusal may come from stale state.
func (h handler[Response]) routeRequest(ctx context.Context, s *Server, request *auth.Request, start time.Time) (*Response, error) {
	if h.forward == nil {
		return h.serve(ctx, request)
	}
	group := request.GetGroup()
	if exists, err := s.router.FindGroup(ctx, int(group), nil, coordinator.RequestTimeout); err != nil {
		return nil, err
	} else if !exists {
		groupCount := len(s.config.Backend.GetTopology().Groups)
		if request.KeyID.IsZero() {
			return nil, apierror.New(apierror.InvalidArgument, "group is %d, expected 0 to %d", group, groupCount-1)
		}
		return nil, apierror.New(apierror.KeyNotFound, "key %v is in group %d, but the cluster has %d groups", request.KeyID, group, groupCount)
	}
	if group == s.group {
		response, err := h.serve(ctx, request)
		if err == nil || isDirect(ctx) || !mayBeStale(err) && (!request.Operation.IsChange() || !s.placement.IsOutsideQuorum(ctx, err)) {
			return response, err
		}
	} else if isDirect(ctx) {
		return nil, apierror.New(apierror.Unavailable, "the request is for group %d, but this node is in group %d", group, s.group)
	}
	return routing.Run(ctx, s.router, routing.Call[*Response]{
		Group: group, Request: request, IsWrite: request.Operation.IsChange(),
		QuorumTimeout: max(forwardTimeout-time.Since(start), minForwardTimeout),
		Send: func(ctx context.Context, node *routing.Node) (*Response, error) {
			return h.forward(ctx, node.Keys, request)
		},
	})
}

func isDirect(ctx context.Context) bool { return hasHeader(ctx, apiwire.DirectHeader) }

func hasHeader(ctx context.Context, name string) bool { return getHeader(ctx, name) != "" }

func getHeader(ctx context.Context, name string) string {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return call.RequestHeader().Get(name)
	}
	return ""
}

// mayBeStale reports whether a member with a longer log could answer differently.
// A denial is not stale: the log or 4 signers gave it, and every change is on one of them.
func mayBeStale(err error) bool { return apiwire.DecodeError(err).Code == apierror.Unavailable }

// findKey returns this member's record of a key. If the key is unknown
// here, the member may be lagging, so it asks its peers. It returns Unavailable
// if one of them has the key, and KeyNotFound only if 4 serving members lack
// it: an acknowledged key is on 4 of the 7, and a member that lost its disk does not serve. A replaced machine does not count.
func (s *Server) findKey(ctx context.Context, id keyid.ID) (keyring.Key, error) {
	hasAllKeys := s.config.Ring.HasAllKeys()
	key, err := s.config.Ring.FindKey(id)
	if err == nil {
		return key, nil
	}
	var lacking seat.Set
	var denials [seat.Count]*apierror.Error
	addDenial := func(node *routing.Node, serials apierror.Serials) {
		lacking, denials[node.GetSeat()] = lacking.With(node.GetSeat()), &apierror.Error{Serials: serials}
	}
	if hasAllKeys {
		addDenial(s.router.GetNode(s.config.Node), s.getSerials())
	}
	response, err := routing.Run(ctx, s.router, routing.Call[*dilmunv1.ProbeResponse]{
		Group: s.group, QuorumTimeout: coordinator.RequestTimeout,
		Send: func(ctx context.Context, node *routing.Node) (*dilmunv1.ProbeResponse, error) {
			response, err := node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{KeyId: id.String()})
			if err == nil && !response.GetIsServing() && !response.GetHasKey() {
				// As a success, it would count the member as responsive, and an outage as overload.
				return nil, apierror.New(apierror.Unavailable, "the member is not in service")
			}
			return response, err
		},
		Collect: func(node *routing.Node, response *dilmunv1.ProbeResponse) (missingCount int) {
			if response.GetHasKey() {
				return 0
			}
			if response.GetIsServing() {
				addDenial(node, apierror.Serials(response.GetReplacementSerials()))
			}
			if apierror.HasAgreeingQuorum(lacking, &denials) {
				return 0
			}
			return max(1, seat.Threshold-lacking.GetSize())
		},
	})
	if key, localErr := s.config.Ring.FindKey(id); localErr == nil {
		return key, nil
	}
	switch {
	case err != nil && (ctx.Err() != nil || apierror.GetCode(err) == apierror.Overloaded):
		return key, err
	case err != nil:
		return key, apierror.New(apierror.NoQuorum, "only %d members of group %d confirm that key %v does not exist, and none has it; "+
			"run 'dilmun status' and bring at least 4 members back", min(lacking.GetSize(), seat.Threshold-1), s.group, id)
	case response.GetHasKey():
		return key, apierror.New(apierror.Unavailable, "this member has not yet applied the creation of key %v", id)
	default:
		return key, apierror.New(apierror.KeyNotFound, "no key has the ID %v; check the ID and the cluster", id)
	}
}
