package scenario

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// markUnreadable marks blocks of a stopped node.
type markUnreadable func(c *cluster, node *simulator.Node)

func markKeystoreBlocks(blockIndexes ...int) markUnreadable {
	return func(c *cluster, node *simulator.Node) {
		for _, index := range blockIndexes {
			require.NoError(c.t, node.Disk.MarkUnreadable(filepath.Join(simulator.KeystoreDirectory, keystore.FileName), index))
		}
	}
}

func listUnreadableCases() map[string]markUnreadable {
	const memberKeyBlock, counterBlock, firstShardBlock = 2, 4, 6
	cases := map[string]markUnreadable{
		"chunks": func(c *cluster, node *simulator.Node) {
			for _, name := range c.listChunkFiles(node) {
				require.NoError(c.t, node.Disk.MarkUnreadable(filepath.Join(simulator.ChunkDirectory, name), 0))
			}
		},
		"shard file and identity": func(c *cluster, node *simulator.Node) {
			for _, name := range []string{shardstore.GetFileName(c.keyID.Shard), "shards.identity"} {
				require.NoError(c.t, node.Disk.MarkUnreadable(filepath.Join(simulator.ShardDirectory, name), 0))
			}
		},
		"empty member key slot": func(c *cluster, node *simulator.Node) {
			content, err := vfs.ReadFile(node.Disk, filepath.Join(simulator.KeystoreDirectory, keystore.FileName), 1<<20)
			require.NoError(c.t, err)
			markKeystoreBlocks(memberKeyBlock+int(min(content[memberKeyBlock*vfs.BlockSize], 1)))(c, node)
		},
	}
	for slot := range 2 {
		cases[fmt.Sprint("counter slot ", slot)] = markKeystoreBlocks(counterBlock + slot)
		cases[fmt.Sprint("sealing key slot ", slot)] = func(c *cluster, node *simulator.Node) {
			markKeystoreBlocks(firstShardBlock+2*int(c.keyID.Shard)+slot)(c, node)
		}
	}
	return cases
}

func TestMemberRepairsAnUnreadableBlockAtItsStart(t *testing.T) {
	for name, mark := range listUnreadableCases() {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			c.AdvanceTime(snapshotDelay)
			node := c.Nodes[3]
			node.Kill()
			mark(c, node)
			node.Start()
			c.waitForState(node, member.StateCurrent)
			c.requireRecovery()
			c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
		})
	}
}

// With 3 peers there is no repair and no rejoin, and only the witness proves the member. No peer has its chunks.
func TestGroupOfFourSignsAfterAPassingReadError(t *testing.T) {
	for name, mark := range listUnreadableCases() {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			c.AdvanceTime(snapshotDelay)
			node := c.Nodes[3]
			node.Kill()
			c.waitForLeader(append(c.Nodes[:3:3], c.Nodes[4:]...)...).CreateKeys(keyid.Ed25519, 1)
			c.AdvanceTime(snapshotDelay)
			killNodes(c.Nodes[4:]...)
			mark(c, node)
			for range 2 {
				node.Kill()
				node.Start()
				c.AdvanceTime(20 * time.Second)
			}
			node.Disk.ClearUnreadable()
			c.waitForState(node, member.StateCurrent)
			c.waitForLeader(c.Nodes[:4]...)
			c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
		})
	}
}

func TestRestartsBeforeAChunkIsFetchedKeepTheWitness(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[4:]...)
	c.waitForLeader(c.Nodes[:4]...)
	c.AdvanceTime(snapshotDelay)
	killNodes(c.Nodes[:4]...)
	node := c.Nodes[3]
	node.Disk.RemoveDirectory(simulator.ChunkDirectory)
	for range 3 {
		node.Start()
		c.AdvanceTime(time.Second)
		node.Kill()
	}
	startNodes(c.Nodes[:4]...)
	c.waitForState(node, member.StateCurrent)
	c.waitForLeader(c.Nodes[:4]...)
	c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
}
