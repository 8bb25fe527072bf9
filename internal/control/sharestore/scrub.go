package sharestore

import (
	"errors"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// ScrubShard reads the file of a current shard from the device. If the shard is still current afterwards, and the store has not failed, its shares are on disk.
func (s *Store) ScrubShard(number uint32) {
	if !s.IsCurrent(number) {
		return
	}
	s.Log.RecordError(s.Shards.DropCache(number))
	// These secrets are of the current epoch, and the refresh that ends it forces a collection.
	erase.CallFrequent(func() {
		if err := s.checkFile(number); shardstore.IsLost(err) {
			s.markMissing(number, err)
		} else {
			s.Log.RecordError(err)
		}
	})
}

// checkFile rewrites a shard's file if that is lost or has an unreadable block.
func (s *Store) checkFile(number uint32) error {
	secrets, err := s.Shards.Load(number)
	if shardstore.IsLost(err) || errors.Is(err, syscall.EIO) {
		secrets, err = s.restoreShard(number, err)
	}
	secrets.Erase()
	return err
}

// restoreShard rewrites a file from its copy in memory, or returns cause if there is none.
func (s *Store) restoreShard(number uint32, cause error) (*shardstore.Shard, error) {
	// An operator may move away a file that the log cannot use.
	if s.missing.hasShard(number) {
		return nil, cause
	}
	// Without the log's files, the path may lead to another directory, such as a mount point.
	if err := s.Log.CheckLinked(); err != nil {
		return nil, err
	}
	if err := s.Shards.RestoreFile(number); shardstore.IsLost(err) {
		return nil, cause
	} else if err != nil {
		return nil, err
	}
	s.Logger.Warn("rewrote a shard file from memory", "shard", number, "cause", cause)
	return s.Shards.Load(number)
}
