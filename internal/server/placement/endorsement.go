package placement

import (
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// shortcutWait is how long an answer waits for the shortcut of its route, and shortcutTimeout how long the attempt continues.
	shortcutWait    = 500 * time.Millisecond
	shortcutTimeout = 30 * time.Second
)

// collectStepEndorsement has 4 members of this group follow the routes of a step.
func (s *Service) collectStepEndorsement(ctx context.Context, step *auth.Request) (*roster.Signatures, error) {
	message, digest := encodeStep(step, step.GetRoute()), groupstate.DigestStep(s.getScope(), step)
	_, signatures, err := routing.FetchAttested(ctx, s.config.Router, routing.Call[routing.Vote[struct{}]]{
		Group: s.config.Group, NeedsOtherGroups: true, InitialWidth: seat.Threshold,
		Send: func(ctx context.Context, node *routing.Node) (routing.Vote[struct{}], error) {
			response, err := node.Placement.EndorseStep(ctx, message)
			return routing.Vote[struct{}]{Digest: digest, Attestation: response.GetAttestation()}, err
		},
	})
	if err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	return signatures, nil
}

// EndorseStep answers a member of this group. request is the authenticated content of message.
func (s *Service) EndorseStep(ctx context.Context, request *auth.Request, message *dilmunv1.DecideStepRequest) (*dilmunv1.EndorseStepResponse, error) {
	route, err := s.decodeStep(request, message)
	if err != nil {
		return nil, err
	}
	step := request.WithRoute(route)
	if err := step.ValidateStep(s.config.Backend.GetTopology().Topology); err != nil {
		return nil, err
	}
	selectors := []auth.NameSelector{step.StepOptions.Names}
	names := step.SplitNames()
	if len(names) > 1 {
		selectors = []auth.NameSelector{auth.LabelOnly, auth.RequestIDOnly}
	}
	for index, name := range names {
		// A step of two names can give one the key of the other. A shortcut would hide that an earlier step has rejected that.
		query := request.WithStepOptions(auth.StepOptions{Names: selectors[index], IsQuery: true, SkipsShortcut: len(names) > 1})
		target := name.GetRoute()
		if step.StepOptions.IsShortcut {
			target.Group, target.Step = route.NextGroup, auth.KeysStep
		}
		if err := s.checkRoute(ctx, query, name.GetHomeGroup(s.config.Backend.GetTopology().Topology), target); err != nil {
			// The caller learns of a rejection when it follows the route again.
			return nil, apierror.New(apierror.Unavailable, "cannot confirm that the route of %s leads to group %d: %v", name.DescribeID(), target.Group, err)
		}
	}
	return &dilmunv1.EndorseStepResponse{Attestation: s.config.Attest(ctx, groupstate.DigestStep(s.getScope(), step))}, nil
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
