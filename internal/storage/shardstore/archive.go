package shardstore

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// archiveNameFormat takes the shard, the epoch and a MAC of the shares, so only a repetition replaces an archive.
const archiveNameFormat = "archive-%04d-%d-%x.sealed"

// archiveNamePattern matches the results of archiveNameFormat.
const archiveNamePattern = "archive-*.sealed"

func isArchiveName(name string) bool {
	isMatch, _ := filepath.Match(archiveNamePattern, name) // The pattern is valid.
	return isMatch
}

// HasArchiveFiles reports whether directory has an archive, be it readable or not.
func HasArchiveFiles(fileSystem vfs.FS, directory string) (bool, error) {
	names, err := fileSystem.ListDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, isArchiveName), err
}

// ArchiveShares durably stores the epoch and the shares of content in a file that no Save erases. Its key ends with the keystore.
func (s *Store) ArchiveShares(shard uint32, content *Shard) error {
	key := keystore.SealingKey(s.computeMAC("archive-key", nil))
	defer clear(key[:])
	digest := s.computeMAC("archive-name", content.Shares)
	name := fmt.Sprintf(archiveNameFormat, shard, content.Epoch, digest[:8])
	file := sealShard(&key, s.header, shard, &Shard{Epoch: content.Epoch, Shares: content.Shares})
	if err := vfs.ReplaceFile(s.fileSystem, filepath.Join(s.directory, name), file); err != nil {
		return fmt.Errorf("archive shard %d in %s: %w", shard, s.directory, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.archives[name] = file
	return nil
}

func (s *Store) computeMAC(label string, data []byte) (result [32]byte) {
	key := s.keys.GetCounterKey()
	defer clear(key[:])
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(label))
	mac.Write(data)
	mac.Sum(result[:0])
	return result
}
