package vault

import (
	"maps"
	"time"
)

// This file lets a pending shard keep signing with its previous shares, until the member's peers can switch too.

// HoldShard follows ObserveRecord. It makes ApplyNextShard skip a shard whose previous shares still serve, and reports whether it has.
func (v *Vault) HoldShard(number uint32, deadline time.Duration) bool {
	if v.pending.hasShard(number) && v.getLag(number) == 1 {
		v.held[number] = deadline
	}
	return v.isHeld(number)
}

func (v *Vault) isHeld(number uint32) bool {
	_, isHeld := v.held[number]
	return isHeld && v.pending.hasShard(number)
}

// CountHeldShards returns the number of holds that ReleaseShards has yet to end.
func (v *Vault) CountHeldShards() int { return len(v.held) }

// ReleaseShards ends each hold whose deadline has passed, or whose record is at most at index.
func (v *Vault) ReleaseShards(index uint64, now time.Duration) {
	maps.DeleteFunc(v.held, func(number uint32, deadline time.Duration) bool {
		return now >= deadline || !v.pending.hasShard(number) || v.State.Shards[number].RecordIndex <= index
	})
}

// GetSettledIndex returns the index through which every record that can be applied has been, or false while ApplyNextShard has work.
func (v *Vault) GetSettledIndex() (index uint64, isKnown bool) {
	index = v.State.Index
	for _, number := range v.pending {
		if !v.isHeld(number) {
			return 0, false
		}
		index = min(index, v.State.Shards[number].RecordIndex-1)
	}
	return index, true
}
