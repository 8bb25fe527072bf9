package client

import (
	"cmp"
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// MaxBatchSize is the largest number of inputs of SignBatch.
const MaxBatchSize = auth.MaxBatchSize

// SignInput holds the arguments of one Sign.
type SignInput struct {
	KeyID   string
	Message []byte
	SignOptions
}

// SignResult holds the results of one Sign.
type SignResult struct {
	Signature *Signature
	Err       error
}

// SignBatch signs the inputs, such as those of one transaction, as fast as their
// groups admit them, and returns their results in order. Each has Options.Timeout from
// its own start. After overloaded or no_quorum, the group's remaining inputs get the
// same error. The error of the call is not nil only for an invalid number of inputs.
func (c *Client) SignBatch(ctx context.Context, inputs []SignInput) ([]SignResult, error) {
	return c.signRequests(ctx, len(inputs), func(index int) (*auth.Request, error) {
		return c.newSignRequest(ctx, inputs[index].KeyID, inputs[index].Message, inputs[index].SignOptions)
	})
}

// signRequests is SignBatch for the count results of newRequest.
func (c *Client) signRequests(ctx context.Context, count int, newRequest func(index int) (*auth.Request, error)) ([]SignResult, error) {
	if count == 0 || count > MaxBatchSize {
		return nil, apierror.New(apierror.InvalidArgument, "the batch has %d inputs, expected 1 to %d", count, MaxBatchSize)
	}
	results, requests := make([]SignResult, count), make([]*auth.Request, count)
	for i := range count {
		if request, err := newRequest(i); err == nil {
			requests[i] = request
		} else {
			results[i].Err = err
		}
	}
	var announce func(*auth.Request, int)
	if c.isDirect() {
		announce = c.direct.AnnounceBatch
	}
	admission.RunBatch(requests, announce, func(i int, refusal error) error {
		if results[i].Err = cmp.Or(ctx.Err(), refusal); results[i].Err == nil {
			results[i].Signature, results[i].Err = c.obtainSignature(ctx, requests[i])
		}
		return results[i].Err
	})
	return results, nil
}
