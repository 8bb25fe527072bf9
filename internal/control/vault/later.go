package vault

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// This file handles shard files that are ahead of the log, because all logs with their records were lost.

// HasLaterFile reports whether a missing shard has a file of a later epoch than the log's.
func (v *Vault) HasLaterFile(number uint32) bool {
	return v.missing.hasShard(number) && v.getLocal(number).epoch > v.State.Shards[number].Epoch
}

// BuildShareClaim returns the unsigned claim for such a file, or nil if it no longer opens.
func (v *Vault) BuildShareClaim(number uint32) (claim *groupstate.ShareClaim) {
	// No secret ends here, so no collection is due.
	erase.CallFrequent(func() {
		secrets, err := v.ReadShard(number)
		defer secrets.Erase()
		if err == nil && secrets.Epoch > v.State.Shards[number].Epoch {
			claim, _ = v.State.NewShareClaim(v.Seat, number, secrets.Epoch, secrets.Shares) // The claim is nil for the shares of another shard.
		}
	})
	if claim == nil && v.getLocal(number).hasFile {
		v.local[number], v.comparedOverview = localShard{}, nil
	}
	return claim
}

// ArchiveUnknownShard frees the number of the next new shard if its file has shares. The caller must have entered erase.Call.
func (v *Vault) ArchiveUnknownShard() {
	number := uint32(len(v.State.Shards))
	secrets, err := v.ReadShard(number)
	defer secrets.Erase()
	if err != nil || secrets.Epoch == 0 {
		return
	}
	v.Log.RecordError(v.Shards.ArchiveShares(number, secrets))
	if v.saveShard(number, &shardstore.Shard{}) {
		v.Logger.Warn("archived the shares of a shard that the log lacks", "shard", number, "epoch", secrets.Epoch)
	}
}
