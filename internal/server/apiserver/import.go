package apiserver

import (
	"context"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// importService implements dilmunv1connect.ImportServiceHandler.
type importService struct{ *Server }

func (s importService) ReserveImport(ctx context.Context, message *dilmunv1.ReserveImportRequest) (*dilmunv1.ReserveImportResponse, error) {
	var attestations roster.Signatures
	copy(attestations[:], message.GetMemberSignatures())
	return handleRequest(ctx, s.Server, auth.ReserveImport, message, handler[dilmunv1.ReserveImportResponse]{
		serve: func(ctx context.Context, request *auth.Request) (*dilmunv1.ReserveImportResponse, error) {
			return s.serveReservation(ctx, request, &attestations)
		},
	})
}

func (s *Server) serveReservation(ctx context.Context, request *auth.Request, attestations *roster.Signatures) (*dilmunv1.ReserveImportResponse, error) {
	if request.Group != s.group {
		return nil, apierror.New(apierror.Unavailable, "the request is for group %d, but this node is in group %d", request.Group, s.group)
	}
	if err := request.CheckRole(s.config.Backend.GetTopology().Topology); err != nil {
		return nil, err
	}
	// A reservation that not all members attest wastes its slots.
	if capacity := s.placement.GetCapacity(ctx); !capacity.GetCanGenerate() {
		return nil, apierror.New(apierror.NoCapacity, "an import needs all 7 members of group %d, and not all are in service; check `dilmun status`", s.group)
	}
	if _, err := s.config.Backend.Submit(ctx, request); err != nil {
		return nil, err
	}
	release, err := s.config.Backend.ReleaseShares(ctx, request, attestations)
	if err != nil {
		return nil, err
	}
	return apiwire.EncodeRelease(s.config.Node, release), nil
}
