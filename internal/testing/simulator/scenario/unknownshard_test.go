package scenario

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// startBesideUnreadableShard returns a recovered group, and the node that cannot read its file of the next new shard at path.
func startBesideUnreadableShard(t *testing.T) (*cluster, *simulator.Node, string) {
	c := startUncheckedCluster(t)
	followers, shardCount := c.listFollowers(), len(c.GetCertifiedState().Shards)
	survivors, lost := followers[3:], append(followers[:3:3], c.GetLeader())
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		for _, entry := range listEntries(message) {
			if entry.Record != nil {
				c.IsolateSeats(getSeats(survivors...))
			}
		}
		return true
	})
	c.UpdateTopology(func(next *topology.Topology) { next.Settings.SpareShards++ })
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the new shard", func() bool { return len(c.GetCertifiedState().Shards) > shardCount })
	c.AdvanceTime(3 * time.Second)
	killNodes(c.Nodes[:]...)
	node, path := lost[0], filepath.Join(simulator.ShardDirectory, shardstore.GetFileName(uint32(shardCount)))
	require.NoError(t, node.Disk.MarkUnreadable(path, 0))
	c.orderAdoption(c.deleteLogs(lost...), lost...)
	c.AdvanceTime(time.Minute)
	return c, node, path
}

func TestKeyGenerationDoesNotOverwriteAnUnreadableShardOfALostLog(t *testing.T) {
	for name, isRemoved := range map[string]bool{"the error passes": false, "the operator removes the file": true} {
		t.Run(name, func(t *testing.T) {
			c, node, path := startBesideUnreadableShard(t)
			if isRemoved {
				require.NoError(t, node.Disk.Remove(path))
			}
			node.Disk.ClearUnreadable()
			c.AdvanceTime(2 * time.Minute)
			hasArchive, err := shardstore.HasArchiveFiles(node.Disk, simulator.ShardDirectory)
			require.NoError(t, err)
			require.Equal(t, !isRemoved, hasArchive)
			node.CreateKeys(keyid.Ed25519, 1)
		})
	}
}

func TestStatusNamesTheFileThatStopsKeyGeneration(t *testing.T) {
	c, node, path := startBesideUnreadableShard(t)
	require.Contains(t, fmt.Sprintf("%+v", node.GetStatus()), filepath.Base(path))
	require.True(t, hasAlert(node, member.AlertKeyGenerationBlocked))
	node.Disk.ClearUnreadable()
	c.WaitUntil(2*time.Minute, "the end of the alert", func() bool { return !hasAlert(node, member.AlertKeyGenerationBlocked) })
}
