package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// readLastMemberKey returns the last member_key in the node's output.
func readLastMemberKey(t *testing.T, cluster *localcluster.Cluster, node int) string {
	output, err := os.ReadFile(cluster.GetLogPath(node))
	require.NoError(t, err)
	parts := strings.Split(string(output), `"member_key":"`)
	key, _, _ := strings.Cut(parts[len(parts)-1], `"`)
	return key
}

// retryCommand repeats command until it succeeds.
func (s shell) retryCommand(command string) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		_, err := s.tryCommand("%s", command)
		assert.NoError(t, err)
	}, time.Minute, 100*time.Millisecond)
}

// rotateMemberKeys returns once nodes 0 to 3 have logged new member keys.
func (s shell) rotateMemberKeys(cluster *localcluster.Cluster, key keyResult) {
	var formerKeys []string
	for node := range seat.Threshold {
		formerKeys = append(formerKeys, readLastMemberKey(s.t, cluster, node))
	}
	s.retryCommand("key refresh " + key.KeyID)
	for node, formerKey := range formerKeys {
		require.Eventually(s.t, func() bool { return readLastMemberKey(s.t, cluster, node) != formerKey }, time.Minute, 100*time.Millisecond, "node %d logs no new member_key", node)
	}
}

func TestCheckpointLeavesTheLostBranchAfterAKeyRecovery(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	killNodes(t, cluster, 4, 5, 6)
	s.rotateMemberKeys(cluster, key)
	operator, err := provision.OpenOperator(s.getPath("cluster"))
	require.NoError(t, err)
	lost := operator.Topology.Groups[0].Checkpoint
	lost.Version = 100
	for node := range seat.Threshold {
		lost.Keys[node] = roster.Key{byte(node), 1}
	}
	_, err = operator.AdvanceCheckpoints([]roster.Roster{lost})
	require.NoError(t, err)
	require.NoError(t, operator.Close())
	killNodes(t, cluster, 0, 1, 2, 3)
	for node := range seat.Threshold {
		for _, name := range []string{"log.db", "shards/log-copy.db", "shards/chunks/signed-snapshot"} {
			require.NoError(t, os.Remove(filepath.Join(cluster.GetDataDirectory(node), name)))
		}
	}
	for node := range seat.Count {
		s.runCommand("cluster start-node --dir cluster %d", node)
	}
	s.waitForRemedy(0, "fleet recover --member-key")
	order := "fleet recover --allow-earlier-checkpoint"
	for node := range seat.Count {
		order += fmt.Sprintf(" --member-key %d:%s", node, readLastMemberKey(t, cluster, node))
	}
	s.runCommand("%s", order)
	// The checkpoint moves once 4 members have logged the key recovery.
	require.Eventually(t, func() bool {
		output, _ := s.tryCommand("fleet checkpoint")
		return strings.Contains(output, "1 of 1 groups")
	}, time.Minute, 100*time.Millisecond)
	for node := range seat.Count {
		s.waitForState(node, client.NodeCurrent)
	}
	s.signAndVerify(key, key.PublicKey, "")
	s.createKey("ed25519")
}

func TestMemberKeyIsLoggedAtEveryLogLevel(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	killNodes(t, cluster, 0)
	path := s.getPath("cluster/nodes/0/node.toml")
	config, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("log_level = 'error'\n"), config...), 0o600))
	s.runCommand("cluster start-node --dir cluster 0")
	s.waitForState(0, client.NodeCurrent)
	s.rotateMemberKeys(cluster, key)
}

func TestImportVerifiesALogFromBeforeTheCheckpoint(t *testing.T) {
	s, cluster := startLocalCluster(t, "--refresh-interval 10s")
	key := s.createKey("ed25519")
	s.rotateMemberKeys(cluster, key)
	s.retryCommand("fleet checkpoint")
	killNodes(t, cluster, 6)
	command := "node restore-keys 6 " + filepath.Join(cluster.GetDataDirectory(6), "log.db")
	s.retryCommand(command)
	s.rotateMemberKeys(cluster, key)
	s.retryCommand("fleet checkpoint")
	s.runCommand("%s", command)
}
