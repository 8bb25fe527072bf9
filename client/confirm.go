package client

import (
	"cmp"
	"context"
	"fmt"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// keyReport is one member's answer to a request that returns keys.
type keyReport struct {
	keys []Key
	// rejection replaces keys if the member reports that the log has rejected a change.
	rejection *Error
	vote      routing.Vote
}

// keySender sends a request to one node and returns the keys in its response.
type keySender func(ctx context.Context, node *routing.Node) ([]*dilmunv1.Key, *dilmunv1.Attestation, error)

// fetchConfirmedKeys sends an authorized, idempotent request to members until 4
// attest the same keys or the same rejection. At most 3 members are corrupt, so one of the 4 is
// honest; and one of them has applied every acknowledged change.
//
// With the error it returns the unconfirmed keys of the highest epoch, if any.
// The outcome of a change is unknown after any error but an attested rejection.
func (c *Client) fetchConfirmedKeys(ctx context.Context, request *auth.Request, hasAlternative bool, send keySender) ([]Key, error) {
	statement := request.BuildStatement(c.topology.Load().ClusterID)
	var reports [seat.Count]*keyReport
	var votes [seat.Count]routing.Vote
	var agreeing seat.Set
	var newest []Key
	last, err := runCall(ctx, c, request, routing.Call[*keyReport]{
		HasAlternative: hasAlternative, IsSheddable: request.Operation == auth.CreateKey && request.GetRoute().Step == 0,
		Send: func(ctx context.Context, node *routing.Node) (*keyReport, error) {
			messages, attestation, err := send(ctx, node)
			report := &keyReport{}
			if err == nil {
				report.vote.Digest = apiwire.DigestKeys(statement, messages)
				report.keys, err = decodeRequestedKeys(request, messages)
			} else if failure := apiwire.DecodeError(err); failure.Attestation != nil && request.Operation.IsChange() {
				report.vote.Digest, report.rejection = apiwire.DigestRejection(statement, failure.Code), failure.WithOutcome(apierror.OutcomeRejected)
				attestation, err = apiwire.EncodeAttestation(failure.Attestation), nil
			}
			if err != nil {
				return nil, err
			}
			if c.onlyNode == nil {
				report.vote, err = c.rosters.VerifyAttestation(ctx, node, report.vote.Digest, attestation)
			}
			return report, err
		},
		Collect: func(node *routing.Node, report *keyReport) (missingCount int) {
			if report.rejection == nil && (newest == nil || report.keys[0].Epoch > newest[0].Epoch) {
				newest = report.keys
			}
			if c.onlyNode != nil {
				return 0
			}
			reports[node.GetSeat()], votes[node.GetSeat()] = report, report.vote
			agreeing = c.rosters.FindAgreement(request.GetGroup(), &votes)
			return seat.Threshold - agreeing.GetSize()
		},
	})
	if err != nil {
		if request.Operation.IsChange() {
			err = apierror.SetOutcome(err, apierror.OutcomeUnknown)
		}
		return newest, err
	}
	confirmed := last
	if c.onlyNode == nil {
		confirmed = mergeReports(&reports, agreeing)
	}
	if confirmed.rejection != nil {
		return nil, confirmed.rejection
	}
	return confirmed.keys, nil
}

// mergeReports returns one of the agreeing reports, with each key confirmed and at its highest epoch.
func mergeReports(reports *[seat.Count]*keyReport, agreeing seat.Set) (merged *keyReport) {
	for i := range agreeing.All() {
		merged = cmp.Or(merged, reports[i])
		for k := range merged.keys {
			merged.keys[k].IsConfirmed, merged.keys[k].Epoch = true, max(merged.keys[k].Epoch, reports[i].keys[k].Epoch)
		}
	}
	return merged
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
