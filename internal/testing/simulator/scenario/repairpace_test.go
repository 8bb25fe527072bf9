package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A group of 2.5 million keys has 2,442 shards, and an empty disk must be rebuilt in 5 minutes. One attempt takes 3 round trips.
func TestEmptyDiskIsRepairedInTimeAcrossRegions(t *testing.T) {
	const shardCount, maxTimePerShard = 60, 4 * time.Minute / 2442
	c := startCluster(t, topology.Settings{RefreshIntervalMS: (4 * time.Hour).Milliseconds(), MaxAbsenceMS: (8 * time.Hour).Milliseconds(), SpareShards: shardCount / 2})
	c.Latency = 33 * time.Millisecond
	node := c.listFollowers()[0]
	node.Kill()
	node.WipeDataDirectory()
	node.Start()
	c.WaitUntil(recoveryTimeout, "the first repaired shard", func() bool { return node.GetStatus().Counters.RepairedShards > 0 })
	c.AdvanceTime(shardCount * maxTimePerShard)
	require.GreaterOrEqual(t, node.GetStatus().Counters.RepairedShards, uint64(shardCount))
	c.waitForState(node, member.StateCurrent)
	require.Zero(t, c.Marks["log: a repair attempt failed"])
}
