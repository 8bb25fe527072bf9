package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// This test retries a refusal, so that it also runs where the others omit ECDSA.
func TestECDSASignsAfterRefreshCatchUpAndRepair(t *testing.T) {
	const stale, wiped = 5, 6
	c := startCluster(t, localcluster.Options{})
	keys, err := c.sdk.CreateKeys(c.ctx, client.ECDSA, 1, client.CreateOptions{})
	require.NoError(t, err)
	requireSigners := func(expected ...int) {
		c.waitUntil(func() error {
			signature, err := c.signAndVerify(c.sdk, keys[0])
			if err == nil {
				require.ElementsMatch(t, expected, signature.Signers)
			}
			return err
		})
	}
	c.applyFault(history.ActionKill, 4, stale, wiped)
	requireSigners(0, 1, 2, 3)
	c.refreshKeys(keys, 2)
	requireSigners(0, 1, 2, 3)

	c.applyFault(history.ActionWipeDisk, wiped)
	c.applyFault(history.ActionStart, 4, stale, wiped)
	c.waitForRecovery()
	c.applyFault(history.ActionKill, 1, 2, 3)
	requireSigners(0, 4, stale, wiped)
}
