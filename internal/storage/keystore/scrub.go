package keystore

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func (k *fileKeystore) ScrubRecords(shards []uint32) error {
	return k.visitDamagedSlots(shards, func(recordIndex, slotIndex int) error {
		return k.rewriteSlot(recordIndex, slotIndex, &k.records[recordIndex][slotIndex])
	})
}

func (k *fileKeystore) AreRecordsIntact(shards []uint32) bool {
	return k.visitDamagedSlots(shards, func(int, int) error { return ErrCorrupt }) == nil
}

// visitDamagedSlots calls visit, under the mutex, for each valid slot of the fixed records and of shards whose block is unreadable or differs from memory.
func (k *fileKeystore) visitDamagedSlots(shards []uint32, visit func(recordIndex, slotIndex int) error) error {
	recordIndexes := []int{metadataRecord, memberKeyRecord, counterRecord}
	for _, shard := range shards {
		recordIndexes = append(recordIndexes, firstShardRecord+int(shard))
	}
	err := k.useOpenFile(func() error { return errors.Join(k.file.CheckLinked(), k.file.DropCache()) })
	erase.CallFrequent(func() {
		for i := 0; i < len(recordIndexes) && err == nil; i++ {
			err = k.useOpenFile(func() error { return k.checkRecord(recordIndexes[i], visit) })
		}
	})
	return err
}

func (k *fileKeystore) useOpenFile(use func() error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.file == nil {
		return fmt.Errorf("check keystore in %s: %w", k.directory, fs.ErrClosed)
	}
	return use()
}

func (k *fileKeystore) RepairFile() error {
	shards := make([]uint32, MaxShardCount)
	for i := range shards {
		shards[i] = uint32(i)
	}
	if err := k.ScrubRecords(shards); err != nil {
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return errors.Join(k.checkOverwrite(k.file), k.completeErasure())
}

func (k *fileKeystore) CheckLinked() error {
	return k.useOpenFile(func() error { return k.file.CheckLinked() })
}

func (k *fileKeystore) CheckReadable() error {
	return k.useOpenFile(func() error {
		if index := slices.IndexFunc(k.records, func(r *record) bool { return r.countSlots(slotUnreadable) > 0 }); index >= 0 {
			return fmt.Errorf("read record %d of the keystore in %s: %w", index, k.directory, vfs.ErrUnreadable)
		}
		return nil
	})
}

// rewriteSlot durably writes a slot of records. Unlike writeSlot, it keeps the key in memory if that fails.
func (k *fileKeystore) rewriteSlot(recordIndex, slotIndex int, source *slot) error {
	retained := *source
	defer clear(retained.payload[:])
	err := k.writeSlot(recordIndex, slotIndex, &retained)
	*source = retained
	return err
}

func (k *fileKeystore) checkRecord(recordIndex int, visitDamaged func(recordIndex, slotIndex int) error) error {
	if recordIndex >= len(k.records) {
		return nil
	}
	for slotIndex := range k.records[recordIndex] {
		if k.records[recordIndex][slotIndex].state != slotValid {
			continue
		}
		isStored, err := k.isSlotStored(recordIndex, slotIndex)
		if err == nil && !isStored || errors.Is(err, syscall.EIO) {
			err = visitDamaged(recordIndex, slotIndex)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *fileKeystore) isSlotStored(recordIndex, slotIndex int) (bool, error) {
	stored, err := k.readSlot(recordIndex, slotIndex)
	defer clear(stored.payload[:])
	expected := &k.records[recordIndex][slotIndex]
	return stored.state == expected.state && stored.sequence == expected.sequence && subtle.ConstantTimeCompare(stored.payload[:], expected.payload[:]) == 1, err
}
