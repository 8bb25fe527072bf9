package node

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// writeBackSuffix follows the name of a node's witness in the name of its writeBackRecord.
const writeBackSuffix = ".written-back"

// writeBackRecord describes a keystore that a node wrote back after its removal. If that was a move, no refresh erases its sealing keys.
// The record is beside the witness, because the moved files were copied before it existed.
type writeBackRecord struct {
	Directory string `json:"directory"`
	// FileVersion is the result of getKeystoreVersion.
	FileVersion string `json:"file_version"`
	// KeyDigest is the result of computeKeyDigest for that keystore, or for its moved copy at the last stop.
	KeyDigest [sha256.Size]byte `json:"key_digest"`
}

// getKeystoreVersion changes when the keystore file in directory is replaced or written.
func getKeystoreVersion(directory string) (string, error) {
	info, err := os.Stat(filepath.Join(directory, keystore.FileName))
	if err != nil {
		return "", err
	}
	status := info.Sys().(*syscall.Stat_t)
	return fmt.Sprint(status.Dev, status.Ino, info.Size(), info.ModTime().UnixNano()), nil
}

// computeKeyDigest is equal for copies of one keystore that have the same sealing keys.
func computeKeyDigest(keys keystore.Keystore) (digest [sha256.Size]byte) {
	// The hash's state is on the heap, so it receives only digests.
	hash := sha256.New()
	erase.Call(func() {
		counterKey := keys.GetCounterKey()
		digest = sha256.Sum256(counterKey[:])
		hash.Write(digest[:])
		for shard := range uint32(keystore.MaxShardCount) {
			sealingKeys := keys.GetSealingKeys(shard)
			for i := range sealingKeys {
				digest = sha256.Sum256(sealingKeys[i][:])
				hash.Write(digest[:])
			}
			clear(sealingKeys)
		}
	})
	return [sha256.Size]byte(hash.Sum(nil))
}

// recordWriteBack describes idleKeystore if it was written back, and no member has opened it since.
func (n *node) recordWriteBack() {
	if n.writeBackPath == "" || n.idleKeystore == nil || !n.retainedFiles[keystoreIndex].wasRemoved {
		return
	}
	directory, pathErr := filepath.Abs(n.config.KeystoreDirectory)
	version, err := getKeystoreVersion(directory)
	if err = errors.Join(pathErr, err); err == nil {
		err = n.saveWriteBackRecord(writeBackRecord{directory, version, computeKeyDigest(n.idleKeystore)})
	}
	if err != nil {
		n.logger.Warn("cannot record the keystore that was written back; after a move, shred it", "error", err)
	}
}

func (n *node) saveWriteBackRecord(record writeBackRecord) error {
	data, _ := json.Marshal(record) // Strings and bytes always encode.
	return vfs.ReplaceFile(vfs.OS{}, n.writeBackPath, data)
}

func (n *node) loadWriteBackRecord() (record writeBackRecord, isFound bool) {
	data, err := os.ReadFile(n.writeBackPath)
	isFound = err == nil && json.Unmarshal(data, &record) == nil
	return record, isFound
}

// updateWriteBackRecord runs at a stop, so that the next start recognizes this keystore although a refresh has changed its keys.
func (n *node) updateWriteBackRecord() {
	record, isFound := n.loadWriteBackRecord()
	if !isFound || n.writtenBackKeystore == nil || record != *n.writtenBackKeystore {
		return
	}
	keys, err := n.openKeystore()
	if err == nil {
		record.KeyDigest = computeKeyDigest(keys)
		err = errors.Join(keys.Close(), n.saveWriteBackRecord(record))
	}
	if err != nil {
		n.logger.Warn("cannot update the record of the keystore that was written back", "error", err)
	}
}

// findWrittenBackKeystore runs before the member opens. It returns the record of an earlier process, if that
// describes another file with exactly the keys of this node's keystore. A keystore from an older backup may lack some.
func (n *node) findWrittenBackKeystore() *writeBackRecord {
	record, isFound := n.loadWriteBackRecord()
	if !isFound {
		return nil
	}
	keys, err := n.openKeystore()
	if err != nil {
		return nil // Opening the member reports the error.
	}
	defer keys.Close()
	if !n.isOwnKeystore(record.Directory) {
		if computeKeyDigest(keys) == record.KeyDigest {
			return &record
		}
		n.logger.Warn("a keystore that was written back has other keys than this one, so it stays; once every key signs, shred it unless a node uses it", "directory", record.Directory)
	}
	_ = os.Remove(n.writeBackPath) // The next start checks a remaining record again.
	return nil
}

func (n *node) isOwnKeystore(directory string) bool {
	own, _ := os.Stat(filepath.Join(n.config.KeystoreDirectory, keystore.FileName))
	other, _ := os.Stat(filepath.Join(directory, keystore.FileName))
	return os.SameFile(own, other)
}

// eraseWrittenBackKeystore erases the keystore of record, which may be nil, once this node holds every share.
func (n *node) eraseWrittenBackKeystore(ctx context.Context, record *writeBackRecord) {
	if record == nil || n.waitUntilReady(ctx) != nil {
		return
	}
	if err := n.eraseUnchangedKeystore(record); err != nil {
		n.logger.Error("cannot erase the keystore that was written back before a move; shred it unless a node uses it", "directory", record.Directory, "error", err)
		return
	}
	n.logger.Info("erased the keystore that was written back before a move", "directory", record.Directory)
	_ = os.Remove(n.writeBackPath) // A remaining record matches no file.
}

func (n *node) eraseUnchangedKeystore(record *writeBackRecord) error {
	if err := n.syncStoreFiles(); err != nil {
		return err
	}
	if version, err := getKeystoreVersion(record.Directory); err != nil {
		return err
	} else if version != record.FileVersion || n.isOwnKeystore(record.Directory) {
		return errors.New("the file was used or replaced since")
	}
	return keystore.EraseFile(record.Directory)
}

// syncStoreFiles makes the moved files durable, which `mv` and `cp` do not.
func (n *node) syncStoreFiles() error {
	fileSystem := vfs.OS{}
	for _, directory := range []string{n.config.KeystoreDirectory, n.config.DataDirectory, filepath.Join(n.config.DataDirectory, shardDirectoryName)} {
		names, err := fileSystem.ListDirectory(directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			file, err := os.Open(filepath.Join(directory, name))
			if err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
			// The member renames its temporary files meanwhile.
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		// MakeDirectory syncs the ancestors.
		if err := errors.Join(fileSystem.SyncDirectory(directory), fileSystem.MakeDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}
