package test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// A member computes a key's tweak from the log, from its own snapshot, or from the snapshot of a rejoin.
func TestBoundKeysDeriveAndSignAfterRefreshRestartAndRepair(t *testing.T) {
	const wiped = 6
	c := startCluster(t, localcluster.Options{})
	keys, digest := c.createKeys(2), sha256.Sum256([]byte("transaction"))
	c.refreshKeys(keys, 1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, allNodes...)
	c.applyFault(history.ActionWipeDisk, wiped)
	c.applyFault(history.ActionStart, allNodes...)
	c.waitForRecovery()
	c.applyFault(history.ActionKill, 0, 1, 2)
	for _, key := range keys {
		derivations := []client.Derivation{{}}
		if key.Scheme != client.Ed25519 {
			derivations = append(derivations, client.Derivation{Path: []uint32{0, 7}}, client.Derivation{Path: []uint32{1}, Taproot: key.Scheme == client.BIP340})
		}
		for _, derivation := range derivations {
			expected, err := key.DerivePublicKey(derivation)
			require.NoError(t, err)
			for _, sdk := range []*client.Client{c.sdk, c.sdk.WithNode(wiped)} {
				c.waitUntil(func() error {
					signature, err := sdk.Sign(c.ctx, key.ID, digest[:], client.SignOptions{Derivation: derivation})
					if err == nil {
						require.NoError(t, history.VerifySignature(key.Scheme, expected, digest[:], signature.Bytes, signature.RecoveryID))
					}
					return err
				})
			}
		}
	}
}
