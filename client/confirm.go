package client

import (
	"context"
	"errors"
	"fmt"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/routing"
)

// keyReport is one member's answer to a request that returns keys.
type keyReport struct {
	keys []Key
	// rejection replaces keys if the member reports that the log has rejected a change.
	rejection *Error
	digest    [32]byte
	// attestedBy is the member key that signed digest, or zero.
	attestedBy roster.Key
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
	var confirmed *keyReport
	var newest []Key
	last, err := runCall(ctx, c, request, routing.Call[*keyReport]{
		HasAlternative: hasAlternative,
		Send: func(ctx context.Context, node *routing.Node) (*keyReport, error) {
			messages, attestation, err := send(ctx, node)
			report := &keyReport{}
			if err == nil {
				report.digest = apiwire.DigestKeys(statement, messages)
				report.keys, err = decodeRequestedKeys(request, messages)
			} else if failure := apiwire.DecodeError(err); failure.Attestation != nil && request.Operation.IsChange() {
				report.digest, report.rejection = apiwire.DigestRejection(statement, failure.Code), failure.WithOutcome(apierror.OutcomeRejected)
				attestation, err = apiwire.EncodeAttestation(failure.Attestation), nil
			}
			if err != nil {
				return nil, err
			}
			if attestation != nil && c.onlyNode == nil {
				report.attestedBy, err = c.verifyAttestation(ctx, request.GetGroup(), node, report.digest, attestation)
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
			reports[node.GetSeat()] = report
			confirmed, missingCount = countAttestations(&reports, c.getKnownRoster(request.GetGroup()))
			return missingCount
		},
	})
	if err != nil {
		if request.Operation.IsChange() {
			err = apierror.SetOutcome(err, apierror.OutcomeUnknown)
		}
		return newest, err
	}
	if c.onlyNode != nil {
		confirmed = last
	}
	if confirmed.rejection != nil {
		return nil, confirmed.rejection
	}
	return confirmed.keys, nil
}

// verifyAttestation returns the member key that signed digest, or the zero key
// if the node's key has been replaced since.
func (c *Client) verifyAttestation(ctx context.Context, group uint16, node *routing.Node, digest [32]byte, attestation *dilmunv1.Attestation) (roster.Key, error) {
	current, err := c.followRoster(ctx, group, node, attestation.GetRosterVersion())
	if err != nil {
		return roster.Key{}, err
	}
	if key := current.Keys[node.GetSeat()]; key.Verify(digest, attestation.GetSignature()) {
		return key, nil
	}
	if attestation.GetRosterVersion() < current.Version {
		return roster.Key{}, nil
	}
	return roster.Key{}, errors.New("the attestation is not signed by the node's member key")
}

// countAttestations returns the report that 4 members attest, or how many attestations
// the best candidate lacks. Only the keys of one roster count: member keys that
// were stolen at different times must not add up to a quorum.
func countAttestations(reports *[seat.Count]*keyReport, current Roster) (confirmed *keyReport, missingCount int) {
	attested := seat.Full.Filter(func(i seat.Index) bool { return reports[i] != nil && reports[i].attestedBy == current.Keys[i] })
	missingCount = seat.Threshold
	for candidate := range attested.All() {
		matching := attested.Filter(func(i seat.Index) bool { return reports[i].digest == reports[candidate].digest })
		if missingCount = min(missingCount, seat.Threshold-matching.GetSize()); missingCount > 0 {
			continue
		}
		confirmed = reports[candidate]
		for k := range confirmed.keys {
			key := &confirmed.keys[k]
			key.IsConfirmed = true
			for i := range matching.All() {
				key.Epoch = max(key.Epoch, reports[i].keys[k].Epoch)
			}
		}
		return confirmed, 0
	}
	return nil, missingCount
}

// decodeRequestedKeys decodes messages and checks that they answer request.
func decodeRequestedKeys(request *auth.Request, messages []*dilmunv1.Key) ([]Key, error) {
	expectedCount := 1
	if request.Operation == auth.CreateKey {
		expectedCount = int(request.Count)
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
