package vault

import (
	"errors"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// ScrubShard reads the file of a current shard from the device. If the shard is still current afterwards, and the store has not failed, its shares are on disk.
func (v *Vault) ScrubShard(number uint32) {
	if !v.IsCurrent(number) {
		return
	}
	v.Log.RecordError(v.Shards.DropCache(number))
	// These secrets are of the current epoch, and the refresh that ends it forces a collection.
	erase.CallFrequent(func() {
		if err := v.checkFile(number); shardstore.IsLost(err) {
			v.markMissing(number, err)
		} else {
			v.Log.RecordError(err)
		}
	})
}

// checkFile rewrites a shard's file if that is lost or has an unreadable block.
func (v *Vault) checkFile(number uint32) error {
	secrets, err := v.Shards.Load(number)
	if shardstore.IsLost(err) || errors.Is(err, syscall.EIO) {
		secrets, err = v.restoreShard(number, err)
	}
	secrets.Erase()
	return err
}

// restoreShard rewrites a file from its copy in memory, or returns cause if there is none.
func (v *Vault) restoreShard(number uint32, cause error) (*shardstore.Shard, error) {
	// An operator may move away a file that the log cannot use.
	if v.missing.hasShard(number) {
		return nil, cause
	}
	// Without the log's files, the path may lead to another directory, such as a mount point.
	if err := v.Log.CheckLinked(); err != nil {
		return nil, err
	}
	if err := v.Shards.RestoreFile(number); shardstore.IsLost(err) {
		return nil, cause
	} else if err != nil {
		return nil, err
	}
	v.Logger.Warn("rewrote a shard file from memory", "shard", number, "cause", cause)
	return v.Shards.Load(number)
}
