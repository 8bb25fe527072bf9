package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// MaxBatchSize is the largest number of inputs of SignBatch.
const MaxBatchSize = auth.MaxBatchSize

// maxApprovalTime is how long SignBatch asks owners for approvals before it signs the approved inputs, which would otherwise expire.
const maxApprovalTime = time.Second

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
	return c.signRequests(ctx, len(inputs), func(index int) string { return inputs[index].KeyID }, func(index int) (*auth.Request, error) {
		return c.newSignRequest(inputs[index].KeyID, inputs[index].Message, inputs[index].SignOptions)
	})
}

// signRequests is SignBatch for the count results of newRequest, which may wait for an owner.
func (c *Client) signRequests(ctx context.Context, count int, getKeyID func(index int) string, newRequest func(index int) (*auth.Request, error)) ([]SignResult, error) {
	if count == 0 || count > MaxBatchSize {
		return nil, apierror.New(apierror.InvalidArgument, "the batch has %d inputs, expected 1 to %d", count, MaxBatchSize)
	}
	results, refusals, approved := make([]SignResult, count), map[uint16]error{}, make([]*auth.Request, count)
	signRound := func() {
		c.signApprovedRequests(ctx, approved, results)
		for i, request := range approved {
			if request != nil && admission.IsGroupRefusal(results[i].Err) {
				refusals[request.KeyID.Group] = results[i].Err
			}
		}
		clear(approved)
	}
	findRefusal := func(index int) error {
		if len(refusals) > 0 {
			if id, err := keyid.Parse(getKeyID(index)); err == nil {
				return refusals[id.Group]
			}
		}
		return nil
	}
	for index := 0; index < count; signRound() {
		for start := time.Now(); index < count && time.Since(start) < maxApprovalTime; index++ {
			if results[index].Err = cmp.Or(ctx.Err(), findRefusal(index)); results[index].Err != nil {
				continue
			}
			// The approved inputs would expire while this owner is silent.
			signed := make(chan struct{})
			timer := time.AfterFunc(maxApprovalTime-time.Since(start), func() { signRound(); close(signed) })
			request, err := newRequest(index)
			if !timer.Stop() {
				<-signed
			}
			if results[index].Err = cmp.Or(err, findRefusal(index)); results[index].Err == nil {
				approved[index] = request
			}
		}
	}
	return results, nil
}

// signApprovedRequests sets the result of each request in approved that is not nil.
func (c *Client) signApprovedRequests(ctx context.Context, approved []*auth.Request, results []SignResult) {
	// The inputs whose group is not in the topology wait for a lookup, which must neither delay the others nor use their time.
	requests, deferred, groupCount := make([]*auth.Request, len(approved)), make([]*auth.Request, len(approved)), c.GetGroupCount()
	var maxGroup int
	for i, request := range approved {
		if request == nil {
			continue
		}
		if group := int(request.KeyID.Group); group < groupCount {
			requests[i] = request
		} else {
			deferred[i], maxGroup = request, max(maxGroup, group)
		}
	}
	var lookup sync.WaitGroup
	if maxGroup >= groupCount {
		lookup.Go(func() { c.signAfterLookup(ctx, maxGroup, deferred, results) })
	}
	c.runBatch(ctx, requests, results)
	lookup.Wait()
}

// signAfterLookup is runBatch for requests whose groups, up to maxGroup, may be only in a newer topology.
func (c *Client) signAfterLookup(ctx context.Context, maxGroup int, requests []*auth.Request, results []SignResult) {
	start := time.Now()
	_, lookupErr := c.findGroup(ctx, maxGroup, c.options.Timeout)
	for i, request := range requests {
		if request == nil {
			continue
		}
		if err := c.explainMissingGroup(request.KeyID, lookupErr); err != nil {
			requests[i], results[i].Err = nil, err
		}
	}
	c.deductTime(start).runBatch(ctx, requests, results)
}

// runBatch sets the result of each request that is not nil.
func (c *Client) runBatch(ctx context.Context, requests []*auth.Request, results []SignResult) {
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
}
