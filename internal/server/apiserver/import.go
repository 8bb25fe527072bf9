package apiserver

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/server/apihandler"
	"github.com/dilmun-keyvault/dilmun/internal/server/placement"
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
	// A reservation that not all members attest wastes its slots. A full group may have free ones, so its log decides.
	if !placement.HasAllMembers(new(s.config.Backend.GetStatus())) {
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

func (s importService) CreateImports(ctx context.Context, message *dilmunv1.CreateImportsRequest) (*dilmunv1.CreateImportsResponse, error) {
	return serveCreations(ctx, s.Server, message.GetCreations(), apiwire.MaxImportCount, func(requests []*auth.Request) (*dilmunv1.CreateImportsResponse, error) {
		return s.createImports(ctx, requests)
	})
}

func (s *Server) createImports(ctx context.Context, requests []*auth.Request) (*dilmunv1.CreateImportsResponse, error) {
	if index := slices.IndexFunc(requests, func(request *auth.Request) bool { return request.Import == nil }); index >= 0 {
		return nil, apierror.New(apierror.InvalidArgument, "creations[%d] lacks the field imported", index)
	}
	results, errs := make([]*dilmunv1.CreateImportResult, len(requests)), make([]error, len(requests))
	var running sync.WaitGroup
	for i, request := range requests {
		running.Go(func() { results[i], errs[i] = s.createImport(ctx, request) })
	}
	running.Wait()
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	digest, _ := apiwire.DigestImportResults(s.config.Backend.GetTopology().ClusterID, requests, results)
	response := &dilmunv1.CreateImportsResponse{Results: results, Attestation: s.attestDigest(ctx, digest)}
	return response, apihandler.AcquireResponseMemory(ctx, requests[0].CredentialID, responseCopyCount*proto.Size(response))
}

// createImport returns an error only if another attempt may give a result.
func (s *Server) createImport(ctx context.Context, request *auth.Request) (*dilmunv1.CreateImportResult, error) {
	// Only the slot's group can store the key. It asks the home in batches, while this one would pass each key by itself.
	if !request.FindOnly && request.Group != s.group && int(request.Group) < len(s.config.Backend.GetTopology().Groups) {
		return &dilmunv1.CreateImportResult{Group: uint32(request.Group)}, nil
	}
	response, err := s.placement.CreateKeys(context.WithValue(ctx, returnsRecordsKey{}, true), request, true)
	if err != nil && !apierror.IsRejected(err) && apiwire.DecodeError(err).Code.IsRetryable() {
		return nil, err
	}
	failure := apiwire.EncodeSignResult(nil, err)
	result := &dilmunv1.CreateImportResult{Group: response.GetGroup(), Error: failure.GetError(), ErrorMessage: failure.GetErrorMessage()}
	if keys := response.GetKeys(); len(keys) > 0 {
		result.Key = keys[0]
	}
	return result, nil
}
