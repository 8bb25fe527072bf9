package apiserver

import (
	"context"
	"strings"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
)

// SignBatch handles each request as Sign does. It admits them in turn, so only an
// authenticated one gets a slot, and all share one wait for a newer topology.
func (s keyService) SignBatch(ctx context.Context, message *dilmunv1.SignBatchRequest) (*dilmunv1.SignBatchResponse, error) {
	requests := message.GetRequests()
	if len(requests) == 0 || len(requests) > auth.MaxBatchSize {
		return nil, apiwire.EncodeError(apierror.New(apierror.InvalidArgument, "requests has %d elements, expected 1 to %d", len(requests), auth.MaxBatchSize))
	}
	results := make([]*dilmunv1.SignResult, len(requests))
	var running sync.WaitGroup
	start, h := time.Now(), handler[dilmunv1.SignResponse]{s.serveSign, apiwire.SendSign}
	for i, request := range requests {
		finish := beginRequest(ctx, s.Server, auth.Sign, request, h, start)
		running.Go(func() { results[i] = encodeSignResult(finish()) })
	}
	running.Wait()
	return &dilmunv1.SignBatchResponse{Results: results}, nil
}

func encodeSignResult(response *dilmunv1.SignResponse, err error) *dilmunv1.SignResult {
	if err == nil {
		return &dilmunv1.SignResult{Response: response}
	}
	failure := apiwire.DecodeError(err)
	return &dilmunv1.SignResult{
		Error:        apiwire.EncodeErrorDetail(failure),
		ErrorMessage: strings.ToValidUTF8(failure.Message, "?"),
	}
}
