package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestConfigureChangesSettingsOfRunningNodes(t *testing.T) {
	const shardSize, spareShardCount = 16, 3
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	initialSpareCount := s.getStatus().Groups[0].SpareSecp256k1Keys

	s.runCommand("fleet configure --spare-shards %d --shard-size %d", spareShardCount, shardSize)
	require.Eventually(t, func() bool { return s.getStatus().Groups[0].SpareSecp256k1Keys > initialSpareCount }, waitTimeout, pollInterval)

	// At the default interval, the shard would keep its epoch for hours.
	s.runCommand("fleet configure --refresh-interval 4s")
	require.Eventually(t, func() bool { return runJSON[keyResult](s, "key get %s", key.KeyID)[0].Epoch > key.Epoch+1 }, waitTimeout, pollInterval)

	killNodes(t, cluster, 6)
	s.runCommand("fleet configure --max-absence 5s")
	s.waitForState(6, client.NodeExpired)
	s.signAndVerify(key, key.PublicKey, "")

	expected := topology.Settings{RefreshIntervalMS: 4000, MaxAbsenceMS: 5000, SpareShards: spareShardCount, ShardSize: shardSize}
	require.Equal(t, expected, runJSON[struct{ Settings topology.Settings }](s, "fleet configure")[0].Settings)
}
