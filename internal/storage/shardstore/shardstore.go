// Package shardstore keeps one sealed file per shard. Each version of a file has
// its own key in the keystore, so erasing that key makes every block of the
// version unreadable, wherever the file system still holds it.
//
// Save defines the order of the writes, recovery.go completes an interrupted
// Save, and format.go has the file layout.
package shardstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

var (
	// ErrNotFound is returned by Load if the shard has no file.
	ErrNotFound = errors.New("shard file not found")
	// ErrCorrupt is returned by Load if the shard's file is damaged or its sealing
	// key is erased. It also matches vfs.ErrUnreadable if a later Load may read either. Other shards are not affected, and Save replaces the file.
	ErrCorrupt = errors.New("shard file is corrupt or outdated")
	// ErrIdentityMismatch is returned by Open for another node's directory.
	ErrIdentityMismatch = errors.New("the data directory belongs to another node; configure this node's directory or an empty one")
)

const fileNameFormat = "shard-%04d.sealed"

// Store is the set of shard files in one directory. It is safe for concurrent use.
// The keystore's lock excludes other processes, so a Store needs no Close.
type Store struct {
	fileSystem vfs.FS
	directory  string
	keys       keystore.Keystore
	header     []byte

	mutex sync.Mutex
	// needsRecovery holds the shards whose last Save failed, until one of their files opens.
	needsRecovery map[uint32]bool
	// sealedFiles holds, for RestoreFile, the last file of each shard that was stored or has opened. Its sealing key erases it like the one on disk.
	sealedFiles map[uint32][]byte
	// archives holds, for WriteFiles, the files of ArchiveShares by name.
	archives map[string][]byte
}

// GetFileName returns the name of the file of shard.
func GetFileName(shard uint32) string { return fmt.Sprintf(fileNameFormat, shard) }

// ParseFileName returns the shard whose file has name.
func ParseFileName(name string) (shard uint32, isShardFile bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &shard)
	return shard, err == nil && shard < keystore.MaxShardCount && name == GetFileName(shard)
}

func (s *Store) getPath(shard uint32) string { return filepath.Join(s.directory, GetFileName(shard)) }

// Load returns the durable content of shard, which the caller erases after use.
// An I/O error other than vfs.ErrUnreadable is neither ErrNotFound nor ErrCorrupt.
func (s *Store) Load(shard uint32) (*Shard, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.recoverFailedSave(shard); err != nil {
		return nil, err
	}
	content, key, err := s.readShard(shard, s.getPath(shard))
	clear(key[:])
	if err != nil {
		return nil, fmt.Errorf("load shard %d from %s: %w", shard, s.directory, err)
	}
	return content, nil
}

// Save replaces shard with content. It syncs, in order, a new sealing key, the new
// file, its directory, and zeros over the previous key. On success content is
// durable and no stored key opens an earlier version.
//
// After an error the shard has its previous content or the new one; the next Load,
// Save or Open determines which, and erases the other.
func (s *Store) Save(shard uint32, content *Shard) error {
	if len(content.Shares) > MaxSharesSize {
		return fmt.Errorf("save shard %d: Shares has %d bytes, maximum %d", shard, len(content.Shares), MaxSharesSize)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.recoverFailedSave(shard); err != nil {
		return err
	}
	if err := s.writeShard(shard, content); err != nil {
		s.needsRecovery[shard] = true
		return fmt.Errorf("save shard %d in %s: %w", shard, s.directory, err)
	}
	delete(s.needsRecovery, shard)
	return nil
}

// DropCache makes the next Load of shard read the device.
func (s *Store) DropCache(shard uint32) error {
	return vfs.DropFileCache(s.fileSystem, s.getPath(shard))
}

// IsFileIntact reports whether the device has the last file of shard that was stored or has opened. It unseals
// nothing, and delays no other call. The result may be false for an intact file that a concurrent Save replaces.
func (s *Store) IsFileIntact(shard uint32) bool {
	s.mutex.Lock()
	expected := s.sealedFiles[shard]
	s.mutex.Unlock()
	if s.DropCache(shard) != nil {
		return false
	}
	stored, err := vfs.ReadFile(s.fileSystem, s.getPath(shard), maxFileSize)
	return err == nil && expected != nil && bytes.Equal(stored, expected)
}

// IsLost reports whether err stands for an absent or damaged file.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) }

func (s *Store) writeShard(shard uint32, content *Shard) error {
	key, err := s.keys.AddSealingKey(shard)
	if err != nil {
		return err
	}
	defer clear(key[:])
	file := sealShard(&key, s.header, shard, content)
	if err := vfs.ReplaceFile(s.fileSystem, s.getPath(shard), file); err != nil {
		return err
	}
	s.sealedFiles[shard] = file
	return s.keys.RetainSealingKey(shard, key)
}

// readShard returns the content of the file at path and the key that opens it.
func (s *Store) readShard(shard uint32, path string) (*Shard, keystore.SealingKey, error) {
	var noKey keystore.SealingKey
	file, err := vfs.ReadFile(s.fileSystem, path, maxFileSize)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, noKey, ErrNotFound
	case errors.Is(err, vfs.ErrTooLarge), errors.Is(err, vfs.ErrUnreadable):
		return nil, noKey, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err != nil:
		return nil, noKey, err
	}
	content, key, err := s.unsealFile(shard, file)
	if err == nil {
		s.sealedFiles[shard] = file
	}
	return content, key, err
}

func (s *Store) unsealFile(shard uint32, file []byte) (*Shard, keystore.SealingKey, error) {
	var noKey keystore.SealingKey
	keys := s.keys.GetSealingKeys(shard)
	defer clear(keys)
	for index := range keys {
		if content := unsealShard(&keys[index], s.header, shard, file); content != nil {
			return content, keys[index], nil
		}
	}
	if _, err := decodeHeader(file); err != nil {
		return nil, noKey, err
	}
	if s.keys.CountUsedSlots(shard) > len(keys) && s.keys.CheckReadable() != nil {
		return nil, noKey, fmt.Errorf("%w: its sealing key is damaged, or %w", ErrCorrupt, vfs.ErrUnreadable)
	}
	return nil, noKey, fmt.Errorf("%w: none of the %d stored sealing keys opens it", ErrCorrupt, len(keys))
}
