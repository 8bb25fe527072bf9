package apiserver

import (
	"cmp"
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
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
