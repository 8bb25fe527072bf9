package placement

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// maxJoinAttemptCount bounds the steps that one call proposes while other creations move the same names.
const maxJoinAttemptCount = 16

// routeEnd is the last known step of the route of a label or a request ID.
type routeEnd struct {
	decision
	names auth.NameSelector
}

// joinRoutes is followRoute for a creation with a label and a request ID. It leads
// the routes of both names to one group, whose log decides on both in one entry.
func (s *Service) joinRoutes(ctx context.Context, request *auth.Request, first auth.Route, isDirect bool) (*decision, error) {
	label, id := &routeEnd{decision{route: first}, auth.LabelOnly}, &routeEnd{decision{route: first}, auth.RequestIDOnly}
	id.route.Group = request.SplitNames()[1].GetHomeGroup(s.config.Backend.GetTopology().Topology)
	submitStep := func(route auth.Route, options auth.StepOptions) (*decision, error) {
		options.HasLegacyLabel = label.flags.IsLegacy
		return s.runStep(ctx, request.WithStepOptions(options), route, isDirect)
	}
	for attempt := range maxJoinAttemptCount {
		for _, end := range []*routeEnd{label, id} {
			if end == id && attempt == 0 {
				id.decision = s.predictIDRoute(ctx, request, &label.decision, id.route)
			}
			options := auth.StepOptions{Names: end.names, HasLegacyLabel: label.flags.IsLegacy}
			if err := s.findRouteEnd(ctx, request.WithStepOptions(options), &end.decision, isDirect); err != nil {
				return nil, err
			}
			if err := checkGroup(request.WithStepOptions(options).SplitNames()[0], end.route.Group, false); err != nil && end.hasKeys {
				return nil, err
			}
		}
		if id.flags.IsFormat1 {
			if err := s.newFormat1Creation(ctx, request).CheckSuffix(); err != nil {
				return nil, err
			}
		}
		// The shorter route follows the longer one, so that concurrent creations agree on the group.
		anchor, follower := label, id
		if !label.hasKeys && (id.hasKeys || id.route.Step > label.route.Step) {
			anchor, follower = id, label
		}
		target := anchor.route.Group
		if !anchor.hasKeys && (attempt == 0 || isPinned(request)) {
			target = s.selectGroup(ctx, request, anchor.route)
		}
		if target != anchor.route.Group {
			follower = anchor
		}
		switch {
		case id.flags.IsUnrelated:
			return submitStep(label.route, auth.StepOptions{Names: auth.LabelOnly})
		case follower.route.Group == target:
			joined, err := submitStep(label.route, auth.StepOptions{IDStep: id.route.Step, IsTentative: !anchor.hasKeys && attempt < maxPassCount})
			if err != nil {
				return nil, err
			} else if joined.hasKeys {
				for _, end := range []*routeEnd{label, id} {
					s.shortenRoute(ctx, request.WithStepOptions(auth.StepOptions{Names: end.names}), end.route)
				}
				return joined, nil
			}
			label.flags.IsOpen, id.flags.IsOpen = false, false
		case follower.hasKeys:
			return nil, groupstate.NewSplitNamesError(request).WithOutcome(apierror.OutcomeRejected)
		default:
			if isPinned(request) {
				if err := s.checkQuorum(ctx, target); err != nil {
					return nil, err
				}
			}
			route := follower.route
			route.NextGroup = target
			isFull := isPinned(request) && !anchor.hasKeys && s.isNamedGroupFull(ctx, request, route)
			options := auth.StepOptions{Names: follower.names, IsNextGroupFull: isFull, HasLegacyLabel: label.flags.IsLegacy}
			next, err := s.passName(ctx, request.WithStepOptions(options), route, isDirect)
			if err != nil {
				return nil, err
			}
			// A step that the log has decided meanwhile ignores the next proposal, so that needs no query before it.
			follower.decision = *next
			follower.flags.IsOpen = !next.isRouteEnd() && next.route.Group == target
		}
	}
	return nil, apierror.New(apierror.Unavailable, "concurrent creations keep moving label %q or request ID %q to other groups", request.Label, request.RequestID)
}

// predictIDRoute returns what is known of the request ID's route without a query of its home, given the end of the label's.
func (s *Service) predictIDRoute(ctx context.Context, request *auth.Request, label *decision, first auth.Route) decision {
	if label.flags.IsJoined {
		first.Group, first.Step = label.route.Group, label.flags.IDStep
		return decision{route: first, hasKeys: true}
	}
	// The next step then passes the ID to the label. If the home has decided that step, it answers as it would a query.
	isPassNext := label.flags.IsOpen && label.route.Group != first.Group && !isPinned(request) && s.selectGroup(ctx, request, label.route) == label.route.Group
	return decision{route: first, flags: groupstate.StepFlags{IsOpen: isPassNext}}
}
