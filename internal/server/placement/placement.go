// Package placement decides which group holds the keys of a creation, and finds them again.
//
// Start with Service.CreateKeys. Each batch of keys has a route that starts at the
// home group of its request ID. At each step one group's log records, once and for
// good, either the keys or the next group. A node only proposes a step, so neither
// its topology nor its view of the groups' health can change an earlier answer.
// It believes another group only if 4 of its members attest the same answer.
package placement

import (
	"cmp"
	"context"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Backend is the node's member. Its methods are called concurrently.
type Backend interface {
	// GetTopology returns the newest topology without blocking.
	GetTopology() *topology.Signed
	// GetStatus returns a snapshot of the member without blocking.
	GetStatus() member.Status
	// Submit runs a change, or one step of a creation, through the group's log. The reply's Err is the error.
	Submit(ctx context.Context, request *auth.Request) (member.Reply, error)
	// ListFormat1Creations is member.Member.ListFormat1Creations.
	ListFormat1Creations(ctx context.Context) ([]groupstate.Format1Creation, error)
}

// Config holds everything that a Service uses.
type Config struct {
	Group   uint16
	Backend Backend
	Router  *routing.Router
	// IsServing reports whether this member signs.
	IsServing func() bool
	// Attest returns this member's signature of digest, or nil.
	Attest func(ctx context.Context, digest [32]byte) *dilmunv1.Attestation
}

// Service is the placement of one node. It is safe for concurrent use.
type Service struct {
	config Config
	// capacities holds nil for a group whose last query failed.
	capacities   cache[uint16, *dilmunv1.GetCapacityResponse]
	format1Lists cache[format1Query, []groupstate.Format1Creation]
	// ownFormat1Lists holds this group's creations of format 1, by home group.
	ownFormat1Lists cache[struct{}, map[uint16][]groupstate.Format1Creation]
}

// New returns a service that is ready to handle requests.
func New(config Config) *Service { return &Service{config: config} }

// CreateKeys answers an authenticated creation. If isDirect is set, the client asks the
// members of a group itself, so it gets only the number of any other group that holds the keys.
func (s *Service) CreateKeys(ctx context.Context, request *auth.Request, isDirect bool) (*dilmunv1.CreateKeysResponse, error) {
	current := s.config.Backend.GetTopology()
	home := request.GetHomeGroup(current.Topology)
	if int(max(home, request.Group)) >= len(current.Groups) {
		return nil, apierror.New(apierror.InvalidArgument, "group is %d, expected 0 to %d", max(home, request.Group), len(current.Groups)-1)
	}
	if err := request.Owner.CheckPasskeys(); err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
	}
	// Such a client accepts keys of no group but the one that it addresses.
	isBound := isDirect && request.BatchSize == 0
	request.HasGroup = request.HasGroup || isBound

	response := &dilmunv1.CreateKeysResponse{}
	first := auth.Route{Group: home, BatchIndex: request.BatchIndex, BatchSize: cmp.Or(request.BatchSize, request.Count)}
	for route := first; request.CountBatchKeys(route.BatchIndex, route.BatchSize) > 0; route.BatchIndex++ {
		last, err := s.followRoute(ctx, request, route, isDirect)
		if err == nil {
			err = checkGroup(request, last.route.Group, isBound)
		}
		if err != nil && route != first {
			err = apierror.SetOutcome(err, apierror.OutcomeUnknown)
		}
		if err != nil {
			return nil, err
		}
		response.Keys, response.Group = append(response.Keys, last.keys...), uint32(last.route.Group)
		if route.BatchSize = last.route.BatchSize; request.BatchSize != 0 {
			break
		}
	}
	return response, nil
}

// checkGroup returns an error if the request cannot take keys of the given group.
func checkGroup(request *auth.Request, group uint16, isBound bool) error {
	switch {
	case !request.HasGroup || request.Group == group:
		return nil
	case !request.AllowRedirect:
		return newConflict("request ID %q has keys in group %d, but group is %d", request.RequestID, group, request.Group)
	case isBound:
		return apierror.New(apierror.Redirected, "request ID %q has keys in group %d; repeat the request there", request.RequestID, group)
	}
	return nil
}

func newConflict(format string, args ...any) error {
	return apierror.New(apierror.Conflict, format, args...).WithOutcome(apierror.OutcomeRejected)
}

// followRoute returns the decision of the group that holds the keys of a batch.
func (s *Service) followRoute(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	for {
		var next *decision
		var err error
		isLocal := route.Group == s.config.Group
		if isLocal {
			next, err = s.decideStep(ctx, request, route)
		}
		if !isLocal || !isDirect && apierror.GetCode(err) == apierror.Unavailable {
			next, err = s.fetchDecision(ctx, request, route, !isDirect)
		}
		if err != nil || next.hasKeys {
			return next, err
		}
		route = next.route
	}
}
