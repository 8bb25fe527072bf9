// Package placement decides which group holds the keys of a creation, and finds them again.
//
// Start with Service.CreateKeys. Each batch of keys has a route that starts at the
// home group of its label or request ID. At each step one group's log records, once and for
// good, either the keys or the next group. A node only proposes a step, so neither
// its topology nor its view of the groups' health can change an earlier answer.
// It believes another group only if 4 of its members attest the same answer, and a
// log believes one only if 4 of its own members endorse that.
package placement

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/pagetransfer"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
)

const (
	// usualRouteLength is the number of steps of a route that no failure has extended.
	usualRouteLength = 2
	// maxPassCount bounds how often one call passes a batch on for lack of spare keys.
	maxPassCount = 6
)

// Backend is the node's member. Its methods are called concurrently.
type Backend interface {
	pagetransfer.Backend
	// GetStatus returns a snapshot of the member without blocking.
	GetStatus() member.Status
	// Submit runs a change, or one step of a creation, through the group's log. The reply's Err is the error.
	Submit(ctx context.Context, request *auth.Request) (member.Reply, error)
	// SyncTopology is member.Member.SyncTopology.
	SyncTopology(ctx context.Context) (topology.Receipt, error)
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
	// DataDirectory holds the file startMarkerName.
	DataDirectory string
	Logger        *slog.Logger
}

// Service is the placement of one node. It is safe for concurrent use.
type Service struct {
	*pagetransfer.Service
	config Config
	// capacities holds nil for a group whose last query failed.
	capacities cache[uint16, *dilmunv1.GetCapacityResponse]
	// quorums holds the groups that have shown a quorum to checkQuorum.
	quorums cache[uint16, *dilmunv1.GetCapacityResponse]
	// announcements has an entry for this group once its start is recorded.
	announcements cache[uint16, *struct{}]
	// claims gives each batch one endorsement, which the log verifies once.
	claims batchQueue[Claim, *auth.Request]
	// passQueues maps a home group to its *passQueue.
	passQueues sync.Map
}

func (s *Service) getScope() roster.Scope {
	return roster.Scope{ClusterID: s.config.Backend.GetTopology().ClusterID, Group: s.config.Group}
}

// New returns a service that is ready to handle requests.
func New(config Config) *Service {
	transfer := pagetransfer.New(pagetransfer.Config{Group: config.Group, Backend: config.Backend, Router: config.Router, Attest: config.Attest, Logger: config.Logger})
	return &Service{Service: transfer, config: config}
}

// CreateKeys answers an authenticated creation. If isDirect is set, the client asks the
// members of a group itself, so it gets only the number of any other group that holds the keys.
func (s *Service) CreateKeys(ctx context.Context, request *auth.Request, isDirect bool) (*dilmunv1.CreateKeysResponse, error) {
	response, err := s.createBatches(ctx, request, isDirect)
	if referral, isReferred := errors.AsType[referralError](err); isReferred {
		return &dilmunv1.CreateKeysResponse{Group: uint32(referral.group)}, nil
	}
	return response, err
}

