package apiserver

import (
	"cmp"
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// SignBatch handles each request as Sign does, with a timeout from its own start. It admits them in turn, so only an
// authenticated one gets a slot, and all share one wait for a newer topology.
func (s keyService) SignBatch(ctx context.Context, message *dilmunv1.SignBatchRequest) (*dilmunv1.SignBatchResponse, error) {
	requests := message.GetRequests()
	if len(requests) == 0 || len(requests) > auth.MaxBatchSize {
		return nil, apierror.New(apierror.InvalidArgument, "requests has %d elements, expected 1 to %d", len(requests), auth.MaxBatchSize)
	}
	results := make([]*dilmunv1.SignResult, len(requests))
	admitted, arrivalTime := make([]*auth.Request, len(requests)), time.Now()
	for i, message := range requests {
		if request, err := s.beginRequest(ctx, auth.Sign, message, arrivalTime); err == nil {
			admitted[i] = request
		} else {
			results[i] = apiwire.EncodeSignResult(nil, s.recordOutcome(ctx, auth.Sign, arrivalTime, err))
		}
	}
	h := handler[dilmunv1.SignResponse]{s.serveSign, apiwire.SendSign}
	admission.RunBatch(admitted, nil, func(i int, err error) error {
		var response *dilmunv1.SignResponse
		start := time.Now()
		if err = cmp.Or(err, ctx.Err()); err == nil {
			response, err = h.routeWithinTimeout(ctx, s.Server, admitted[i], start)
		}
		results[i] = apiwire.EncodeSignResult(response, s.recordOutcome(ctx, auth.Sign, start, err))
		return err
	})
	return &dilmunv1.SignBatchResponse{Results: results}, nil
}
