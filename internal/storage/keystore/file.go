package keystore

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// fileKeystore implements Keystore on one file. No write targets the newest valid
// slot of a record, except to erase a sealing key whose sibling is retained.
type fileKeystore struct {
	fileSystem vfs.FS
	directory  string
	options    Options

	mutex sync.Mutex
	lock  io.Closer
	// file and records are nil after Close.
	file vfs.File
	// records holds pointers so that growing the slice copies no key.
	records []*record
	// isFileErased is set by EraseRemovedFile.
	isFileErased bool
	// block is the write buffer. It is zero between writes.
	block [vfs.BlockSize]byte
}

// getPayload returns the newest payload of a fixed record, or zeros after Close.
func (k *fileKeystore) getPayload(recordIndex int) *payload {
	if k.records == nil {
		return &payload{}
	}
	current := k.records[recordIndex]
	return &current[current.findNewestSlot()].payload
}

func (k *fileKeystore) checkOverwrite(file vfs.File) error {
	if k.options.AllowCopyOnWrite {
		return nil
	}
	return file.CheckOverwrite()
}

// writeBlock writes source to file without a sync, and leaves records unchanged.
func (k *fileKeystore) writeBlock(file vfs.File, recordIndex, slotIndex int, source *slot) error {
	if source.state == slotValid {
		encodeSlot(k.block[:], recordIndex, source)
		defer clear(k.block[:])
	}
	_, err := file.WriteAt(k.block[:], getSlotOffset(recordIndex, slotIndex))
	return err
}

// writeSlot durably replaces one slot with source, which is valid or empty.
func (k *fileKeystore) writeSlot(recordIndex, slotIndex int, source *slot) error {
	// An attribute or a reflink can be added while the file is open. The counter is no secret.
	if recordIndex != counterRecord {
		if err := k.checkOverwrite(k.file); err != nil {
			return fmt.Errorf("update keystore record %d: %w", recordIndex, err)
		}
	}
	target := &k.records[recordIndex][slotIndex]
	err := k.writeBlock(k.file, recordIndex, slotIndex, source)
	if err == nil {
		err = k.file.SyncData()
	}
	if err == nil {
		err = k.file.CheckLinked()
	}
	if err == nil {
		*target = *source
		return nil
	}
	// A key whose erasure failed stays listed, so that its owner retries.
	if source.state == slotValid {
		*target = slot{state: slotUnknown}
	}
	return fmt.Errorf("update keystore record %d: %w", recordIndex, err)
}

func (k *fileKeystore) eraseSlot(recordIndex, slotIndex int) error {
	if k.records[recordIndex][slotIndex].state == slotEmpty {
		return nil
	}
	return k.writeSlot(recordIndex, slotIndex, &slot{state: slotEmpty})
}

// updateRecord makes content the newest payload, returns its slot index, and
// zeroes content.
func (k *fileKeystore) updateRecord(recordIndex int, content *payload) (int, error) {
	defer clear(content[:])
	if k.file == nil {
		return 0, fmt.Errorf("update keystore in %s: %w", k.directory, fs.ErrClosed)
	}
	for len(k.records) <= recordIndex {
		k.records = append(k.records, new(record))
	}
	updated := slot{state: slotValid, payload: *content}
	defer clear(updated.payload[:])
	slotIndex := 0
	if newestIndex := k.records[recordIndex].findNewestSlot(); newestIndex >= 0 {
		slotIndex, updated.sequence = 1-newestIndex, k.records[recordIndex][newestIndex].sequence+1
	}
	return slotIndex, k.writeSlot(recordIndex, slotIndex, &updated)
}

func (k *fileKeystore) GetMemberKeys() (current, pending ed25519.PrivateKey) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.records == nil {
		return nil, nil
	}
	erase.Call(func() {
		content := k.getPayload(memberKeyRecord)
		if current = ed25519.NewKeyFromSeed(content[:ed25519.SeedSize]); content[pendingFlagOffset] != 0 {
			pending = ed25519.NewKeyFromSeed(content[ed25519.SeedSize:pendingFlagOffset])
		}
	})
	return current, pending
}