func (s *Service) createBatches(ctx context.Context, request *auth.Request, isDirect bool) (*dilmunv1.CreateKeysResponse, error) {
	home := request.GetHomeGroup(s.config.Backend.GetTopology().Topology)
	if exists, err := s.config.Router.FindGroup(ctx, int(max(home, request.Group)), nil, coordinator.RequestTimeout); err != nil {
		return nil, err
	} else if !exists && max(home, request.Group) < request.KnownGroupCount {
		return nil, apierror.New(apierror.Unavailable, "group %d is in the client's topology, but not yet in that of group %d; run `dilmun fleet push`", max(home, request.Group), s.config.Group)
	} else if !exists {
		return nil, apierror.New(apierror.InvalidArgument, "group is %d, expected 0 to %d", max(home, request.Group), len(s.config.Backend.GetTopology().Groups)-1)
	}
	if err := request.Owner.CheckPasskeys(); err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
	}
	// Such a client accepts keys of no group but the one that it addresses.
	isBound := isDirect && request.BatchSize == 0
	request.HasGroup = request.HasGroup || isBound

	ctx, findKeys := withPassProof(ctx), s.followRoute
	if request.HasTwoNames() {
		findKeys = s.joinRoutes
	} else if request.FindOnly {
		findKeys = s.findLabel
	}
	// The keys of batch 0 fix the parameters and the batch size.
	first := auth.Route{Group: home, BatchSize: cmp.Or(request.BatchSize, request.Count)}
	last, err := findKeys(ctx, request, first, isDirect)
	if err == nil && last.flags.IsFormat1 && request.Label == "" {
		findKeys, err = s.findFormat1Batch, s.newFormat1Creation(ctx, request).CheckRepetition(last.route.BatchSize)
	}
	if err != nil {
		return nil, err
	}
	first.BatchIndex = request.BatchIndex
	response := &dilmunv1.CreateKeysResponse{}
	for route := first; request.CountBatchKeys(route.BatchIndex, route.BatchSize) > 0; route.BatchIndex++ {
		if route.BatchIndex > 0 {
			last, err = findKeys(ctx, request, route, isDirect)
		}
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
		err := apierror.New(apierror.Conflict, "the keys of the creation with %s are in group %d, but group is %d", request.DescribeID(), group, request.Group)
		if request.Group == 0 {
			// The statement does not tell group 0 from none, so a copy without a group can take effect.
			return err
		}
		return err.WithOutcome(apierror.OutcomeRejected)
	case isBound:
		return apierror.New(apierror.Redirected, "request ID %q has keys in group %d; repeat the request there", request.RequestID, group)
	}
	return nil
}

// followRoute returns the decision of the group that holds the keys of a batch, or a referralError.
func (s *Service) followRoute(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	last := &decision{route: route}
	referralCount, mayRefer := getReferralCount(ctx, request, route)
	isReferralDue := func() bool { return mayRefer && last.route.Step > 0 && last.route.Group != s.config.Group }
	for stepCount := 0; !last.hasKeys; stepCount++ {
		err := s.checkHomeReferral(ctx, request, route, last.route)
		if err == nil && (stepCount == usualRouteLength || isReferralDue()) {
			// The steps of earlier calls do not count toward maxPassCount. A referral to the end leads the client into no cycle.
			err = s.findRouteEnd(ctx, request, last, isDirect)
		}
		if err == nil && isReferralDue() {
			err = referralError{last.route.Group}
		}
		if err == nil {
			run, next := s.runStep, last.route
			if request.Import != nil && stepCount == 0 && request.Group == s.config.Group && next.Group != s.config.Group {
				// The home of a new label can only pass it to the slot's group.
				run, next.NextGroup = s.passName, request.Group
			}
			last, err = run(ctx, request.WithStepOptions(auth.StepOptions{IsTentative: max(stepCount, referralCount) < maxPassCount}), next, isDirect)
		}
		if err != nil {
			return nil, err
		}
	}
	s.shortenRoute(ctx, request, last.route)
	return last, nil
}

// findRouteEnd advances last to the step that has keys or is undecided. It records nothing.
func (s *Service) findRouteEnd(ctx context.Context, request *auth.Request, last *decision, isDirect bool) error {
	options := request.StepOptions
	options.IsQuery = true
	for !last.isRouteEnd() {
		next, err := s.runStep(ctx, request.WithStepOptions(options), last.route, isDirect)
		if err != nil {
			return err
		}
		*last = *next
	}
	return nil
}

// runStep returns the answer of route.Group, which may be this node's.
func (s *Service) runStep(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	if route.Group == s.config.Group {
		if next, err := s.decideStep(ctx, request, route); isDirect || apierror.GetCode(err) != apierror.Unavailable && !s.IsOutsideQuorum(ctx, err) {
			return next, err
		}
	}
	return s.fetchDecision(ctx, request, route, !isDirect && (!request.StepOptions.IsQuery || request.StepOptions.IsFormat1Batch))
}
