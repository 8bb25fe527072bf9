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

func TestOrdersRecoverTheMemberKeysOfFourLostLogs(t *testing.T) {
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
		}
		s.runCommand("cluster start-node --dir cluster %d", node)
	}

	order := s.waitForRemedy(0, `node recover-keys \S+ [0-9a-f]{64}`)
	for node := range seat.Count {
		memberKeys[node] = readMemberKey(node)
	}
	arguments := strings.Join(memberKeys, " ")
	s.requireFailure("is not NODE:KEY", "%s 0:KEY", order)
	s.requireFailure("is not NODE:KEY", "%s 0:%064x", order, 0)
	s.requireFailure("lacks the member key of node 6", "%s %s", order, strings.Join(memberKeys[:6], " "))
	s.requireFailure("no member of group 0 waits", "node recover-keys 2020-01-01T00:00:00Z %064x %s", 1, arguments)
	s.proposeOrder("%s %s", order, arguments)
	require.Contains(t, s.runCommand("fleet submit %s", s.approveProposal("alice", "bob")), "RECOVER the member keys of group 0: node 0 has "+memberKeys[0][2:])
	recovery := order
	order = s.waitForRemedy(0, `node adopt-state \S+`)
	for node := range seat.Threshold {
		order += " " + strings.Fields(s.waitForRemedy(node, `adopt-state \S+ [0-9]:[0-9a-f]+`))[2]
	}
	s.runOrder("%s", order)
	for node := range seat.Count {
		s.waitForState(node, client.NodeCurrent)
	}
	s.signAndVerify(key, key.PublicKey, "")
	s.createKey("ed25519")
	s.requireFailure("needs no recovery", "%s %s", recovery, memberKeys[0])
}
