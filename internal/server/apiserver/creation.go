package apiserver

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/server/placement"
)

func (s keyService) CreateKeys(ctx context.Context, message *dilmunv1.CreateKeysRequest) (*dilmunv1.CreateKeysResponse, error) {
	return handleRequest(ctx, s.Server, auth.CreateKey, message, handler[dilmunv1.CreateKeysResponse]{serve: s.serveCreateKeys})
}

func (s *Server) serveCreateKeys(ctx context.Context, request *auth.Request) (*dilmunv1.CreateKeysResponse, error) {
	if referralCount, err := strconv.ParseUint(getHeader(ctx, apiwire.ReferralsHeader), 10, 8); err == nil && isDirect(ctx) {
		ctx = placement.AllowReferrals(ctx, int(referralCount))
	}
	response, err := s.placement.CreateKeys(context.WithValue(ctx, returnsRecordsKey{}, true), request, isDirect(ctx))
	if err != nil {
		return nil, s.attestRejection(ctx, request, err)
	}
	if len(response.GetKeys()) > 0 {
		response.Attestation = s.attestKeys(ctx, request, response.GetKeys())
	}
	return response, nil
}

// chargedCreationCount exceeds the creations that a node has in progress for credentials with a low limit.
const chargedCreationCount = 1024

// chargingBackend takes a token of the rate limit when this node first proposes a step of a creation. The members that
// only confirm a step take none: concurrent creations would each hold some of the tokens that all of them need.
type chargingBackend struct {
	Backend
	server *Server
}

func (b chargingBackend) Submit(ctx context.Context, step *auth.Request) (member.Reply, error) {
	credential, charged := b.GetTopology().FindCredential(step.CredentialID), b.server.chargedCreations
	if credential != nil && credential.RateLimit > 0 && !step.FindOnly && !step.StepOptions.IsQuery && !charged.Contains(string(step.Signature)) && !b.isDecided(ctx, step) {
		if err := b.server.chargeBucket(credential, false); err != nil {
			return member.Reply{}, err
		}
		charged.Add(string(step.Signature), struct{}{})
	}
	return b.Backend.Submit(ctx, step)
}

var errUndecided = errors.New("the log has not decided the step")

func (b chargingBackend) isDecided(ctx context.Context, step *auth.Request) bool {
	return b.ReadState(ctx, func(state *groupstate.State) error {
		if state.FindDecision(step) == nil {
			return errUndecided
		}
		return nil
	}) == nil
}

// placementService implements dilmunv1connect.PlacementServiceHandler.
type placementService struct{ *Server }

func (s placementService) DecideStep(ctx context.Context, message *dilmunv1.DecideStepRequest) (*dilmunv1.DecideStepResponse, error) {
	creation := cmp.Or(message.GetRequest(), &dilmunv1.CreateKeysRequest{})
	options, optionsErr := placement.DecodeStepOptions(message.GetOptions())
	if optionsErr == nil && (options.IsQuery || creation.GetFindOnly()) {
		ctx = context.WithValue(ctx, queryKey{}, true)
	}
	return handleRequest(ctx, s.Server, auth.CreateKey, creation, handler[dilmunv1.DecideStepResponse]{
		serve: func(ctx context.Context, request *auth.Request) (*dilmunv1.DecideStepResponse, error) {
			return s.placement.DecideStep(ctx, request, message)
		},
	})
}

func (s placementService) GetCapacity(ctx context.Context, _ *dilmunv1.GetCapacityRequest) (*dilmunv1.GetCapacityResponse, error) {
	return s.placement.GetCapacity(ctx), nil
}

// serveCreations admits each of 1 to maxCount creations by itself, and so charges it to its own credential. It calls serve if all are admitted.
func serveCreations[Response any](ctx context.Context, s *Server, creations []*dilmunv1.CreateKeysRequest, maxCount int, serve func([]*auth.Request) (*Response, error)) (_ *Response, err error) {
	start, requests := time.Now(), make([]*auth.Request, len(creations))
	// The rejection of one creation says nothing about the others.
	defer func() {
		err = s.recordOutcome(ctx, auth.CreateKey, start, apierror.SetOutcome(err, apierror.OutcomeUnknown))
	}()
	if len(creations) == 0 || len(creations) > maxCount {
		return nil, apierror.New(apierror.InvalidArgument, "the call has %d creations, expected 1 to %d", len(creations), maxCount)
	}
	for i, creation := range creations {
		if requests[i], err = s.beginRequest(ctx, auth.CreateKey, cmp.Or(creation, &dilmunv1.CreateKeysRequest{}), start); err != nil {
			return nil, err
		}
	}
	return serve(requests)
}

func (s placementService) EndorseSteps(ctx context.Context, message *dilmunv1.EndorseStepsRequest) (*dilmunv1.EndorseStepsResponse, error) {
	var creations []*dilmunv1.CreateKeysRequest
	for _, claim := range message.GetClaims() {
		creations = append(creations, claim.GetStep().GetRequest())
	}
	ctx = context.WithValue(ctx, queryKey{}, true)
	return serveCreations(ctx, s.Server, creations, groupstate.MaxEndorsedStepCount, func(requests []*auth.Request) (*dilmunv1.EndorseStepsResponse, error) {
		claims := make([]placement.Claim, len(requests))
		for i, claim := range message.GetClaims() {
			claims[i] = placement.Claim{Request: requests[i], Message: claim}
		}
		return s.placement.EndorseSteps(ctx, claims)
	})
}

func (s placementService) PassNames(ctx context.Context, message *dilmunv1.PassNamesRequest) (*dilmunv1.PassNamesResponse, error) {
	var creations []*dilmunv1.CreateKeysRequest
	for _, step := range message.GetSteps() {
		creations = append(creations, step.GetRequest())
	}
	return serveCreations(ctx, s.Server, creations, groupstate.MaxEndorsedStepCount, func(requests []*auth.Request) (*dilmunv1.PassNamesResponse, error) {
		passes := make([]placement.Pass, len(requests))
		for i, step := range message.GetSteps() {
			passes[i] = placement.Pass{Request: requests[i], Message: step}
		}
		return s.placement.PassNames(ctx, passes)
	})
}

func (s placementService) GetNamePage(ctx context.Context, message *dilmunv1.GetNamePageRequest) (*dilmunv1.GetNamePageResponse, error) {
	return s.placement.GetNamePage(ctx, message)
}
