package simulator

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

// The layout of a shard file, from docs/storage.md.
const (
	shardHeaderSize  = 44
	updateKeyOffset  = 8
	offeredKeyOffset = 40
	sharesOffset     = 72
)

type epochID struct {
	shard uint32
	epoch uint64
}

// epochRecord is what the members have stored and acknowledged of one epoch.
type epochRecord struct {
	shares        [seat.Count][]byte
	acknowledgers seat.Set
}

type storedSnapshot struct {
	writer seat.Index
	hash   [32]byte
}

// shardVersion is a shard file that was once written. Its blocks may remain on
// the disk, so it is readable for as long as its key is.
type shardVersion struct {
	epochID
	key keystore.SealingKey
}

// diskAudit is the checker's knowledge of one machine's disks.
type diskAudit struct {
	versions []shardVersion
	// acknowledgedEpochs holds, by shard, the last epoch checked since the member was opened.
	acknowledgedEpochs map[uint32]uint64
	// damagedShards holds the shards that were damaged and not written since.
	damagedShards map[uint32]bool
}

func (a *diskAudit) resetAcknowledgements() { a.acknowledgedEpochs = map[uint32]uint64{} }

func (a *diskAudit) recordDamage(shard uint32) {
	if a.damagedShards == nil {
		a.damagedShards = map[uint32]bool{}
	}
	a.damagedShards[shard] = true
}

// auditedFS shows each shard file that a node writes to the checker.
type auditedFS struct {
	vfs.FS
	node *Node
}

type auditedFile struct {
	vfs.File
	node  *Node
	shard uint32
}

func (f auditedFS) CreateFile(path string) (vfs.File, error) {
	file, err := f.FS.CreateFile(path)
	var shard uint32
	if count, _ := fmt.Sscanf(filepath.Base(path), "shard-%d.", &shard); err == nil && count == 1 {
		file = auditedFile{File: file, node: f.node, shard: shard}
	}
	return file, err
}

func (f auditedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.node.group.checker.observeShardFile(f.node, f.shard, data)
	return f.File.WriteAt(data, offset)
}

// auditedStore shows each state snapshot that a node writes to the checker.
type auditedStore struct {
	kv.Store
	node *Node
}

func (s auditedStore) Commit(writes []kv.Write) error {
	c := s.node.group.checker
	for _, write := range writes {
		c.observeStoredSnapshot(s.node, write)
	}
	return s.Store.Commit(writes)
}

func (c *checker) getEpochRecord(id epochID) *epochRecord {
	if c.epochs[id] == nil {
		c.epochs[id] = &epochRecord{}
	}
	return c.epochs[id]
}

func (c *checker) observeShardFile(node *Node, shard uint32, file []byte) {
	if node.Keystore == nil {
		return
	}
	additionalData := binary.BigEndian.AppendUint32(slices.Clone(file[:shardHeaderSize]), shard)
	for _, key := range node.Keystore.GetSealingKeys(shard) {
		block, err := aes.NewCipher(key[:])
		c.group.requireNoError(err)
		aead, err := cipher.NewGCMWithRandomNonce(block)
		c.group.requireNoError(err)
		if plaintext, err := aead.Open(nil, nil, file[shardHeaderSize:], additionalData); err == nil {
			id := epochID{shard: shard, epoch: binary.BigEndian.Uint64(plaintext)}
			c.checkShares(node.Seat, id, plaintext[sharesOffset:])
			if c.onShardFile != nil {
				c.onShardFile(node, shard, &shardstore.Shard{
					Epoch: id.epoch, UpdateKey: [32]byte(plaintext[updateKeyOffset:]), OfferedKey: [32]byte(plaintext[offeredKeyOffset:]), Shares: plaintext[sharesOffset:],
				})
			}
			if id.epoch > 0 {
				node.audit.versions = append(node.audit.versions, shardVersion{epochID: id, key: key})
			}
			return
		}
	}
	c.reportViolation("P3: seat %d wrote a file for shard %d that is not sealed under a key in its keystore", node.Seat, shard)
}

// checkShares requires one share per seat and epoch, which differs from that of the previous epoch unless it is erased.
func (c *checker) checkShares(holder seat.Index, id epochID, shares []byte) {
	if id.epoch == 0 {
		return
	}
	record := c.getEpochRecord(id)
	if known := record.shares[holder]; known != nil && !bytes.Equal(known, shares) {
		c.reportViolation("P1: seat %d stored two different share vectors for shard %d, epoch %d", holder, id.shard, id.epoch)
	}
	record.shares[holder] = shares
	previous := c.getEpochRecord(epochID{shard: id.shard, epoch: id.epoch - 1}).shares[holder]
	for offset := 0; offset < len(previous); offset += keyring.ShareSize {
		share := [keyring.ShareSize]byte(shares[offset:])
		if share != [keyring.ShareSize]byte{} && share == [keyring.ShareSize]byte(previous[offset:]) {
			c.reportViolation("P7: epoch %d of shard %d left a share of seat %d unchanged", id.epoch, id.shard, holder)
		}
	}
}

