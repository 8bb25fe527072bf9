package apiserver

import (
	"context"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// CompareBranch serves only the operator directory, because its answer shows which labels are in use.
func (s clusterService) CompareBranch(ctx context.Context, message *dilmunv1.CompareBranchRequest) (*dilmunv1.CompareBranchResponse, error) {
	serve := func(ctx context.Context, request *auth.Request) (*dilmunv1.CompareBranchResponse, error) {
		if request.CredentialID != topology.AdminCredentialID {
			return nil, apierror.New(apierror.PermissionDenied, "credential_id is %q, expected %q", request.CredentialID, topology.AdminCredentialID)
		}
		var part groupstate.RestorePart
		if err := codec.Unmarshal(message.GetPart(), &part); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "part: %v", err)
		}
		comparison, err := s.config.Backend.CompareBranch(ctx, &part)
		return &dilmunv1.CompareBranchResponse{Comparison: codec.Marshal(comparison)}, err
	}
	return handleRequest(ctx, s.Server, auth.GetStatus, message, handler[dilmunv1.CompareBranchResponse]{serve: serve})
}
