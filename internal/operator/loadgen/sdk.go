package loadgen

import (
	"cmp"
	"context"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// SDKService implements Service with the Go SDK. Client should skip its own
// verification, which would turn an invalid signature into a retry.
type SDKService struct{ Client *client.Client }

// CreateKeys implements Service.
func (s SDKService) CreateKeys(ctx context.Context, scheme keyid.Scheme, keys []Key, onProgress func(keyCount int)) error {
	var keyErr error
	_, err := s.Client.CreateKeys(ctx, scheme, len(keys), client.CreateOptions{
		DiscardKeys: true,
		OnProgress: func(firstIndex int, batch []client.Key) {
			for i := 0; i < len(batch) && keyErr == nil; i++ {
				keys[firstIndex+i], keyErr = NewKey(batch[i].ID, batch[i].PublicKey)
			}
			onProgress(len(batch))
		},
	})
	return cmp.Or(err, keyErr)
}

// Sign implements Service.
func (s SDKService) Sign(ctx context.Context, key *Key, message []byte) (Signature, error) {
	signature, err := s.Client.Sign(ctx, key.ID.String(), message, client.SignOptions{})
	if err != nil {
		return Signature{}, err
	}
	return Signature{Bytes: signature.Bytes, RecoveryID: signature.RecoveryID, Epoch: signature.Epoch, Signers: signature.Signers}, nil
}

// RefreshKey implements Service.
func (s SDKService) RefreshKey(ctx context.Context, key *Key) (uint64, error) {
	refreshed, err := s.Client.RefreshKey(ctx, key.ID.String())
	if err != nil {
		return 0, err
	}
	return refreshed.Epoch, nil
}

// ReadNode is the argument of NewMeter.
func (s SDKService) ReadNode(ctx context.Context, node int) (NodeReading, error) {
	status, err := s.Client.GetNodeStatus(ctx, node)
	if err != nil {
		return NodeReading{}, err
	}
	counters := status.Counters
	reading := NodeReading{Usage: Usage{counters.CPUTime, int(counters.GeneratedKeys), int(counters.RefreshedKeys)}}
	if status.State == client.NodeCurrent {
		reading.OldestShareAge = status.OldestShareAge
	}
	return reading, nil
}
