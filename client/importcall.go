package client

import (
	"context"
	"fmt"
	"math/bits"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// importAnswer is a group's answer to one creation or lookup. Without Key and Err, it refers to another group.
type importAnswer struct {
	ImportResult
	group uint16
}

// fetchImportAnswers signs requests, which are all creations or all lookups, and returns the answers that 4 members of group attest.
func (c *Client) fetchImportAnswers(ctx context.Context, group uint16, requests []*auth.Request) ([]importAnswer, error) {
	message, clusterID := &dilmunv1.CreateImportsRequest{}, c.topology.Load().ClusterID
	for _, request := range requests {
		if err := c.authorizeRequest(request, nil); err != nil {
			return nil, err
		}
		message.Creations = append(message.Creations, apiwire.EncodeCreateKeys(request))
	}
	call := routing.Call[routing.Vote[[]importAnswer]]{
		Group: group, NeedsOtherGroups: true, IsCostly: true,
		Send: func(ctx context.Context, node *routing.Node) (vote routing.Vote[[]importAnswer], err error) {
			response, err := node.Imports.CreateImports(ctx, message)
			if err != nil {
				return vote, err
			} else if count := len(response.GetResults()); count != len(requests) {
				return vote, fmt.Errorf("the response has %d results, expected %d", count, len(requests))
			}
			vote.Digest, vote.Unattested = apiwire.DigestImportResults(clusterID, requests, response.GetResults())
			vote.Attestation = response.GetAttestation()
			vote.Answer, err = c.decodeImportAnswers(ctx, group, response.GetResults())
			return vote, err
		},
	}
	if requests[0].FindOnly {
		call.InitialWidth = seat.Threshold
	}
	var tally routing.Tally[[]importAnswer]
	tally.RequireAgreement(c.router, &call)
	// One node cannot attest for its group, so the call ignores WithNode.
	if _, err := runCall(ctx, &Client{session: c.session}, requests[0].WithRoute(auth.Route{Group: group}), call); err != nil {
		return nil, err
	}
	answers := tally.Votes[bits.TrailingZeros8(uint8(tally.Agreeing))].Answer
	for member := range tally.Agreeing.All() {
		for i, answer := range tally.Votes[member].Answer {
			if key := answers[i].Key; key != nil {
				key.IsConfirmed, key.Epoch = true, max(key.Epoch, answer.Key.Epoch)
			}
		}
	}
	return answers, nil
}

func (c *Client) decodeImportAnswers(ctx context.Context, group uint16, results []*dilmunv1.CreateImportResult) ([]importAnswer, error) {
	answers := make([]importAnswer, len(results))
	for i, result := range results {
		switch detail := result.GetError(); {
		case detail.GetCode() != "":
			answers[i].Err = &apierror.Error{Code: apierror.Code(detail.GetCode()), Outcome: apierror.Outcome(detail.GetOutcome()), Message: result.GetErrorMessage()}
		case result.GetKey() != nil:
			keys, err := decodeKeys(group, []*dilmunv1.Key{result.GetKey()})
			if err != nil {
				return nil, err
			}
			answers[i].Key = &keys[0]
		case c.checkGroup(ctx, int(result.GetGroup())) != nil:
			return nil, fmt.Errorf("result %d refers to the unknown group %d", i, result.GetGroup())
		default:
			answers[i].group = uint16(result.GetGroup())
		}
	}
	return answers, nil
}
