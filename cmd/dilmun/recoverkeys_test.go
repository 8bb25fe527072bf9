package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// waitForRemedy returns the first match of pattern in the node's remedy.
func (s shell) waitForRemedy(node int, pattern string) (match string) {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		match = regexp.MustCompile(pattern).FindString(s.getStatus().Nodes[node].Remedy)
		return match != ""
	}, 2*time.Minute, 100*time.Millisecond, "the remedy of node %d lacks %s", node, pattern)
	return match
}

func TestOneOrderRecoversTheMemberKeysOfFourLostLogs(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	s.runOrder("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	require.Eventually(t, func() bool {
		receipts := sdk.FetchTopologyReceipts(t.Context())
		return seat.Full.Filter(func(i seat.Index) bool { return receipts[i].IsLogged && receipts[i].ID == receipts[0].ID }) == seat.Full
	}, time.Minute, 100*time.Millisecond)
	killNodes(t, cluster, 4, 5, 6)
	readMemberKey := func(node int) string {
		output, err := os.ReadFile(cluster.GetLogPath(node))
		require.NoError(t, err)
		matches := regexp.MustCompile(`"member_key":"([0-9a-f]{64})"`).FindAllSubmatch(output, -1)
		require.NotEmpty(t, matches)
		return fmt.Sprintf("%d:%s", node, matches[len(matches)-1][1])
	}
	var memberKeys []string
	for node := range seat.Count {
		memberKeys = append(memberKeys, readMemberKey(node))
	}
	require.Eventually(t, func() bool {
		_, err := s.tryCommand("key refresh %s", key.KeyID)
		return err == nil
	}, 2*time.Minute, 100*time.Millisecond)
	for node := range seat.Threshold {
		require.Eventually(t, func() bool { return readMemberKey(node) != memberKeys[node] }, time.Minute, 100*time.Millisecond)
	}
	killNodes(t, cluster, 0, 1, 2, 3)
	for node := range seat.Count {
		if node < seat.Threshold {
			require.NoError(t, os.Remove(filepath.Join(cluster.GetDataDirectory(node), "log.db")))
			require.NoError(t, os.Remove(filepath.Join(cluster.GetDataDirectory(node), "shards", "log-copy.db")))
			require.NoError(t, os.Remove(filepath.Join(cluster.GetDataDirectory(node), "shards", "chunks", "signed-snapshot")))
		}
		s.runCommand("cluster start-node --dir cluster %d", node)
	}

	s.waitForRemedy(0, "fleet recover --member-key")
	s.requireFailure("has the member keys of nodes [0 1 2 3]", "fleet recover")
	for node := range seat.Count {
		memberKeys[node] = readMemberKey(node)
	}
	const order = "fleet recover --member-key "
	s.requireFailure("is not NODE:KEY", "%s0:KEY", order)
	s.requireFailure("is not NODE:KEY", "%s0:%064x", order, 0)
	s.requireFailure("repeats node 0", "%s%s,%[2]s", order, memberKeys[0])
	s.requireFailure("lacks the member key of node 6", "%s%s", order, strings.Join(memberKeys[:6], ","))
	s.proposeOrder("%s%s", order, strings.Join(memberKeys, ","))
	require.Contains(t, s.runCommand("fleet submit %s", s.approveProposal("alice", "bob")), "RECOVER the member keys of group 0: node 0 has "+memberKeys[0][2:])
	for node := range seat.Count {
		s.waitForState(node, client.NodeCurrent)
	}
	s.signAndVerify(key, key.PublicKey, "")
	s.createKey("ed25519")
	require.Contains(t, s.runCommand("%s%s", order, memberKeys[0]), "No group that answers waits")
}
