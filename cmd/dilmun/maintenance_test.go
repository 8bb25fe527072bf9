package main

import (
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
)

func countPartialSignatures(t *testing.T, sdk *client.Client) (count uint64) {
	fleet, err := sdk.GetStatus(t.Context())
	if !assert.NoError(t, err) {
		return 0
	}
	for _, node := range fleet.Nodes {
		count += node.Counters.Signatures
	}
	return count
}

func TestRollingRestartUnderBenchRefusesNoRequest(t *testing.T) {
	s, cluster := startLocalCluster(t, "--refresh-interval 10s")
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()

	// A run has a fixed duration, so a slow machine needs several runs for all restarts.
	for node := 0; node < cluster.GetNodeCount(); {
		var bench errgroup.Group
		var isBenchFinished atomic.Bool
		var summary loadgen.Summary
		initialCount := countPartialSignatures(t, sdk)
		bench.Go(func() error {
			defer isBenchFinished.Store(true)
			stdout, err := s.tryCommand("bench --json --rate 30 --duration 10s --keys 30 --key-file keys")
			if err != nil {
				return err
			}
			return json.Unmarshal([]byte(stdout), &summary)
		})
		require.Eventually(t, func() bool { return isBenchFinished.Load() || countPartialSignatures(t, sdk) > initialCount }, waitTimeout, pollInterval)
		firstNode := node
		for ; node < cluster.GetNodeCount() && !isBenchFinished.Load(); node++ {
			s.runCommand("node drain %d", node)
			s.runCommand("cluster stop-node --dir cluster %d", node)
			s.runCommand("cluster start-node --dir cluster %d", node)
		}
		require.NoError(t, bench.Wait())
		require.Greater(t, node, firstNode, "no node restarted during the run")
		require.Zero(t, summary.RefusedCount, "%v", summary)
		require.EqualValues(t, 300, summary.SignCount)
	}
	s.runCommand("fleet wait --all")
}

func TestForcedReplacementIsRepairedWhenTheOtherMembersReturn(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("bip340")
	killNodes(t, cluster, 0, 1, 2)
	s.requireFailure("add --force", "node replace 3")
	require.True(t, cluster.IsRunning(3))

	s.requireFailure("may still take effect", "node replace 3 --force")
	s.requireFailure("dilmun status", "sign %s --message-hex %s", key.KeyID, testDigest)
	s.runCommand("node replace 3 --withdraw")
	require.ElementsMatch(t, []int{3, 4, 5, 6}, s.signAndVerify(key, key.PublicKey, "").Signers)

	s.requireFailure("may still take effect", "node replace 3 --force")
	for node := range 3 {
		s.runCommand("cluster start-node --dir cluster %d", node)
	}
	s.runCommand("node replace 3 --force")
	s.requireFailure("already applied", "node replace 3 --withdraw")
	s.runCommand("cluster start-node --dir cluster 3")
	s.runCommand("fleet wait --all")
	killNodes(t, cluster, 4, 5, 6)
	require.ElementsMatch(t, []int{0, 1, 2, 3}, s.signAndVerify(key, key.PublicKey, "").Signers)
}
