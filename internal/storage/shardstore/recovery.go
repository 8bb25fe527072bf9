package shardstore

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const identityFileName = "shards.identity"

// Open opens the shard files in directory, and creates directory if it is missing.
// identity names the node and must be the same at every Open; otherwise Open
// returns ErrIdentityMismatch and changes nothing. Files with other names are ignored.
//
// Open completes every interrupted Save: it rolls a stored version forward, syncs
// it and erases the previous key. Missing, outdated and damaged shard files are
// not errors until Load.
func Open(fileSystem vfs.FS, directory string, keys keystore.Keystore, identity []byte) (*Store, error) {
	store := &Store{
		fileSystem:    fileSystem,
		directory:     directory,
		keys:          keys,
		header:        encodeHeader(formatVersion, sha256.Sum256(identity)),
		needsRecovery: map[uint32]bool{},
		sealedFiles:   map[uint32][]byte{},
		archives:      map[string][]byte{},
	}
	var err error
	if erase.Call(func() { err = store.openDirectory() }); err != nil {
		return nil, fmt.Errorf("open shard files in %s: %w", directory, err)
	}
	return store, nil
}

func (s *Store) openDirectory() error {
	if err := s.fileSystem.MakeDirectory(s.directory); err != nil {
		return err
	}
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	var shardFileNames []string
	for _, name := range names {
		finalName, isTemporary := strings.CutSuffix(name, vfs.TemporarySuffix)
		shard, isShardFile := ParseFileName(finalName)
		if !isShardFile {
			continue
		}
		shardFileNames = append(shardFileNames, name)
		if isTemporary || s.keys.CountUsedSlots(shard) > 1 {
			s.needsRecovery[shard] = true
		}
	}
	if err := s.bindIdentity(shardFileNames); err != nil {
		return err
	}
	for _, shard := range slices.Sorted(maps.Keys(s.needsRecovery)) {
		if err := s.recoverFailedSave(shard); err != nil {
			return err
		}
	}
	return s.fileSystem.SyncDirectory(s.directory)
}

// bindIdentity verifies the identity file. If that is missing, damaged or unreadable, it
// verifies the headers of shardFileNames instead and writes a new identity file.
func (s *Store) bindIdentity(shardFileNames []string) error {
	isIntact, identityErr := s.verifyHeader(identityFileName)
	if isIntact || identityErr != nil && !errors.Is(identityErr, vfs.ErrUnreadable) {
		return identityErr
	}
	hasIntactHeader := false
	for _, name := range shardFileNames {
		isIntact, err := s.verifyHeader(name)
		if err != nil && !errors.Is(err, vfs.ErrUnreadable) {
			return err
		}
		hasIntactHeader, identityErr = hasIntactHeader || isIntact, cmp.Or(identityErr, err)
	}
	// The unreadable files may be another node's.
	if identityErr != nil && !hasIntactHeader && len(shardFileNames) > 0 {
		return identityErr
	}
	return vfs.ReplaceFile(s.fileSystem, filepath.Join(s.directory, identityFileName), s.header)
}

// verifyHeader returns an error if the file name has an intact header of another
// identity or version.
func (s *Store) verifyHeader(name string) (isIntact bool, err error) {
	file, err := s.fileSystem.OpenFile(filepath.Join(s.directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	header := make([]byte, headerSize)
	count, err := vfs.ReadAt(file, header, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	digest, err := decodeHeader(header[:count])
	if errors.Is(err, ErrCorrupt) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("%s: %w", name, err)
	}
	if expected := [32]byte(s.header[digestOffset:]); digest != expected {
		return false, fmt.Errorf("%s has identity %x, expected %x: %w", name, digest[:8], expected[:8], ErrIdentityMismatch)
	}
	return true, nil
}

func (s *Store) recoverFailedSave(shard uint32) error {
	if !s.needsRecovery[shard] {
		return nil
	}
	if err := s.recoverShard(shard); err != nil {
		return fmt.Errorf("recover shard %d: %w", shard, err)
	}
	return nil
}

// recoverShard reduces shard to one durable file and its key. It allocates no
// block, so it succeeds on a full disk. If no file opens it erases no key, because
// the directory that the keys belong to may be mounted again, or a block become readable.
func (s *Store) recoverShard(shard uint32) error {
	path := s.getPath(shard)
	temporaryPath := path + vfs.TemporarySuffix
	// A temporary file that opens is complete, and newer than the file at path.
	key, err := s.findDurableKey(shard, temporaryPath)
	if err != nil {
		return err
	}
	if key != nil {
		err = s.fileSystem.Rename(temporaryPath, path)
	} else if key, err = s.findDurableKey(shard, path); err == nil {
		err = s.fileSystem.Remove(temporaryPath)
	}
	if key == nil {
		return err
	}
	defer clear(key[:])
	if err != nil {
		return err
	}
	if err := s.fileSystem.SyncDirectory(s.directory); err != nil {
		return err
	}
	if err := s.keys.RetainSealingKey(shard, *key); err != nil {
		return err
	}
	delete(s.needsRecovery, shard)
	return nil
}

// findDurableKey syncs the file at path and returns the key that opens its content
// on the device, or nil if the file is missing or no key opens it.
func (s *Store) findDurableKey(shard uint32, path string) (*keystore.SealingKey, error) {
	if err := vfs.ReloadFile(s.fileSystem, path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content, key, err := s.readShard(shard, path)
	if errors.Is(err, ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content.Erase()
	return &key, nil
}

// HasIdentity reports whether the identity file in directory is intact and names identity. It writes nothing.
func HasIdentity(fileSystem vfs.FS, directory string, identity []byte) bool {
	store := &Store{fileSystem: fileSystem, directory: directory, header: encodeHeader(formatVersion, sha256.Sum256(identity))}
	isIntact, _ := store.verifyHeader(identityFileName)
	return isIntact
}
