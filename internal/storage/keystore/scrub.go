package keystore

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func (k *fileKeystore) ScrubRecords(shards []uint32) (err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.file == nil {
		return fmt.Errorf("scrub keystore in %s: %w", k.directory, fs.ErrClosed)
	}
	recordIndexes := []int{metadataRecord, memberKeyRecord, counterRecord}
	for _, shard := range shards {
		recordIndexes = append(recordIndexes, firstShardRecord+int(shard))
	}
	err = errors.Join(k.file.CheckLinked(), k.file.DropCache())
	erase.CallFrequent(func() {
		for _, recordIndex := range recordIndexes {
			if err == nil && recordIndex < len(k.records) {
				err = k.scrubRecord(recordIndex, k.rewriteSlot)
			}
		}
	})
	return err
}

// rewriteSlot durably writes a slot of records. Unlike writeSlot, it keeps the key in memory if that fails.
func (k *fileKeystore) rewriteSlot(recordIndex, slotIndex int, source *slot) error {
	retained := *source
	defer clear(retained.payload[:])
	err := k.writeSlot(recordIndex, slotIndex, &retained)
	*source = retained
	return err
}

// scrubRecord calls rewrite for each valid slot whose block is unreadable or differs from memory.
func (k *fileKeystore) scrubRecord(recordIndex int, rewrite func(recordIndex, slotIndex int, source *slot) error) error {
	for slotIndex := range k.records[recordIndex] {
		expected := &k.records[recordIndex][slotIndex]
		if expected.state != slotValid {
			continue
		}
		isStored, err := k.isSlotStored(recordIndex, slotIndex)
		if err == nil && !isStored || errors.Is(err, syscall.EIO) {
			err = rewrite(recordIndex, slotIndex, expected)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *fileKeystore) isSlotStored(recordIndex, slotIndex int) (bool, error) {
	defer clear(k.block[:])
	if _, err := k.file.ReadAt(k.block[:], getSlotOffset(recordIndex, slotIndex)); err != nil && !errors.Is(err, io.EOF) {
		return false, fmt.Errorf("read keystore record %d: %w", recordIndex, err)
	}
	stored, err := decodeSlot(k.block[:], recordIndex)
	defer clear(stored.payload[:])
	expected := &k.records[recordIndex][slotIndex]
	return stored.state == expected.state && stored.sequence == expected.sequence && subtle.ConstantTimeCompare(stored.payload[:], expected.payload[:]) == 1, err
}

// restoreRemovedFile repairs a removed file from memory, and copies it back to its path.
func (k *fileKeystore) restoreRemovedFile() (err error) {
	if !errors.Is(k.file.CheckLinked(), vfs.ErrRemoved) {
		return nil
	}
	path := filepath.Join(k.directory, FileName)
	// A file that another has replaced is neither copied nor zeroed, so no key is written to it.
	if !errors.Is(vfs.CheckAbsent(k.fileSystem, path), fs.ErrExist) {
		erase.Call(func() {
			for recordIndex := range k.records {
				err = cmp.Or(err, k.scrubRecord(recordIndex, k.writeBlock))
			}
		})
	}
	return errors.Join(err, RestoreFile(k.fileSystem, path, k.file))
}

// RestoreFile copies the open file of a removed keystore back to path, and zeroes the blocks that closing it frees.
func RestoreFile(fileSystem vfs.FS, path string, file vfs.File) (err error) {
	erase.Call(func() { err = vfs.CopyOpenFile(fileSystem, path, file) })
	if err == nil {
		return zeroFile(file)
	}
	// The next attempt frees the blocks of an incomplete copy. In a locked directory, that file belongs to another process.
	if !errors.Is(err, vfs.ErrLocked) {
		if incomplete, openErr := fileSystem.OpenFile(path + vfs.TemporarySuffix); openErr == nil {
			err = errors.Join(err, zeroFile(incomplete), incomplete.Close())
		}
	}
	return fmt.Errorf("restore the removed keystore in %s: %w", filepath.Dir(path), err)
}

func zeroFile(file vfs.File) error {
	size, err := file.GetSize()
	if err == nil {
		_, err = file.WriteAt(make([]byte, size), 0)
	}
	return errors.Join(err, file.SyncData())
}
