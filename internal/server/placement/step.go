package placement

import (
	"context"
	"math"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/keyrecord"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// maxSubmitCount bounds the attempts of submitStep. A rotation of a member key can void each endorsement.
const maxSubmitCount = 5

// decision is a group's answer to one step.
type decision struct {
	// route is the next step, or the same one at the end of the route. With keys, it has their batch size.
	route   auth.Route
	hasKeys bool
	flags   groupstate.StepFlags
	// keys may be empty if the group is another node's.
	keys []*dilmunv1.Key
	// rejection replaces the other fields in the answer of another group.
	rejection *apierror.Error
}

func (d *decision) isRouteEnd() bool { return d.hasKeys || d.flags.IsOpen || d.flags.IsUnrelated }

// decideStep runs a step through this group's log.
func (s *Service) decideStep(ctx context.Context, request *auth.Request, route auth.Route) (*decision, error) {
	if request.StepOptions.IsFormat1Batch {
		return s.queryFormat1Batch(ctx, request, route)
	}
	current, step := s.config.Backend.GetTopology().Topology, request.WithRoute(route)
	isChosenByCaller := (step.StepOptions.Names != auth.AllNames || step.StepOptions.IsShortcut) && !step.StepOptions.IsQuery
	if !isChosenByCaller {
		step.Route.NextGroup = route.Group
	}
	if err := step.ValidateStep(current); err != nil {
		return nil, err
	}
	if !step.IsLookup() && !step.StepOptions.IsQuery {
		if err := s.announceGroup(ctx); err != nil {
			return nil, err
		}
	}
	submit := s.proposeStep
	if isChosenByCaller || step.IsLookup() || step.StepOptions.IsQuery {
		submit = s.submitStep
	}
	reply, err := submit(ctx, step)
	if err != nil {
		return nil, err
	}
	// A step of both names follows that of the request ID, and the log can then reject it for good.
	if len(reply.Keys) == 1 && step.Count == 1 && !step.FindOnly && !step.StepOptions.IsQuery && step.StepOptions.Names != auth.RequestIDOnly {
		// A pending deletion can be cancelled, and this very request may have created the key, so only a completed one is final.
		if err := groupstate.CheckUndeleted(step, reply.Keys[0]); apierror.GetCode(err) == apierror.KeyDeleted {
			return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
		} else if err != nil {
			return nil, err
		}
	}
	route.NextGroup = 0
	result := &decision{route: route, hasKeys: len(reply.Keys) > 0, flags: reply.Flags, keys: keyrecord.EncodeKeys(reply.Keys...)}
	if result.hasKeys {
		result.route.BatchSize = reply.BatchSize
	} else if !result.isRouteEnd() && len(step.SplitNames()) == 1 {
		// After a step of two names, the caller queries each route, since either may have passed on alone.
		result.route.Group, result.route.Step = reply.NextGroup, route.Step+1
		if reply.Flags.IsShortcut {
			result.route.Step = auth.KeysStep
		}
	}
	return result, nil
}

// proposeStep selects the group for the keys, and submits the step with it.
func (s *Service) proposeStep(ctx context.Context, step *auth.Request) (member.Reply, error) {
	route, options := step.GetRoute(), step.StepOptions
	submit := func(nextGroup uint16, isTentative bool) (member.Reply, error) {
		route.NextGroup, options.IsTentative = nextGroup, isTentative
		return s.submitStep(ctx, step.WithRoute(route).WithStepOptions(options))
	}
	switch {
	case isPinned(step):
		if err := s.checkQuorum(ctx, step.Group); err != nil {
			return member.Reply{}, err
		}
		options.IsNextGroupFull = step.Group != route.Group && s.isNamedGroupFull(ctx, step, route)
		return submit(step.Group, false)
	case !options.IsTentative || max(route.Step, options.IDStep) >= auth.MaxFormat4RouteStep || len(s.config.Backend.GetTopology().Groups) == 1:
		return submit(route.Group, false)
	}
	nextGroup := s.selectGroup(ctx, step, route)
	reply, err := submit(nextGroup, nextGroup == route.Group)
	if err != nil || !reply.Flags.IsOpen {
		return reply, err
	}
	return submit(s.selectOtherGroup(ctx, step, route), false)
}

// submitStep is Backend.Submit, and supplies what the log needs before it can decide the step.
func (s *Service) submitStep(ctx context.Context, step *auth.Request) (member.Reply, error) {
	for range maxSubmitCount {
		reply, err := s.config.Backend.Submit(ctx, step)
		switch {
		case err != nil:
		case reply.Flags.NeedsConversion:
			err = s.ConvertNames(ctx)
		case reply.Flags.NeedsEndorsement:
			step, err = s.endorseStep(ctx, step)
		default:
			return reply, nil
		}
		if err != nil {
			return member.Reply{}, err
		}
	}
	return member.Reply{}, apierror.New(apierror.Unavailable, "this member's roster has not matched the members' endorsements of the step in %d attempts", maxSubmitCount)
}

// isNamedGroupFull keeps a name from depending for good on a group that would reject its creation.
func (s *Service) isNamedGroupFull(ctx context.Context, request *auth.Request, route auth.Route) bool {
	if request.Import != nil {
		return false // It has its slot.
	}
	capacity := s.findCapacity(ctx, request.Group, 0)
	return capacity != nil && !canAssign(capacity, request.Scheme.GetCurve(), request.CountBatchKeys(route.BatchIndex, route.BatchSize))
}

// DecodeStepOptions returns the zero value if data is empty.
func DecodeStepOptions(data []byte) (options auth.StepOptions, err error) {
	if len(data) > 0 {
		if err := codec.Unmarshal(data, &options); err != nil {
			return options, apierror.New(apierror.InvalidArgument, "decode the options of the step: %v", err)
		}
	}
	return options, nil
}

// decodeStep sets the options of request, which is the authenticated content of message, and returns its route.
func (s *Service) decodeStep(request *auth.Request, message *dilmunv1.DecideStepRequest) (route auth.Route, err error) {
	if route = decodeRoute(message.GetRoute()); route.Group != s.config.Group {
		return route, apierror.New(apierror.Unavailable, "the step is for group %d, but this node is in group %d", route.Group, s.config.Group)
	}
	request.StepOptions, err = DecodeStepOptions(message.GetOptions())
	return route, err
}

func encodeStep(request *auth.Request, route auth.Route) *dilmunv1.DecideStepRequest {
	return &dilmunv1.DecideStepRequest{Request: apiwire.EncodeCreateKeys(request), Route: encodeRoute(route), Options: codec.Marshal(request.StepOptions)}
}

// DecideStep answers a node of another group. request is the authenticated content of message.
func (s *Service) DecideStep(ctx context.Context, request *auth.Request, message *dilmunv1.DecideStepRequest) (*dilmunv1.DecideStepResponse, error) {
	route, err := s.decodeStep(request, message)
	if err != nil {
		return nil, err
	}
	result, err := s.decideStep(ctx, request, route)
	if apierror.IsRejected(err) {
		rejection := *apiwire.DecodeError(err)
		rejection.Attestation = apiwire.DecodeAttestation(s.config.Attest(ctx, s.digestDecision(request, route, &decision{rejection: &rejection})))
		return nil, &rejection
	}
	if err != nil {
		return nil, err
	}
	if !message.GetIncludesKeys() {
		result.keys = nil
	}
	return &dilmunv1.DecideStepResponse{
		Route: encodeRoute(result.route), HasKeys: result.hasKeys, Keys: result.keys, Attestation: s.config.Attest(ctx, s.digestDecision(request, route, result)),
		IsOpen: result.flags.IsOpen, IsLegacy: result.flags.IsLegacy, IsUnrelated: result.flags.IsUnrelated, IsFormat1: result.flags.IsFormat1,
	}, nil
}

// fetchDecision has 4 members of route.Group attest their group's decision.
func (s *Service) fetchDecision(ctx context.Context, request *auth.Request, route auth.Route, includesKeys bool) (*decision, error) {
	// This node's topology may be older than a recorded step.
	if current := s.config.Backend.GetTopology(); int(route.Group) >= len(current.Groups) {
		return nil, apierror.New(apierror.Unavailable, "the keys are in group %d, which is not in this node's topology version %d", route.Group, current.Version)
	}
	message := encodeStep(request, route)
	message.IncludesKeys = includesKeys
	send := func(ctx context.Context, node *routing.Node) (vote routing.Vote[*decision], err error) {
		response, err := node.Placement.DecideStep(ctx, message)
		vote.Answer, vote.Attestation = &decision{route: decodeRoute(response.GetRoute()), hasKeys: response.GetHasKeys(), keys: response.GetKeys()}, response.GetAttestation()
		vote.Answer.flags = groupstate.StepFlags{IsOpen: response.GetIsOpen(), IsLegacy: response.GetIsLegacy(), IsUnrelated: response.GetIsUnrelated(), IsFormat1: response.GetIsFormat1()}
		if rejection, attestation := apiwire.DecodeRejection(err); rejection != nil {
			vote.Answer, vote.Attestation, err = &decision{rejection: rejection}, attestation, nil
		}
		// The digest covers the key IDs, which bind the public keys.
		for _, key := range vote.Answer.keys {
			if _, _, err := apiwire.DecodePublicKey(key); err != nil {
				return vote, err
			}
		}
		vote.Digest, vote.Unattested = s.digestDecision(request, route, vote.Answer), apiwire.DigestUnattested(vote.Answer.keys)
		return vote, err
	}
	needsEndorsement := route.Step > 0 && !request.StepOptions.IsQuery
	result, signatures, err := routing.FetchAttested(ctx, s.config.Router, routing.Call[routing.Vote[*decision]]{
		Group: route.Group, IsSheddable: route.IsRoot(), NeedsOtherGroups: needsEndorsement, IsCostly: needsEndorsement && !request.IsLookup(), Send: send,
	})
	if apierror.GetCode(err) == apierror.InvalidArgument {
		// This node has validated the client's request, and has built the step itself.
		err = apierror.New(apierror.Unavailable, "group %d does not understand the step that group %d has sent; upgrade both to the same release (%s)",
			route.Group, s.config.Group, apiwire.DecodeError(err).Message)
	}
	if err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	if result.rejection != nil {
		return nil, result.rejection
	}
	if route.Step == 0 && result.isPass(route, s.config.Group) {
		setPassProof(ctx, s.buildPassProof(message, signatures, nil))
	}
	return result, nil
}

func (s *Service) digestDecision(request *auth.Request, route auth.Route, result *decision) [32]byte {
	statement := request.BuildStatement(s.config.Backend.GetTopology().ClusterID)
	answer := apiwire.DigestKeys(statement, result.keys)
	if result.rejection != nil {
		answer = apiwire.DigestRejection(statement, result.rejection.Code)
	}
	return codec.ComputeDigest("step-attestation", route, request.StepOptions, result.route, result.hasKeys, result.flags, answer)
}

func encodeRoute(route auth.Route) *dilmunv1.Route {
	return &dilmunv1.Route{Group: uint32(route.Group), Step: route.Step, BatchIndex: route.BatchIndex, BatchSize: route.BatchSize, NextGroup: uint32(route.NextGroup)}
}

func decodeRoute(message *dilmunv1.Route) auth.Route {
	return auth.Route{
		Group: uint16(min(message.GetGroup(), math.MaxUint16)), Step: message.GetStep(), NextGroup: uint16(min(message.GetNextGroup(), math.MaxUint16)),
		BatchIndex: message.GetBatchIndex(), BatchSize: message.GetBatchSize(),
	}
}
