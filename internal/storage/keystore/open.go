package keystore

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	// FileName is the name of the file with the keys, in the keystore directory.
	FileName = "keystore"
	// readRecordCount is the number of records that Open reads per system call.
	readRecordCount = 32
)

// Create atomically creates a keystore with a random member key in directory and
// returns the public key. If a keystore exists, the error matches fs.ErrExist.
func Create(fileSystem vfs.FS, directory string) (publicKey ed25519.PublicKey, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("create keystore in %s: %w", directory, err)
		}
	}()
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	path := filepath.Join(directory, FileName)
	if err := vfs.CheckAbsent(fileSystem, path); err != nil {
		return nil, err
	}

	var slots [firstShardRecord]slot
	defer clear(slots[:])
	rand.Read(slots[metadataRecord].payload[:counterKeySize])
	seed := slots[memberKeyRecord].payload[:ed25519.SeedSize]
	rand.Read(seed)
	content := make([]byte, len(slots)*recordSize)
	defer clear(content)
	for recordIndex := range slots {
		encodeSlot(content[getSlotOffset(recordIndex, 0):], recordIndex, &slots[recordIndex])
	}
	if err := vfs.ReplaceFile(fileSystem, path, content); err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	defer clear(privateKey)
	return privateKey.Public().(ed25519.PublicKey), nil
}

// Open locks the keystore in directory, loads its durable content and completes
// an interrupted erasure. The error matches fs.ErrNotExist if there is no
// keystore, and vfs.ErrLocked if it is open.
func Open(fileSystem vfs.FS, directory string, options Options) (Keystore, error) {
	store := &fileKeystore{fileSystem: fileSystem, directory: directory, options: options}
	var err error
	if erase.Call(func() { err = store.openFile() }); err != nil {
		_ = store.Close()
		return nil, fmt.Errorf("open keystore in %s: %w", directory, err)
	}
	return store, nil
}

func (k *fileKeystore) openFile() (err error) {
	if k.lock, err = k.fileSystem.Lock(k.directory); err != nil {
		return err
	}
	if k.file, err = k.fileSystem.OpenFile(filepath.Join(k.directory, FileName)); err != nil {
		return err
	}
	if err := k.checkOverwrite(k.file); err != nil {
		return err
	}
	if err := vfs.Reload(k.file); err != nil {
		return err
	}
	if err := k.fileSystem.SyncDirectory(k.directory); err != nil {
		return err
	}
	if err := k.readRecords(); err != nil {
		return err
	}
	for recordIndex, name := range [firstShardRecord]string{"metadata", "member key", "counter"} {
		if recordIndex < len(k.records) && k.records[recordIndex].findNewestSlot() < 0 && k.records[recordIndex].countSlots(slotUnreadable) > 0 {
			return fmt.Errorf("read the %s: %w: %w", name, vfs.ErrUnreadable, syscall.EIO)
		} else if recordIndex >= len(k.records) || k.records[recordIndex].findNewestSlot() < 0 {
			return fmt.Errorf("no valid %s slot: %w", name, ErrCorrupt)
		}
	}
	return k.completeErasure()
}

func (k *fileKeystore) readRecords() error {
	size, err := k.file.GetSize()
	if err != nil {
		return err
	}
	size = min(size, maxRecordCount*recordSize)
	recordCount := int((size + recordSize - 1) / recordSize)
	buffer := make([]byte, min(recordCount, readRecordCount)*recordSize)
	defer clear(buffer)
	isBufferValid := false
	for recordIndex := range recordCount {
		if recordIndex%readRecordCount == 0 {
			offset := getSlotOffset(recordIndex, 0)
			clear(buffer)
			_, err := vfs.ReadAt(k.file, buffer[:min(int64(len(buffer)), size-offset)], offset)
			if isBufferValid = err == nil; !isBufferValid && !errors.Is(err, vfs.ErrUnreadable) {
				return err
			}
		}
		decoded := new(record)
		k.records = append(k.records, decoded)
		for slotIndex := range decoded {
			block := buffer[getSlotOffset(recordIndex%readRecordCount, slotIndex):][:vfs.BlockSize]
			if isBufferValid {
				decoded[slotIndex], err = decodeSlot(block, recordIndex)
			} else if decoded[slotIndex], err = k.readSlot(recordIndex, slotIndex); errors.Is(err, vfs.ErrUnreadable) {
				decoded[slotIndex], err = slot{state: slotUnreadable}, nil
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readSlot reads one block, and leaves records unchanged.
func (k *fileKeystore) readSlot(recordIndex, slotIndex int) (slot, error) {
	defer clear(k.block[:])
	if _, err := vfs.ReadAt(k.file, k.block[:], getSlotOffset(recordIndex, slotIndex)); err != nil && !errors.Is(err, io.EOF) {
		return slot{}, fmt.Errorf("read keystore record %d: %w", recordIndex, err)
	}
	return decodeSlot(k.block[:], recordIndex)
}

// reloadShardSlots reads the unreadable slots of shard again. After an error they stay unreadable.
func (k *fileKeystore) reloadShardSlots(shard uint32) {
	current := k.getShardRecord(shard)
	for slotIndex := range current {
		if current[slotIndex].state == slotUnreadable {
			erase.CallFrequent(func() {
				if stored, err := k.readSlot(firstShardRecord+int(shard), slotIndex); err == nil {
					current[slotIndex] = stored
				}
			})
		}
	}
}

// completeErasure zeroes a superseded member key and each torn slot beside a valid
// one, because a torn erasure can leave the key readable. Of two valid sealing
// keys, or beside an unreadable one, only the shard store knows which to retain.
// Nothing depends on a member key beside a valid one, because SetMemberKeys has not returned.
func (k *fileKeystore) completeErasure() error {
	for recordIndex, current := range k.records {
		newestIndex := current.findNewestSlot()
		if newestIndex >= 0 && (recordIndex == memberKeyRecord || current[1-newestIndex].state == slotUnknown) {
			if err := k.eraseSlot(recordIndex, 1-newestIndex); err != nil {
				return err
			}
		}
	}
	return nil
}
