package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// `fleet checkpoint` waits for 2 tick periods.
func TestMemberThatMissedASnapshotVoteGetsASignedSnapshot(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	getSignedVersion := func(node *simulator.Node) uint64 {
		receipt, err := node.Member.SyncTopology()
		require.NoError(t, err)
		require.NotNil(t, receipt.SignedRosterVersion)
		return *receipt.SignedRosterVersion
	}
	c.Nodes[0].RefreshKey(c.keyID)
	absent, tickPeriod := c.listFollowers()[0], onDemandSettings.GetTickPeriod()
	absent.Kill()
	c.AdvanceTime(tickPeriod + tickPeriod/4)
	absent.Start()
	c.WaitForConvergence(recoveryTimeout)
	expectedVersion := c.GetCertifiedState().Roster.Version
	require.Equal(t, expectedVersion, getSignedVersion(c.waitForLeader(c.Nodes[:]...)))
	c.AdvanceTime(2 * tickPeriod)
	require.GreaterOrEqual(t, getSignedVersion(absent), expectedVersion)
}
