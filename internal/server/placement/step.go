package placement

import (
	"context"
	"math"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/keyrecord"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// decision is a group's answer to one step.
type decision struct {
	// route is the next step, or the same one if hasKeys is set. It has the recorded batch size.
	route   auth.Route
	hasKeys bool
	// keys may be empty if the group is another node's.
	keys []*dilmunv1.Key
	// rejection replaces the other fields in the answer of another group.
	rejection *apierror.Error
}

// decideStep runs a step through this group's log.
func (s *Service) decideStep(ctx context.Context, request *auth.Request, route auth.Route) (*decision, error) {
	route.NextGroup = route.Group
	current := s.config.Backend.GetTopology().Topology
	if err := request.WithRoute(route).ValidateRoute(current); err != nil {
		return nil, err
	}
	if route.Step == 0 && request.HomeGroup == nil && request.Label == "" && current.HasFormat1Groups() {
		if found, err := s.findFormat1Batch(ctx, request, route); found != nil || err != nil {
			return found, err
		}
	}
	if !route.IsFormat1 && !request.FindOnly && route.Step < auth.MaxRouteStep {
		var err error
		if route.NextGroup, err = s.proposeNextGroup(ctx, request.WithRoute(route), current); err != nil {
			return nil, err
		}
	}
	reply, err := s.config.Backend.Submit(ctx, request.WithRoute(route))
	if err != nil {
		return nil, err
	}
	if len(reply.Keys) == 1 && request.Count == 1 && !request.FindOnly {
		if err := checkUndeleted(request, reply.Keys[0]); err != nil {
			return nil, err.WithOutcome(apierror.OutcomeRejected)
		}
	}
	route.BatchSize, route.NextGroup = reply.BatchSize, 0
	if len(reply.Keys) == 0 {
		route.Group, route.Step = reply.NextGroup, route.Step+1
	}
	return &decision{route: route, hasKeys: len(reply.Keys) > 0, keys: keyrecord.EncodeKeys(reply.Keys...)}, nil
}

// checkUndeleted keeps a repeated creation from handing out the address of a key that will never sign again.
func checkUndeleted(request *auth.Request, key keyring.Key) *apierror.Error {
	name := "request ID"
	if request.Label != "" {
		name = "label"
	}
	switch key.State {
	case keyring.KeyDeleted:
		return apierror.New(apierror.KeyDeleted, "%s names the deleted key %v; use a new %s", request.DescribeID(), key.ID, name)
	case keyring.KeyPendingDeletion:
		return apierror.New(apierror.KeyDisabled, "%s names key %v, which is scheduled for deletion; cancel that, or use a new %s", request.DescribeID(), key.ID, name)
	}
	return nil
}

// proposeNextGroup leads a labelled creation to the key that its request ID got in log format 1, and otherwise selects a group.
func (s *Service) proposeNextGroup(ctx context.Context, request *auth.Request, current *topology.Topology) (uint16, error) {
	unlabelled, isAtOtherHome := request.RemoveLabel(current)
	if unlabelled == nil || isAtOtherHome {
		return s.selectGroup(ctx, request, request.GetRoute()), nil
	}
	if unlabelled.GetRoute().Step == 0 && current.HasFormat1Groups() {
		creation, err := s.findFormat1Creation(ctx, unlabelled, 0)
		if err != nil {
			return 0, err
		}
		if creation != nil {
			isSameKey, err := unlabelled.CheckEarlierCreation(func(other *auth.Request) bool {
				return creation.MatchesRequest(other.BuildFormat1Batch(0, creation.Group, 1))
			})
			if err != nil {
				return 0, apierror.SetOutcome(err, apierror.OutcomeRejected)
			} else if isSameKey {
				return creation.Group, nil
			}
		}
	}
	return s.selectGroup(ctx, unlabelled, unlabelled.GetRoute()), nil
}

// DecideStep answers a node of another group. request is the authenticated content of message.
func (s *Service) DecideStep(ctx context.Context, request *auth.Request, message *dilmunv1.DecideStepRequest) (*dilmunv1.DecideStepResponse, error) {
	route := decodeRoute(message.GetRoute())
	if route.Group != s.config.Group {
		return nil, apierror.New(apierror.Unavailable, "the step is for group %d, but this node is in group %d", route.Group, s.config.Group)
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
	}, nil
}

// fetchDecision has 4 members of route.Group attest their group's decision.
func (s *Service) fetchDecision(ctx context.Context, request *auth.Request, route auth.Route, includesKeys bool) (*decision, error) {
	// This node's topology may be older than a recorded step.
	if current := s.config.Backend.GetTopology(); int(route.Group) >= len(current.Groups) {
		return nil, apierror.New(apierror.Unavailable, "the keys are in group %d, which is not in this node's topology version %d", route.Group, current.Version)
	}
	message := &dilmunv1.DecideStepRequest{Request: apiwire.EncodeCreateKeys(request), Route: encodeRoute(route), IncludesKeys: includesKeys}
	send := func(ctx context.Context, node *routing.Node) (vote routing.Vote[*decision], err error) {
		response, err := node.Placement.DecideStep(ctx, message)
		vote.Answer, vote.Attestation = &decision{route: decodeRoute(response.GetRoute()), hasKeys: response.GetHasKeys(), keys: response.GetKeys()}, response.GetAttestation()
		if rejection, attestation := apiwire.DecodeRejection(err); rejection != nil {
			vote.Answer, vote.Attestation, err = &decision{rejection: rejection}, attestation, nil
		}
		// The digest covers the key IDs, which bind the public keys.
		for _, key := range vote.Answer.keys {
			if _, _, err := apiwire.DecodePublicKey(key); err != nil {
				return vote, err
			}
		}
		vote.Digest = s.digestDecision(request, route, vote.Answer)
		return vote, err
	}
	result, err := fetchAttested(ctx, s, routing.Call[routing.Vote[*decision]]{Group: route.Group, IsSheddable: route.IsRoot(), Send: send})
	if err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	if result.rejection != nil {
		return nil, result.rejection
	}
	return result, nil
}

func (s *Service) digestDecision(request *auth.Request, route auth.Route, result *decision) [32]byte {
	statement := request.BuildStatement(s.config.Backend.GetTopology().ClusterID)
	answer := apiwire.DigestKeys(statement, result.keys)
	if result.rejection != nil {
		answer = apiwire.DigestRejection(statement, result.rejection.Code)
	}
	return codec.ComputeDigest("step-attestation", route, result.route, result.hasKeys, answer)
}

func encodeRoute(route auth.Route) *dilmunv1.Route {
	return &dilmunv1.Route{Group: uint32(route.Group), Step: route.Step, BatchIndex: route.BatchIndex, BatchSize: route.BatchSize, IsFormat1: route.IsFormat1}
}

func decodeRoute(message *dilmunv1.Route) auth.Route {
	return auth.Route{
		Group: uint16(min(message.GetGroup(), math.MaxUint16)), Step: message.GetStep(),
		BatchIndex: message.GetBatchIndex(), BatchSize: message.GetBatchSize(), IsFormat1: message.GetIsFormat1(),
	}
}
