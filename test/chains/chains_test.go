// Package chains checks that real chain implementations accept the transactions
// that a cluster of real processes signs. The script "run" runs it.
package chains

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

// TestChainsAcceptTransactions spends from the same addresses in every phase.
func TestChainsAcceptTransactions(t *testing.T) {
	c := startCluster(t)
	runPhase := func(name string, expectedSigners ...int) (helperCount, otCount int) {
		t.Run(name, func(t *testing.T) {
			c.checkSigners(t, expectedSigners)
			helperCount, otCount = -c.countVOLEs(t, "helpers"), -c.countVOLEs(t, "ot")
			t.Run("Bitcoin", c.checkBitcoinSpends)
			t.Run("Examples", c.checkExamples)
			helperCount, otCount = helperCount+c.countVOLEs(t, "helpers"), otCount+c.countVOLEs(t, "ot")
			t.Logf("%d VOLEs from helpers, %d from OT", helperCount, otCount)
		})
		return helperCount, otCount
	}
	runPhase("BeforeRefresh")

	c.refreshKeys(t)
	helperCount, otCount := runPhase("AfterRefresh")
	// On a slow machine, OT replaces a batch that is late.
	require.Greater(t, helperCount, otCount)

	// A restart erases the reserves with member 3, so each signature takes its 6 VOLEs with that member from OT.
	c.killNodes(t, 3, 4, 5, 6)
	c.startNodes(t, 3)
	helperCount, otCount = runPhase("WithBothSources", 0, 1, 2, 3)
	require.Positive(t, otCount)
	require.Greater(t, helperCount, otCount/2)

	// Members 4 to 6 miss 3 epochs, which the reserves may not serve. Then only they and member 3 run.
	for range 3 {
		c.refreshKeys(t)
	}
	helperCount, _ = runPhase("WithOT", 0, 1, 2, 3)
	require.Zero(t, helperCount)
	c.startNodes(t, 4, 5, 6)
	for _, node := range []int{4, 5, 6} {
		require.Zero(t, c.getCounters(t, node).RepairedShards, "node %d was repaired, expected a catch-up", node)
	}
	c.killNodes(t, 0, 1, 2)
	runPhase("AfterCatchUp", 3, 4, 5, 6)
	c.startNodes(t, 0, 1, 2)

	// Members 0 to 2 lose their disks and miss an epoch. Then only they and member 3 run.
	c.killNodes(t, 0, 1, 2)
	c.eraseDataDirectories(t, 0, 1, 2)
	c.refreshKeys(t)
	c.startNodes(t, 0, 1, 2)
	for _, node := range []int{0, 1, 2} {
		require.NotZero(t, c.getCounters(t, node).RepairedShards, "node %d repaired no shard", node)
	}
	c.killNodes(t, 4, 5, 6)
	runPhase("AfterRepair", 0, 1, 2, 3)
}

// checkSigners shows that the phase uses the newest shares, and expectedSigners if there are any.
func (c *cluster) checkSigners(t *testing.T, expectedSigners []int) {
	digest := sha256.Sum256([]byte(t.Name()))
	for _, key := range c.keys {
		signature, err := c.vault.Sign(t.Context(), key.ID, digest[:], client.SignOptions{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, signature.Epoch, key.Epoch)
		if len(expectedSigners) > 0 {
			require.ElementsMatch(t, expectedSigners, signature.Signers)
		}
	}
}
