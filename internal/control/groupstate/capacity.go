package groupstate

import (
	"iter"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// These limits keep a member within a machine of 4 GiB, whatever the sizes of the owners and the number of names.
const (
	// MaxShardCount bounds the shards of one group.
	MaxShardCount = 4096
	// maxStateSize is the result of measureSize from which the leader generates no shard.
	maxStateSize = 2 << 30
	// maxNameTableSize is the size of the names from which the log rejects each new name of which this group is the home. A later step
	// is decided up to twice that size, because its name could otherwise never get a key.
	maxNameTableSize = 1 << 30
	// sizePerSlot covers a slot's share, sealed share, generated key, cached key and binding.
	sizePerSlot = 200
)

// capacity caches what creations need to know about all shards.
type capacity struct {
	// openShards holds, in ascending order, those of the first shardCount shards that may have a free slot. A shard never gains one.
	openShards []uint32
	shardCount int
	// slotCounts holds the number of slots in those first shards, free or not.
	slotCounts map[curve.ID]int
	// size is the result of measureSize after the last key generation or tick. No rule reads it, because a restart changes it.
	size int
}

func (shard *Shard) countFreeSlots() int {
	if shard.IsClosed || shard.Imports != nil {
		return 0
	}
	if shard.HasGroupKey {
		return shard.SlotCount - shard.Slots.Len() - 1
	}
	return shard.SlotCount - shard.Slots.Len()
}

// listOpenShards yields the numbers of the shards with a free slot, in ascending order.
func (s *State) listOpenShards() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, number := range s.capacity.openShards {
			if s.Shards[number].countFreeSlots() > 0 && !yield(number) {
				return
			}
		}
		for number := s.capacity.shardCount; number < len(s.Shards); number++ {
			if s.Shards[number].countFreeSlots() > 0 && !yield(uint32(number)) {
				return
			}
		}
	}
}

// measureSize returns about the number of bytes that the keys and names take in a member's memory.
func (s *State) measureSize() int {
	size := s.Placements.getSize()
	for _, shard := range s.Shards {
		size += shard.SlotCount*sizePerSlot + shard.Slots.GetSize()
	}
	return size
}

func (s *State) updateCapacity() {
	slotCounts := map[curve.ID]int{}
	for _, c := range curve.IDs {
		slotCounts[c] = s.CountSlots(c)
	}
	s.capacity = capacity{openShards: slices.Collect(s.listOpenShards()), shardCount: len(s.Shards), slotCounts: slotCounts, size: s.measureSize()}
}

// CountSlots returns the number of generated keys on a curve, free or not.
func (s *State) CountSlots(c curve.ID) int {
	count := s.capacity.slotCounts[c]
	for _, shard := range s.Shards[s.capacity.shardCount:] {
		if shard.Curve == c {
			count += shard.SlotCount
		}
	}
	return count
}

// CountFreeSlots returns the number of unassigned slots on a curve.
func (s *State) CountFreeSlots(c curve.ID) (count int) {
	for number := range s.listOpenShards() {
		if shard := s.Shards[number]; shard.Curve == c {
			count += shard.countFreeSlots()
		}
	}
	return count
}

// IsFull reports whether the group generates no further shard. Its spare keys remain for creations.
func (s *State) IsFull() bool {
	return len(s.Shards) >= MaxShardCount || s.capacity.size >= maxStateSize
}

// explainShortage ends the message of a rejection for too few free slots. No snapshot has that message.
func (s *State) explainShortage() string {
	if s.IsFull() {
		return "the group is full, so use another group or add one"
	}
	return "generating more needs all 7 members"
}

// GetNameLimitRatio returns the size of the names as a part of the size from which the group accepts no new one.
func (s *State) GetNameLimitRatio() float64 {
	return float64(s.Placements.getSize()) / maxNameTableSize
}

// hasNameLimit reports whether the log rejects an undecided step.
func (s *State) hasNameLimit(step uint32) bool {
	size := s.Placements.getSize()
	return step == 0 && size >= maxNameTableSize || size >= 2*maxNameTableSize
}

func (s *State) newNameLimitError() error {
	return apierror.New(apierror.NoCapacity, "group %d stores %d MiB of labels and request IDs, and accepts no new one", s.Scope.Group, maxNameTableSize>>20)
}
