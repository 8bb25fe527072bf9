package apiserver

import (
	"cmp"
	"context"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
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
	options, optionsErr := placement.DecodeStepOptions(message)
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

func (s placementService) EndorseStep(ctx context.Context, message *dilmunv1.DecideStepRequest) (*dilmunv1.EndorseStepResponse, error) {
	creation := cmp.Or(message.GetRequest(), &dilmunv1.CreateKeysRequest{})
	return handleRequest(context.WithValue(ctx, queryKey{}, true), s.Server, auth.CreateKey, creation, handler[dilmunv1.EndorseStepResponse]{
		serve: func(ctx context.Context, request *auth.Request) (*dilmunv1.EndorseStepResponse, error) {
			return s.placement.EndorseStep(ctx, request, message)
		},
	})
}

func (s placementService) GetNamePage(ctx context.Context, message *dilmunv1.GetNamePageRequest) (*dilmunv1.GetNamePageResponse, error) {
	return s.placement.GetNamePage(ctx, message)
}
