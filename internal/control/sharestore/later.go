package sharestore

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// This file handles shard files that are ahead of the log, because all logs with their records were lost.

// HasLaterFile reports whether a missing shard has a file of a later epoch than the log's.
func (s *Store) HasLaterFile(number uint32) bool {
	return s.missing.hasShard(number) && s.getLocal(number).epoch > s.State.Shards[number].Epoch
}

// BuildShareClaim returns the unsigned claim for such a file, or nil if it no longer opens.
func (s *Store) BuildShareClaim(number uint32) (claim *groupstate.ShareClaim) {
	// No secret ends here, so no collection is due.
	erase.CallFrequent(func() {
		secrets, err := s.ReadShard(number)
		defer secrets.Erase()
		if err == nil && secrets.Epoch > s.State.Shards[number].Epoch {
			claim, _ = s.State.NewShareClaim(s.Seat, number, secrets.Epoch, secrets.Shares) // The claim is nil for the shares of another shard.
		}
	})
	if claim == nil && s.getLocal(number).hasFile {
		s.local[number], s.comparedOverview = localShard{}, nil
	}
	return claim
}

// CheckUnknownShard returns an error while the device cannot read the file of the next new shard, or its sealing key.
// A key generation would overwrite both, although they may hold shares. The caller must have entered erase.Call.
func (s *Store) CheckUnknownShard() error {
	secrets, err := s.ReadShard(uint32(len(s.State.Shards)))
	s.unknownShardError, s.unknownShardNumber = nil, len(s.State.Shards)
	if secrets.Erase(); errors.Is(err, vfs.ErrUnreadable) {
		s.Logger.Warn("key generation waits for a shard file that may have the shares of a lost log; repair the disk, or remove the file", "error", err)
		s.unknownShardError = err
	}
	return s.unknownShardError
}

// GetUnknownShardError returns the last result of CheckUnknownShard for the next new shard. It reads no file.
func (s *Store) GetUnknownShardError() error {
	if s.unknownShardNumber != len(s.State.Shards) {
		return nil
	}
	return s.unknownShardError
}

// ArchiveUnknownShard frees the number of the next new shard if its file has shares. The caller must have entered erase.Call.
func (s *Store) ArchiveUnknownShard() {
	number := uint32(len(s.State.Shards))
	secrets, err := s.ReadShard(number)
	defer secrets.Erase()
	if err != nil || secrets.Epoch == 0 {
		return
	}
	s.Log.RecordError(s.Shards.ArchiveShares(number, secrets))
	if s.saveShard(number, &shardstore.Shard{}) {
		s.Logger.Warn("archived the shares of a shard that the log lacks", "shard", number, "epoch", secrets.Epoch)
	}
}
