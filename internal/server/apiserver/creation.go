package apiserver

import (
	"cmp"
	"context"
	"errors"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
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
	response, err := s.placement.CreateKeys(ctx, request, isDirect(ctx))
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

// EndorseSteps admits each claim's request by itself, and so charges it to its own credential.
func (s placementService) EndorseSteps(ctx context.Context, message *dilmunv1.EndorseStepsRequest) (response *dilmunv1.EndorseStepsResponse, err error) {
	ctx, start := context.WithValue(ctx, queryKey{}, true), time.Now()
	defer func() { err = s.recordOutcome(ctx, auth.CreateKey, start, err) }()
	if count := len(message.GetClaims()); count == 0 || count > groupstate.MaxEndorsedStepCount {
		return nil, apierror.New(apierror.InvalidArgument, "claims has %d elements, expected 1 to %d", count, groupstate.MaxEndorsedStepCount)
	}
	var claims []placement.Claim
	for _, claim := range message.GetClaims() {
		request, err := s.beginRequest(ctx, auth.CreateKey, cmp.Or(claim.GetStep().GetRequest(), &dilmunv1.CreateKeysRequest{}), start)
		if err != nil {
			return nil, err
		}
		claims = append(claims, placement.Claim{Request: request, Message: claim})
	}
	return s.placement.EndorseSteps(ctx, claims)
}

func (s placementService) GetNamePage(ctx context.Context, message *dilmunv1.GetNamePageRequest) (*dilmunv1.GetNamePageResponse, error) {
	return s.placement.GetNamePage(ctx, message)
}
