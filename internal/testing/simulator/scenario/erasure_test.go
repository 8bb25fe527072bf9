package scenario

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// searchDisk gives an adversary each version of the shard's file that was ever
// written to disk and that its keystore still opens.
func searchDisk(t *testing.T, recorded *adversary.Transcript, reader *simulator.Node, disk *memfs.FS, shard uint32) *adversary.Adversary {
	found, path := newAdversary(recorded), filepath.Join(simulator.ShardDirectory, shardstore.GetFileName(shard))
	for _, write := range disk.GetWriteHistory() {
		if !strings.HasPrefix(write.Path, strings.TrimSuffix(path, filepath.Ext(path))) {
			continue
		}
		reader.Disk = disk.Clone()
		require.NoError(t, reader.Disk.Remove(path))
		file, err := reader.Disk.CreateFile(path)
		require.NoError(t, err)
		_, err = file.WriteAt(write.Data, write.Offset)
		require.NoError(t, err)
		if stored, err := reader.ReadShard(shard); err == nil {
			found.AddShard(reader.Seat, shard, stored)
		}
	}
	found.DeriveSecrets()
	return found
}

func TestAcknowledgedMemberCanDeriveNoEarlierShare(t *testing.T) {
	// disks holds, by epoch, the member's disks at the instant of its first acknowledgement.
	disks := map[uint64]*memfs.FS{}
	var c *cluster
	var node *simulator.Node
	c, recorded := startRecordedCluster(t, onDemandSettings, func(p *simulator.Packet, message *member.Message) {
		if heartbeat := message.Heartbeat; heartbeat != nil && p.From == node && !slices.Contains(heartbeat.Missing, c.keyID.Shard) {
			if shard := c.GetCertifiedState().Shards[c.keyID.Shard]; heartbeat.SettledIndex >= shard.RecordIndex && disks[shard.Epoch] == nil {
				disks[shard.Epoch] = node.Disk.Clone()
			}
		}
	})
	leader, node := c.GetLeader(), c.listFollowers()[0]
	reader := node.CloneMachine()
	// Another member stays absent, so that every record is retained.
	c.listFollowers()[1].Kill()
	refreshKey := func(count int) {
		for range count {
			leader.RefreshKey(c.keyID)
		}
		node.Start()
		c.WaitUntil(recoveryTimeout, "the acknowledgement", func() bool { return disks[c.getEpoch()] != nil && node.GetState() == member.StateCurrent })
	}
	refreshKey(0)
	refreshKey(1) // It takes part.
	refreshKey(1)
	node.CutPower()
	refreshKey(1) // It catches up on one epoch, and then on several.
	node.CutPower()
	refreshKey(5)
	node.WipeDataDirectory()
	refreshKey(1) // It is repaired.
	refreshKey(1)
	require.GreaterOrEqual(t, len(disks), 7)

	var allShares [][]byte
	for epoch, disk := range disks {
		found := searchDisk(t, recorded, reader, disk, c.keyID.Shard)
		require.Equal(t, epoch, found.ListEpochs(node.Seat, c.keyID.Shard)[0], "the earliest derived epoch")
		for id := range found.Opened {
			require.Greater(t, id.Epoch, epoch, "the keys of epoch %d open an earlier record or deal", epoch)
		}
		allShares = append(allShares, found.GetShares(adversary.EpochID{Shard: c.keyID.Shard, Epoch: epoch}, node.Seat))
	}
	for _, write := range node.Disk.GetWriteHistory() {
		for share := range slices.Chunk(slices.Concat(allShares...), keyring.ShareSize) {
			require.False(t, bytes.Contains(write.Data, share), "%s received a plaintext share", write.Path)
		}
	}

	// Control: with the update key from before the 5 missed epochs, the same search finds their shares.
	reader.Disk = disks[4]
	earlier, err := reader.ReadShard(c.keyID.Shard)
	require.NoError(t, err)
	found := searchDisk(t, recorded, reader, disks[9], c.keyID.Shard)
	found.AddShard(node.Seat, c.keyID.Shard, &shardstore.Shard{UpdateKey: earlier.UpdateKey})
	found.DeriveSecrets()
	require.Subset(t, found.ListEpochs(node.Seat, c.keyID.Shard), []uint64{4, 5, 6, 7, 8, 9})
}
