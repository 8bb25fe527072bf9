package main

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestDemoVerifiesAndCleansUp(t *testing.T) {
	s := newClusterShell(t)
	steps := runJSON[object](s, "demo")
	require.Equal(t, object{"step": "done", "signature_count": float64(3 * demoKeysPerScheme * len(keyid.Schemes))}, steps[len(steps)-1])
	entries, err := os.ReadDir(s.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestClusterKeepsKeysThroughRestarts(t *testing.T) {
	s, cluster := startLocalCluster(t, "--nodes 14")
	keys := runJSON[keyResult](s, "key create --scheme ed25519 --count 100")
	require.Len(t, keys, 100)
	require.ElementsMatch(t, keys, runJSON[keyResult](s, "key list"))

	pid, err := cluster.GetPID(9)
	require.NoError(t, err)
	pidText, err := os.ReadFile(s.getPath("cluster/nodes/9/node.pid"))
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(pid), strings.TrimSpace(string(pidText)))
	require.DirExists(t, s.getPath("cluster/keystores/9"))
	s.requireFailure("already running", "cluster start-node --dir cluster 9")

	require.NoError(t, cluster.PauseNode(9))
	require.Equal(t, client.NodeUnreachable, s.getStatus().Nodes[9].State)
	s.runCommand("cluster down --dir cluster")
	for node := range cluster.GetNodeCount() {
		require.False(t, cluster.IsRunning(node))
	}
	require.Contains(t, s.runCommand("status"), "0 of 14 nodes are current")

	s.runCommand("cluster up --dir cluster")
	for _, key := range []keyResult{keys[0], keys[50], keys[99]} {
		s.signAndVerify(key, key.PublicKey, "")
	}
}

func TestStatusWorksWithoutAQuorum(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("bip340")
	killNodes(t, cluster, 0)
	s.runCommand("key refresh %s", key.KeyID)
	s.runCommand("node drain 1")
	killNodes(t, cluster, 1)
	s.requireFailure("4 other current members, expected at least 5", "node drain 2 --timeout 1s")
	killNodes(t, cluster, 2, 3)

	report := s.getStatus()
	require.Equal(t, client.NodeUnreachable, report.Nodes[0].State)
	require.Positive(t, report.Nodes[0].PendingUpdates)
	require.Equal(t, 3, report.Groups[0].ReachableCount)
	require.Contains(t, s.runCommand("status"), "(no quorum)")
	s.requireFailure("dilmun status", "sign %s --message-hex %s", key.KeyID, testDigest)

	s.requireFailure("add --force", "node replace 0")
	require.FileExists(t, s.getPath("cluster/keystores/0/keystore"))
	for _, node := range []int{0, 1} {
		s.runCommand("cluster start-node --dir cluster %d", node)
		s.waitForState(node, client.NodeCurrent)
	}
	s.signAndVerify(key, key.PublicKey, "")
}

func TestEmptiedAndReplacedNodesSignAgain(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	killNodes(t, cluster, 0, 1)
	for _, directory := range []string{"nodes/0/data", "nodes/1", "keystores/1"} {
		require.NoError(t, os.RemoveAll(s.getPath("cluster", directory)))
	}
	s.requireFailure("dilmun node replace 1", "cluster start-node --dir cluster 1")
	s.runCommand("node declare-lost 1")
	s.runCommand("node replace 1")
	s.runCommand("node replace 2")
	require.False(t, cluster.IsRunning(2))
	for node := range 3 {
		s.runCommand("cluster start-node --dir cluster %d", node)
	}
	s.runCommand("fleet wait --all")
	killNodes(t, cluster, 4, 5, 6)
	require.ElementsMatch(t, []int{0, 1, 2, 3}, s.signAndVerify(key, key.PublicKey, "").Signers)
}

func TestExpiredNodeIsFlaggedUntilReadmitted(t *testing.T) {
	s, cluster := startLocalCluster(t, "--refresh-interval 4s --max-absence 6s")
	killNodes(t, cluster, 5)
	s.waitForState(5, client.NodeExpired)
	require.Contains(t, s.runCommand("status"), "dilmun node readmit 5")

	s.runCommand("cluster start-node --dir cluster 5")
	require.Equal(t, client.NodeExpired, s.getStatus().Nodes[5].State)
	s.runCommand("node readmit 5")
	s.waitForState(5, client.NodeCurrent)
}

func TestReplaceOrderNamesTheNewestRosterAlsoWithoutAQuorum(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	s.runCommand("key refresh %s", s.createKey("ed25519").KeyID)
	s.runCommand("node replace 0")
	killNodes(t, cluster, 1, 2, 3)
	s.requireFailure("may still take effect", "node replace 1 --force")
	_, signed := s.loadTopology()
	require.Positive(t, signed.GetMember(0).Replacement.Roster.Version)
	require.Equal(t, uint64(1), signed.GetMember(1).Replacement.Roster.Serials[0], "the second order's roster has the first replacement")
}

// After a recovery order, the log can lack the roster that an earlier order names.
func TestRepeatedReplaceOrderNamesThePresentRosterInPlaceOfALostOne(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	s.runCommand("key refresh %s", s.createKey("ed25519").KeyID)
	operator, err := provision.OpenOperator(s.getPath("cluster"))
	require.NoError(t, err)
	request, err := cluster.StageReplacement(operator.Manifest, 6)
	require.NoError(t, err)
	require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[6].Placement, false, false, roster.Roster{Version: 1000}))
	require.NoError(t, operator.Close())
	s.requireFailure("may still take effect", "fleet push")
	s.runCommand("node replace 6")
	_, signed := s.loadTopology()
	order := signed.GetMember(6).Replacement
	require.Equal(t, request.MemberKey, order.MemberKey)
	require.Positive(t, order.Roster.Version)
}