func (c *checker) observeAcknowledgement(node *Node, heartbeat *member.Heartbeat) {
	if heartbeat.SettledIndex > heartbeat.Certified.Index || heartbeat.SettledIndex > c.state.Index {
		c.reportViolation("P2: seat %d acknowledged index %d, which is not certified", node.Seat, heartbeat.SettledIndex)
		return
	}
	if heartbeat.BaseIndex > 0 && !c.hasCompacted {
		c.hasCompacted = true
		c.group.CountMark("log compacted")
	}
	if heartbeat.SettledIndex >= c.settledIndexes[node.Seat] {
		c.settledIndexes[node.Seat] = heartbeat.SettledIndex
	}
	for _, shard := range c.history[heartbeat.SettledIndex].shards {
		if shard.Epoch <= node.audit.acknowledgedEpochs[shard.Shard] || slices.Contains(heartbeat.Missing, shard.Shard) {
			continue
		}
		node.audit.acknowledgedEpochs[shard.Shard] = shard.Epoch
		c.checkDisk(node, epochID{shard: shard.Shard, epoch: shard.Epoch})
		c.addAcknowledger(node.Seat, epochID{shard: shard.Shard, epoch: shard.Epoch})
	}
}

// observeFailedResponder counts a member that answered a client and then failed
// before its heartbeat left. It is counted only for what it has durably stored and erased.
func (c *checker) observeFailedResponder(call *Call, index uint64) {
	node := call.node
	disk := node.Disk.Clone()
	disk.CutPower()
	disk.Restart()
	for _, key := range call.Keys {
		id := epochID{shard: key.ID.Shard, epoch: key.Epoch}
		if stored, err := node.readShardFrom(disk.Clone(), id.shard); err == nil && stored.Epoch >= id.epoch && len(c.listUnerasedEpochs(node, disk, id)) == 0 {
			c.addAcknowledger(node.Seat, id)
		}
	}
	keys, err := keystore.Open(disk, KeystoreDirectory, keystore.Options{})
	c.group.requireNoError(err)
	rows, err := memkv.Open(disk, LogStorePath)
	c.group.requireNoError(err)
	store, err := grouplog.OpenStore(rows, keys, codec.ComputeDigest("identity", c.group.GetScope(), node.Seat))
	c.group.requireNoError(err)
	if store.GetCertifiedIndex() >= index {
		c.settledIndexes[node.Seat] = max(c.settledIndexes[node.Seat], index)
	}
}

func (c *checker) addAcknowledger(holder seat.Index, last epochID) {
	for epoch := last.epoch; epoch > 0; epoch-- {
		record := c.getEpochRecord(epochID{shard: last.shard, epoch: epoch})
		record.acknowledgers = record.acknowledgers.With(holder)
	}
}

// listUnerasedEpochs returns the epochs before id whose sealing key is in the raw keystore on disk.
func (c *checker) listUnerasedEpochs(node *Node, disk vfs.FS, id epochID) (epochs []uint64) {
	rawKeystore, err := vfs.ReadFile(disk, filepath.Join(KeystoreDirectory, keystore.FileName), maxFileSize)
	c.group.requireNoError(err)
	for _, version := range node.audit.versions {
		if version.shard == id.shard && version.epoch < id.epoch && bytes.Contains(rawKeystore, version.key[:]) {
			epochs = append(epochs, version.epoch)
		}
	}
	return epochs
}

// checkDisk cuts the power of a copy of the disks. The acknowledged epoch must
// survive (P2), and the raw keystore must hold no key of an earlier one (P3).
func (c *checker) checkDisk(node *Node, acknowledged epochID) {
	disk := node.Disk.Clone()
	disk.CutPower()
	disk.Restart()
	for _, epoch := range c.listUnerasedEpochs(node, disk, acknowledged) {
		c.reportViolation("P3: seat %d acknowledged epoch %d of shard %d and can still decrypt epoch %d",
			node.Seat, acknowledged.epoch, acknowledged.shard, epoch)
	}
	stored, err := node.readShardFrom(disk, acknowledged.shard)
	switch {
	case err == nil && stored.Epoch >= acknowledged.epoch:
		delete(node.audit.damagedShards, acknowledged.shard)
	case err == nil || !node.audit.damagedShards[acknowledged.shard]:
		c.reportViolation("P2: seat %d acknowledged epoch %d of shard %d, which is not durable: %v", node.Seat, acknowledged.epoch, acknowledged.shard, err)
	}
}