func (k *fileKeystore) SetMemberKeys(current, pending ed25519.PrivateKey) (err error) {
	erase.Call(func() { err = k.writeMemberKeys(current, pending) })
	return err
}

func (k *fileKeystore) writeMemberKeys(current, pending ed25519.PrivateKey) error {
	if len(current) != ed25519.PrivateKeySize || (len(pending) != 0 && len(pending) != ed25519.PrivateKeySize) {
		return fmt.Errorf("member keys have %d (current) and %d (pending) bytes, expected %d", len(current), len(pending), ed25519.PrivateKeySize)
	}
	var content payload
	copy(content[:], current[:ed25519.SeedSize])
	if len(pending) != 0 {
		copy(content[ed25519.SeedSize:], pending[:ed25519.SeedSize])
		content[pendingFlagOffset] = 1
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	slotIndex, err := k.updateRecord(memberKeyRecord, &content)
	if err != nil {
		return err
	}
	return k.eraseSlot(memberKeyRecord, 1-slotIndex)
}

func (k *fileKeystore) GetCounter() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return binary.BigEndian.Uint64(k.getPayload(counterRecord)[:])
}

func (k *fileKeystore) SetCounter(value uint64) error {
	var content payload
	binary.BigEndian.PutUint64(content[:], value)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	_, err := k.updateRecord(counterRecord, &content)
	return err
}

func (k *fileKeystore) GetCounterKey() [32]byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return [counterKeySize]byte(k.getPayload(metadataRecord)[:])
}

// getShardRecord returns the record of shard, or an empty one.
func (k *fileKeystore) getShardRecord(shard uint32) *record {
	if shard >= MaxShardCount || firstShardRecord+int(shard) >= len(k.records) {
		return &record{}
	}
	return k.records[firstShardRecord+shard]
}

func (k *fileKeystore) GetSealingKeys(shard uint32) []SealingKey {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.reloadShardSlots(shard)
	current := k.getShardRecord(shard)
	keys := make([]SealingKey, 0, len(current))
	for slotIndex := range current {
		if current[slotIndex].state == slotValid {
			keys = append(keys, SealingKey(current[slotIndex].payload[:]))
		}
	}
	return keys
}

func (k *fileKeystore) CountUsedSlots(shard uint32) int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(record{}) - k.getShardRecord(shard).countSlots(slotEmpty)
}

func (k *fileKeystore) AddSealingKey(shard uint32) (SealingKey, error) {
	if shard >= MaxShardCount {
		return SealingKey{}, fmt.Errorf("shard %d exceeds the keystore's limit of %d shards; add a group", shard, MaxShardCount)
	}
	var content payload
	rand.Read(content[:len(SealingKey{})])
	k.mutex.Lock()
	defer k.mutex.Unlock()
	slotIndex, err := k.updateRecord(firstShardRecord+int(shard), &content)
	if err != nil {
		return SealingKey{}, err
	}
	return SealingKey(k.getShardRecord(shard)[slotIndex].payload[:]), nil
}

func (k *fileKeystore) RetainSealingKey(shard uint32, key SealingKey) error {
	defer clear(key[:])
	k.mutex.Lock()
	defer k.mutex.Unlock()
	current := k.getShardRecord(shard)
	for slotIndex := range current {
		if current[slotIndex].hasSealingKey(&key) {
			return k.eraseSlot(firstShardRecord+int(shard), 1-slotIndex)
		}
	}
	return fmt.Errorf("the sealing key to retain for shard %d is not in the keystore", shard)
}

func (k *fileKeystore) Close() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var err error
	if k.lock != nil {
		err = k.lock.Close()
	}
	if k.file != nil {
		err = errors.Join(err, k.file.Close())
	}
	for _, current := range k.records {
		clear(current[:])
	}
	k.records, k.file, k.lock = nil, nil, nil
	return err
}
