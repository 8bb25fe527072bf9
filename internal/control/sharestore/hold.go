package sharestore

import (
	"maps"
	"time"
)

// This file lets a pending shard keep signing with its previous shares, until the member's peers can switch too.

// HoldShard follows ObserveRecord. It makes ApplyNextShard skip a shard whose previous shares still serve, and reports whether it has.
func (s *Store) HoldShard(number uint32, deadline time.Duration) bool {
	if s.pending.hasShard(number) && s.getLag(number) == 1 {
		s.held[number] = deadline
	}
	return s.isHeld(number)
}

func (s *Store) isHeld(number uint32) bool {
	_, isHeld := s.held[number]
	return isHeld && s.pending.hasShard(number)
}

// CountHeldShards returns the number of holds that ReleaseShards has yet to end.
func (s *Store) CountHeldShards() int { return len(s.held) }

// ReleaseShards ends each hold whose deadline has passed, or whose record is at most at index.
func (s *Store) ReleaseShards(index uint64, now time.Duration) {
	maps.DeleteFunc(s.held, func(number uint32, deadline time.Duration) bool {
		return now >= deadline || !s.pending.hasShard(number) || s.State.Shards[number].RecordIndex <= index
	})
}

// GetSettledIndex returns the index through which every record that can be applied has been, or false while ApplyNextShard has work.
func (s *Store) GetSettledIndex() (index uint64, isKnown bool) {
	index = s.State.Index
	for _, number := range s.pending {
		if !s.isHeld(number) {
			return 0, false
		}
		index = min(index, s.State.Shards[number].RecordIndex-1)
	}
	return index, true
}
