package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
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
	// All members vote again after each multiple of 8 entries, which the following steps must not reach.
	for c.Nodes[0].RefreshKey(c.keyID); c.GetCertifiedState().Index%8 > 3; {
		c.Nodes[0].RefreshKey(c.keyID)
	}
	absent, tickPeriod := c.listFollowers()[0], onDemandSettings.GetTickPeriod()
	absent.Kill()
	c.AdvanceTime(tickPeriod + tickPeriod/4)
	absent.Start()
	c.WaitForConvergence(recoveryTimeout)
	expectedVersion := c.GetCertifiedState().Roster.Version
	require.Equal(t, expectedVersion, getSignedVersion(c.waitForLeader(c.Nodes[:]...)))
	c.AdvanceTime(2 * tickPeriod)
	version := getSignedVersion(absent)
	testenv.ExpectFailure(t, "`fleet checkpoint` names a healthy member", func(t require.TestingT) { require.GreaterOrEqual(t, version, expectedVersion) })
}
