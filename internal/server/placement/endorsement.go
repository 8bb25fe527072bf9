package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// shortcutWait is how long an answer waits for the shortcut of its route, and shortcutTimeout how long the attempt continues.
	shortcutWait    = 500 * time.Millisecond
	shortcutTimeout = 30 * time.Second
	// claimBatchTimeout is the time after which the claims of a batch are sent alone.
	claimBatchTimeout = time.Second
)

// endorseStep returns step with the signatures of 4 members of this group that have followed its routes.
func (s *Service) endorseStep(ctx context.Context, step *auth.Request) (*auth.Request, error) {
	claim := Claim{Request: step, Message: &dilmunv1.StepClaim{Step: encodeStep(step, step.GetRoute()), Proof: getPassProof(ctx)}}
	isUnproven := func(route claimedRoute) bool {
		_, isMatch := s.matchPassProof(claim.Message.GetProof(), route.query, route.home, route.target)
		return !isMatch && !route.isEmpty()
	}
	if !slices.ContainsFunc(s.listClaimedRoutes(step), isUnproven) {
		if endorsed, err := s.claims.waitForBatch(ctx, claim, proto.Size(claim.Message), s.endorseBatch); err == nil {
			return endorsed, nil
		}
	}
	endorsed, err := s.collectEndorsement(ctx, []Claim{claim})
	if err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	return endorsed[0], nil
}

func (s *Service) endorseBatch(claims []Claim) ([]*auth.Request, error) {
	ctx, cancel := context.WithTimeout(context.Background(), claimBatchTimeout)
	defer cancel()
	return s.collectEndorsement(ctx, claims)
}

// collectEndorsement returns the steps of claims, which have their routes, with one endorsement of all.
func (s *Service) collectEndorsement(ctx context.Context, claims []Claim) (steps []*auth.Request, err error) {
	message, digests := &dilmunv1.EndorseStepsRequest{}, make([][32]byte, len(claims))
	for i, claim := range claims {
		message.Claims, digests[i] = append(message.Claims, claim.Message), groupstate.DigestStep(s.getScope(), claim.Request)
	}
	root, paths := groupstate.BuildEndorsementTree(digests)
	_, signatures, err := routing.FetchAttested(ctx, s.config.Router, routing.Call[routing.Vote[struct{}]]{
		Group: s.config.Group, NeedsOtherGroups: true, InitialWidth: seat.Threshold,
		Send: func(ctx context.Context, node *routing.Node) (routing.Vote[struct{}], error) {
			response, err := node.Placement.EndorseSteps(ctx, message)
			return routing.Vote[struct{}]{Digest: root, Attestation: response.GetAttestation()}, err
		},
	})
	if err != nil {
		return nil, err
	}
	for i, claim := range claims {
		step := *claim.Request
		step.Endorsement, step.EndorsementPath = signatures, paths[i]
		steps = append(steps, &step)
	}
	return steps, nil
}

// Claim is one step that needs an endorsement.
type Claim struct {
	// Request is the authenticated content of Message.
	Request *auth.Request
	Message *dilmunv1.StepClaim
}

// claimedRoute is the route of one name, from its home to the step.
type claimedRoute struct {
	name, query *auth.Request
	home        uint16
	target      auth.Route
}

func (r claimedRoute) isEmpty() bool { return r.target.Group == r.home && r.target.Step == 0 }

func (s *Service) listClaimedRoutes(step *auth.Request) (routes []claimedRoute) {
	selectors, names := []auth.NameSelector{step.StepOptions.Names}, step.SplitNames()
	if len(names) > 1 {
		selectors = []auth.NameSelector{auth.LabelOnly, auth.RequestIDOnly}
	}
	for index, name := range names {
		// A step of two names can give one the key of the other. A shortcut would hide that an earlier step has rejected that.
		query := step.WithStepOptions(auth.StepOptions{Names: selectors[index], IsQuery: true, SkipsShortcut: len(names) > 1})
		target := name.GetRoute()
		if step.StepOptions.IsShortcut {
			target.Group, target.Step = target.NextGroup, auth.KeysStep
		}
		routes = append(routes, claimedRoute{name, query, name.GetHomeGroup(s.config.Backend.GetTopology().Topology), target})
	}
	return routes
}

