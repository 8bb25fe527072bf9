package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Sizes from the formats in docs/storage.md.
const (
	keystoreBlockSize = 4096
	slotPayloadOffset = 20
	shardHeaderSize   = 44
	shardNonceSize    = 12
	shardSharesOffset = 8 + 32 + 32
	shareSize         = 32
)

// zeroShare is the share of a deleted key.
var zeroShare = make([]byte, shareSize)

type shardLocation struct{ node, shard int }

type shardVersion struct{ file, shares []byte }

func getShardFileName(shard int) string { return fmt.Sprintf("data/shards/shard-%04d.sealed", shard) }

// openShardFile tries the key of every keystore slot, and returns the plaintext or nil.
func openShardFile(file, keystore []byte, shard int) []byte {
	if len(file) < shardHeaderSize+shardNonceSize {
		return nil
	}
	additionalData := binary.BigEndian.AppendUint32(slices.Clone(file[:shardHeaderSize]), uint32(shard))
	nonce, ciphertext := file[shardHeaderSize:][:shardNonceSize], file[shardHeaderSize+shardNonceSize:]
	for slot := range slices.Chunk(keystore, keystoreBlockSize) {
		if len(slot) < slotPayloadOffset+32 {
			continue
		}
		block, _ := aes.NewCipher(slot[slotPayloadOffset:][:32]) // cannot fail with 32 bytes
		aead, _ := cipher.NewGCM(block)
		if plaintext, err := aead.Open(nil, nonce, ciphertext, additionalData); err == nil && len(plaintext) >= shardSharesOffset {
			return plaintext
		}
	}
	return nil
}

// readShard returns the epoch on a node's disk (0 if no file opens) and the keystore, and keeps a copy of the file.
// The caller holds diskMutex.
func (c *cluster) readShard(location shardLocation) (epoch uint64, keystore []byte) {
	for range 3 { // a refresh between the two reads erases the file's key
		file, _ := os.ReadFile(c.getNodePath(location.node, getShardFileName(location.shard)))
		keystore, _ = os.ReadFile(filepath.Join(c.getKeystorePath(location.node), "keystore"))
		if plaintext := openShardFile(file, keystore, location.shard); plaintext != nil {
			epoch = binary.BigEndian.Uint64(plaintext)
			if c.shardVersions[location] == nil {
				c.shardVersions[location] = map[uint64]shardVersion{}
			}
			c.shardVersions[location][epoch] = shardVersion{file, plaintext[shardSharesOffset:]}
			break
		}
	}
	return epoch, keystore
}

// hashMemberKey returns a hash of the current member key in a node's keystore, or "" if no slot has one.
func (c *cluster) hashMemberKey(node int) (hash string) {
	keystore, _ := os.ReadFile(filepath.Join(c.getKeystorePath(node), "keystore"))
	if len(keystore) < 4*keystoreBlockSize {
		return ""
	}
	var latestSequence uint64
	for slot := range slices.Chunk(keystore[2*keystoreBlockSize:4*keystoreBlockSize], keystoreBlockSize) {
		if sequence := binary.BigEndian.Uint64(slot[slotPayloadOffset-8:]); sequence > latestSequence {
			latestSequence, hash = sequence, hashMessage(slot[slotPayloadOffset:][:32])[:16]
		}
	}
	return hash
}

func (c *cluster) readStoredEpoch(node int, keyID string) uint64 {
	c.diskMutex.Lock()
	defer c.diskMutex.Unlock()
	epoch, _ := c.readShard(shardLocation{node, getShardID(keyID).shard})
	return epoch
}

// inspectDisks counts the members that store at least epoch of the key's shard, those among them whose keystore
// opens no copy of a version before epoch, and the nonzero shares that are equal to one of an earlier version.
func (c *cluster) inspectDisks(keyID string, epoch uint64) event {
	c.diskMutex.Lock()
	defer c.diskMutex.Unlock()
	id := getShardID(keyID)
	e := event{Op: "inspect_disks", KeyID: keyID, Epoch: epoch}
	for _, node := range listMembers(id.group) {
		location := shardLocation{node, id.shard}
		storedEpoch, keystore := c.readShard(location)
		if storedEpoch == 0 || storedEpoch < epoch {
			continue
		}
		e.StoredCount++
		isErased := true
		shares := c.shardVersions[location][storedEpoch].shares
		for slot, share := range slices.Collect(slices.Chunk(shares, shareSize)) {
			if bytes.Equal(share, zeroShare) {
				e.ZeroSlots = append(e.ZeroSlots, slot)
			}
		}
		for earlierEpoch, version := range c.shardVersions[location] {
			if earlierEpoch >= epoch {
				continue
			}
			e.Count++
			isErased = isErased && openShardFile(version.file, keystore, id.shard) == nil
			for offset := 0; offset+shareSize <= min(len(shares), len(version.shares)); offset += shareSize {
				if share := shares[offset:][:shareSize]; bytes.Equal(share, version.shares[offset:][:shareSize]) && !bytes.Equal(share, zeroShare) {
					e.UnchangedCount++
				}
			}
		}
		if isErased {
			e.ErasedCount++
		}
	}
	return e
}

// collectAuditLog records the node's new audit lines. It runs before its data directory is removed, and at the end.
func (c *cluster) collectAuditLog(node int) {
	c.diskMutex.Lock()
	defer c.diskMutex.Unlock()
	if c.auditLines[node] == nil {
		c.auditLines[node] = map[string]bool{}
	}
	paths, err := filepath.Glob(c.getNodePath(node, "data/audit/*"))
	c.requireSuccess(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		c.requireSuccess(err)
		for line := range strings.Lines(string(content)) {
			var record struct {
				Time           time.Time
				Credential     string
				RequestID      string `json:"request_id"`
				KeyID          string `json:"key_id"`
				MessageSHA256  string `json:"message_sha256"`
				Epoch          uint64
				Outcome, Event string
				LogIndex       uint64 `json:"log_index"`
			}
			// A line that does not parse is skipped; the checker then reports its record as missing.
			if c.auditLines[node][line] || json.Unmarshal([]byte(line), &record) != nil {
				continue
			}
			c.auditLines[node][line] = true
			c.addEvent(event{Op: "audit", End: time.Duration(record.Time.UnixNano()), Node: node, Credential: record.Credential,
				RequestID: record.RequestID, KeyID: record.KeyID, Detail: record.MessageSHA256, Epoch: record.Epoch, Observed: record.Outcome,
				Label: record.Event, LogIndex: record.LogIndex})
		}
	}
}

func listMembers(group int) []int {
	members := make([]int, groupSize)
	for seat := range members {
		members[seat] = group*groupSize + seat
	}
	return members
}
