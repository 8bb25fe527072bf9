package client

import (
	"context"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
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

// SignBatch signs all inputs at once, such as those of one transaction, and
// returns their results in order. Each succeeds or fails as Sign would. The
// error is not nil only for an invalid number of inputs.
func (c *Client) SignBatch(ctx context.Context, inputs []SignInput) ([]SignResult, error) {
	if len(inputs) == 0 || len(inputs) > MaxBatchSize {
		return nil, apierror.New(apierror.InvalidArgument, "inputs has %d elements, expected 1 to %d", len(inputs), MaxBatchSize)
	}
	results, requests := make([]SignResult, len(inputs)), make([]*auth.Request, len(inputs))
	// An owner key may be slow, so no write is held while it signs.
	indexesByGroup := map[uint16][]int{}
	for i, input := range inputs {
		if requests[i], results[i].Err = c.newSignRequest(ctx, input.KeyID, input.Message, input.SignOptions); results[i].Err == nil {
			indexesByGroup[requests[i].KeyID.Group] = append(indexesByGroup[requests[i].KeyID.Group], i)
		}
	}
	var waiting sync.WaitGroup
	for group, indexes := range indexesByGroup {
		for len(indexes) > 0 {
			chunk := indexes[:min(len(indexes), requestsPerWrite)]
			indexes = indexes[len(chunk):]
			release := c.holdWrites(group)
			for _, i := range chunk {
				pending := c.startSignature(requests[i])
				waiting.Go(func() { results[i].Signature, results[i].Err = pending.waitForSignature(ctx) })
			}
			release()
		}
	}
	waiting.Wait()
	return results, nil
}

// requestsPerWrite lets the signers begin while the client prepares the rest of a large batch.
const requestsPerWrite = 4

func (c *Client) holdWrites(group uint16) (release func()) {
	if !c.isDirect() {
		return func() {}
	}
	return c.direct.HoldWrites(group)
}
