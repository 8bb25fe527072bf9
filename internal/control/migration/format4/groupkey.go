package format4

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// GroupKey is the key of package rosterproof. No request can reach its slot.
type GroupKey struct {
	Shard     uint32
	Slot      uint16
	PublicKey roster.Key
}

// FindGroupKey returns the group key, or false if no slot is reserved for it yet.
func (s *State) FindGroupKey() (GroupKey, bool) {
	number := slices.IndexFunc(s.Shards, func(shard *Shard) bool { return shard.HasGroupKey })
	if number < 0 {
		return GroupKey{}, false
	}
	shard := s.Shards[number]
	slot := shard.SlotCount - 1
	return GroupKey{Shard: uint32(number), Slot: uint16(slot), PublicKey: roster.Key(shard.PublicKeys[slot*len(roster.Key{}):])}, true
}

// GetNewShardSize returns the slot count of the next shard on a curve, which may include one for the group key.
func (s *State) GetNewShardSize(c curve.ID, shardSize int) int {
	if _, exists := s.FindGroupKey(); !exists && c == curve.Ed25519 {
		return shardSize + 1
	}
	return shardSize
}

func (s *State) getMaxShardSize(c curve.ID) int {
	if s.isEntryBefore(formatWithGroupKeys) {
		return topology.MaxShardSize
	}
	return s.GetNewShardSize(c, topology.MaxShardSize)
}

// reserveGroupKey takes the shard's last slot, if that is free and the group has no group key.
func (s *State) reserveGroupKey(shard *Shard) {
	if s.isEntryBefore(formatWithGroupKeys) || shard.Curve != curve.Ed25519 || shard.countFreeSlots() == 0 {
		return
	}
	if _, exists := s.FindGroupKey(); !exists {
		shard.HasGroupKey = true
	}
}
