package client

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// keyReport is one member's answer to a request that returns keys.
type keyReport struct {
	keys []Key
	// rejection replaces keys if the member reports that the log has rejected a change.
	rejection *Error
}

// keySender sends a request to one node and returns the keys in its response.
type keySender func(ctx context.Context, node *routing.Node) ([]*dilmunv1.Key, *dilmunv1.Attestation, error)

// fetchConfirmedKeys sends an authorized, idempotent request to members until 4
// attest the same keys or the same rejection. At most 3 members are corrupt, so one of the 4 is
// honest; and one of them has applied every acknowledged change.
//
// With the error it returns the unconfirmed keys of the highest epoch, if any.
// The outcome of a change is unknown after any error but an attested rejection.
func (c *Client) fetchConfirmedKeys(ctx context.Context, request *auth.Request, send keySender) (keys []Key, err error) {
	statement := request.BuildStatement(c.topology.Load().ClusterID)
	call := routing.Call[routing.Vote[keyReport]]{
		Group: request.GetGroup(), IsSheddable: request.Operation == auth.CreateKey && isSheddable(request),
		NeedsOtherGroups: request.Operation == auth.CreateKey,
		IsCostly:         request.Operation == auth.CreateKey && !request.FindOnly && (request.HasTwoNames() && c.GetGroupCount() > 1 || request.GetRoute().Step > 0),
		Send: func(ctx context.Context, node *routing.Node) (routing.Vote[keyReport], error) {
			messages, attestation, err := send(ctx, node)
			vote := routing.Vote[keyReport]{Digest: apiwire.DigestKeys(statement, messages), Attestation: attestation, Unattested: apiwire.DigestUnattested(messages)}
			if err == nil {
				vote.Answer.keys, err = decodeRequestedKeys(request, messages)
			} else if rejection, attestation := apiwire.DecodeRejection(err); rejection != nil && request.Operation.IsChange() {
				vote.Answer.rejection, vote.Digest, vote.Attestation, err = rejection, apiwire.DigestRejection(statement, rejection.Code), attestation, nil
			}
			return vote, err
		},
	}
	if request.Operation == auth.CreateKey && request.HasTwoNames() && c.GetGroupCount() > 1 {
		defer c.affinities.preferMember(&call)()
	}
	var tally routing.Tally[keyReport]
	if c.onlyNode == nil {
		tally.RequireAgreement(c.router, &call)
	}
	last, err := runCall(ctx, c, request, call)
	if err != nil {
		for _, vote := range tally.Votes {
			if reported := vote.Answer.keys; len(reported) > 0 && (keys == nil || reported[0].Epoch > keys[0].Epoch) {
				keys = reported
			}
		}
		if mayChangeState(request) {
			err = apierror.SetOutcome(err, apierror.OutcomeUnknown)
		}
		return keys, err
	}
	confirmed := last.Answer
	if c.onlyNode == nil {
		confirmed = mergeReports(&tally)
	}
	if confirmed.rejection != nil {
		return nil, confirmed.rejection
	}
	return confirmed.keys, nil
}

// isSheddable reports whether a creation has taken no key if the group of its route refuses it. A creation with two names is referred only
// once it has its key. A batch of several waits where it is, because a repetition would begin at the home again.
func isSheddable(request *auth.Request) bool {
	return request.GetRoute().Step == 0 || !request.HasTwoNames() && request.Count <= request.BatchSize
}

// mergeReports returns one of the agreeing reports, with each key confirmed and at its highest epoch.
// A node is unhealed if any of them says so, because the attestation does not cover that.
func mergeReports(tally *routing.Tally[keyReport]) (merged keyReport) {
	merged = tally.Votes[bits.TrailingZeros8(uint8(tally.Agreeing))].Answer
	for i := range tally.Agreeing.All() {
		for k, key := range tally.Votes[i].Answer.keys {
			merged.keys[k].IsConfirmed, merged.keys[k].Epoch = true, max(merged.keys[k].Epoch, key.Epoch)
			merged.keys[k].UnhealedNodes = mergeNodes(merged.keys[k].UnhealedNodes, key.UnhealedNodes)
			merged.keys[k].UnhealedRunningNodes = mergeNodes(merged.keys[k].UnhealedRunningNodes, key.UnhealedRunningNodes)
		}
	}
	return merged
}

func mergeNodes(first, second []int) []int {
	nodes := slices.Concat(first, second)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// decodeRequestedKeys decodes messages and checks that they answer request.
func decodeRequestedKeys(request *auth.Request, messages []*dilmunv1.Key) ([]Key, error) {
	expectedCount := 1
	if request.Operation == auth.CreateKey {
		expectedCount = request.CountBatchKeys(request.BatchIndex, request.BatchSize)
		if request.BatchIndex == 0 {
			// An earlier use of the request ID may have fixed another batch size.
			expectedCount = min(max(len(messages), 1), int(request.Count))
		}
	}
	if len(messages) != expectedCount {
		return nil, fmt.Errorf("the response has %d keys, expected %d", len(messages), expectedCount)
	}
	keys, err := decodeKeys(request.GetGroup(), messages)
	if err != nil {
		return nil, err
	}
	if request.Operation != auth.CreateKey && keys[0].ID != request.KeyID.String() {
		return nil, fmt.Errorf("the response describes key %s, expected %v", keys[0].ID, request.KeyID)
	}
	return keys, nil
}
