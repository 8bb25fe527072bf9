package shardstore

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// RetainFiles keeps every shard file that opens, and every archive, in memory. previous is the
// store that a storage error has closed, or nil; its files stand in for those that were lost since.
func (s *Store) RetainFiles(previous *Store) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous != nil {
		files := maps.Clone(previous.sealedFiles)
		maps.Copy(files, s.sealedFiles)
		s.sealedFiles = files
		maps.Copy(s.archives, previous.archives)
	}
	names, err := s.fileSystem.ListDirectory(s.directory)
	erase.Call(func() {
		for _, name := range names {
			s.retainFile(name)
		}
	})
	return err
}

// retainFile ignores errors, because Load reports them.
func (s *Store) retainFile(name string) {
	path := filepath.Join(s.directory, name)
	if shard, isShardFile := ParseFileName(name); isShardFile {
		content, key, _ := s.readShard(shard, path)
		content.Erase()
		clear(key[:])
	} else if isArchiveName(name) && s.archives[name] == nil {
		if file, err := vfs.ReadFile(s.fileSystem, path, maxFileSize); err == nil {
			s.archives[name] = file
		}
	}
}

// ListEpochs returns the epoch of each file in memory that opens and has shares.
func (s *Store) ListEpochs() map[uint32]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	epochs := make(map[uint32]uint64, len(s.sealedFiles))
	erase.Call(func() {
		for shard, file := range s.sealedFiles {
			content, key, err := s.unsealFile(shard, file)
			if clear(key[:]); err == nil && content.Epoch > 0 {
				epochs[shard] = content.Epoch
			}
			content.Erase()
		}
	})
	return epochs
}

// HasNoShares reports whether the file of shard opens, and has only the update key of an unfinished key generation.
func (s *Store) HasNoShares(shard uint32) bool {
	epoch, isReadable := s.LoadEpoch(shard)
	return isReadable && epoch == 0
}

// LoadEpoch returns the epoch in the file of shard, if a stored key opens that.
func (s *Store) LoadEpoch(shard uint32) (epoch uint64, isReadable bool) {
	erase.Call(func() {
		content, err := s.Load(shard)
		if isReadable = err == nil; isReadable {
			epoch = content.Epoch
		}
		content.Erase()
	})
	return epoch, isReadable
}

// HasArchives reports whether an archive is in memory.
func (s *Store) HasArchives() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.archives) > 0
}

// RestoreFile replaces the lost or damaged file of shard with the one in memory, or returns ErrNotFound if no stored key opens that.
// It returns ErrIdentityMismatch if the directory is now another node's.
func (s *Store) RestoreFile(shard uint32) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, key, err := s.unsealFile(shard, s.sealedFiles[shard])
	content.Erase()
	if clear(key[:]); err != nil {
		return fmt.Errorf("restore shard %d: %w", shard, ErrNotFound)
	}
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err == nil {
		err = s.bindIdentity(names)
	}
	if err != nil {
		return err
	}
	err = vfs.ReplaceFile(s.fileSystem, s.getPath(shard), s.sealedFiles[shard])
	if errors.Is(err, syscall.ENOSPC) && s.overwriteFile(shard) {
		return nil
	}
	return err
}

// overwriteFile reports whether it has restored a damaged file in its own blocks.
func (s *Store) overwriteFile(shard uint32) bool {
	file, err := s.fileSystem.OpenFile(s.getPath(shard))
	if err != nil {
		return false
	}
	_, writeErr := file.WriteAt(s.sealedFiles[shard], 0)
	size, sizeErr := file.GetSize()
	return errors.Join(writeErr, sizeErr, file.Sync(), file.Close()) == nil && size == int64(len(s.sealedFiles[shard]))
}

// RestoreLostFiles calls RestoreFile for each shard that is in memory, and whose file is absent, damaged or unreadable. It stops at an error of checkPaths.
func (s *Store) RestoreLostFiles(checkPaths func() error) (err error) {
	s.mutex.Lock()
	shards := slices.Sorted(maps.Keys(s.sealedFiles))
	s.mutex.Unlock()
	erase.Call(func() {
		for _, shard := range shards {
			if cause := checkPaths(); cause != nil {
				err = errors.Join(err, cause)
				return
			}
			err = errors.Join(err, s.restoreIfLost(shard))
		}
	})
	return err
}

func (s *Store) restoreIfLost(shard uint32) error {
	content, err := s.Load(shard)
	content.Erase()
	if IsLost(err) || errors.Is(err, syscall.EIO) {
		err = s.RestoreFile(shard)
	}
	if IsLost(err) {
		return nil
	}
	return err
}

// WriteFiles durably writes the shard files and archives that are in memory to another directory.
func (s *Store) WriteFiles(directory string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := maps.Clone(s.archives)
	for shard, file := range s.sealedFiles {
		files[GetFileName(shard)] = file
	}
	if err := s.fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	return vfs.ReplaceFiles(s.fileSystem, directory, files)
}

// ImportFile stores the file of shard at sourcePath, which WriteFiles wrote, if a stored key opens it and none opens the present one.
// Whichever file stays is durable afterwards.
func (s *Store) ImportFile(shard uint32, sourcePath string) error {
	file, err := vfs.ReadFile(s.fileSystem, sourcePath, maxFileSize)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.sealedFiles[shard] = file
	s.needsRecovery[shard] = true // The recovery syncs a file that `cp` has left in the cache.
	s.mutex.Unlock()
	erase.Call(func() { err = s.restoreIfLost(shard) })
	return err
}