// EndorseSteps answers a member of this group, whose message has 1 to groupstate.MaxEndorsedStepCount claims.
func (s *Service) EndorseSteps(ctx context.Context, claims []Claim) (*dilmunv1.EndorseStepsResponse, error) {
	digests := make([][32]byte, len(claims))
	for i, claim := range claims {
		route, err := s.decodeStep(claim.Request, claim.Message.GetStep())
		if err != nil {
			return nil, err
		}
		step := claim.Request.WithRoute(route)
		if err := s.checkClaim(ctx, step, claim.Message.GetProof(), len(claims) == 1); err != nil {
			return nil, err
		}
		digests[i] = groupstate.DigestStep(s.getScope(), step)
	}
	root, _ := groupstate.BuildEndorsementTree(digests)
	return &dilmunv1.EndorseStepsResponse{Attestation: s.config.Attest(ctx, root)}, nil
}

// checkClaim returns nil if the routes of step's names lead to it. Without mayQuery, no other group can delay it.
func (s *Service) checkClaim(ctx context.Context, step *auth.Request, proof *dilmunv1.PassProof, mayQuery bool) error {
	if err := step.ValidateStep(s.config.Backend.GetTopology().Topology); err != nil {
		return err
	}
	for _, route := range s.listClaimedRoutes(step) {
		if route.isEmpty() || s.verifyPassProof(ctx, proof, route.query, route.home, route.target) {
			continue
		}
		if !mayQuery {
			return apierror.New(apierror.InvalidArgument, "the claim of %s has no valid proof, so it must be sent alone", route.name.DescribeID())
		}
		if err := s.checkRoute(ctx, route.query, route.home, route.target); err != nil {
			// The caller learns of a rejection when it follows the route again.
			return apierror.New(apierror.Unavailable, "cannot confirm that the route of %s leads to group %d: %v", route.name.DescribeID(), route.target.Group, err)
		}
	}
	return nil
}

// checkRoute returns nil if the route of the query's name leads from home to the target step, or to keys in its group.
func (s *Service) checkRoute(ctx context.Context, query *auth.Request, home uint16, target auth.Route) error {
	route := auth.Route{Group: home, BatchIndex: target.BatchIndex, BatchSize: target.BatchSize}
	for route.Group != target.Group || route.Step != target.Step {
		next, err := s.runStep(ctx, query, route, false)
		switch {
		case err != nil:
			return err
		case next.hasKeys && route.Group == target.Group:
			return nil
		case next.isRouteEnd():
			return apierror.New(apierror.Unavailable, "it ends at step %d in group %d", route.Step, route.Group)
		}
		route = next.route
	}
	return nil
}

// shortenRoute has the home of the request's name point at end, the step of its keys, if other steps lie between them.
// The request has its answer regardless, and after a failure the next one tries again.
func (s *Service) shortenRoute(ctx context.Context, request *auth.Request, end auth.Route) {
	if end.Step < usualRouteLength || end.Step == auth.KeysStep {
		return
	}
	shortcut := request.WithStepOptions(auth.StepOptions{Names: request.StepOptions.Names, IsShortcut: true})
	home := shortcut.SplitNames()[0].GetHomeGroup(s.config.Backend.GetTopology().Topology)
	attemptCtx, finish := context.WithTimeout(context.WithoutCancel(ctx), shortcutTimeout)
	go func() {
		defer finish()
		if _, err := s.runStep(attemptCtx, shortcut, auth.Route{Group: home, NextGroup: end.Group, BatchIndex: end.BatchIndex, BatchSize: end.BatchSize}, true); err != nil {
			s.config.Logger.Debug("cannot record the shortcut of a route", "home_group", home, "error", err)
		}
	}()
	select {
	case <-attemptCtx.Done():
	case <-time.After(shortcutWait):
	}
}
