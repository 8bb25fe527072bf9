package groupstate

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// exportedKeys is the content of topology.KeyImport.Data.
type exportedKeys struct {
	Shards     []exportedShard          `cbor:"1,keyasint"`
	Placements map[RequestKey]Placement `cbor:"2,keyasint"`
}

type exportedShard struct {
	_              struct{} `cbor:",toarray"`
	Number         uint32
	PublicKeysHash [32]byte
	FirstSlot      uint16
	Slots          []keyring.Slot
}

// ExportKeys returns the order that gives the keys created after afterIndex to another branch of this log, and those keys.
func (s *State) ExportKeys(afterIndex uint64) (order topology.KeyImport, keys []keyring.Key) {
	exported, firstSlots := exportedKeys{Placements: map[RequestKey]Placement{}}, map[uint32]uint16{}
	for key, placement := range s.Placements {
		if placement.Outcome.Index <= afterIndex {
			continue
		}
		for _, slots := range placement.Outcome.Slots {
			exported.Placements[key] = *placement
			if first, ok := firstSlots[slots.Shard]; !ok || slots.FirstSlot < first {
				firstSlots[slots.Shard] = slots.FirstSlot
			}
		}
	}
	for i, shard := range s.Shards {
		if first, ok := firstSlots[uint32(i)]; ok {
			exported.Shards = append(exported.Shards, exportedShard{Number: uint32(i), PublicKeysHash: shard.PublicKeysHash, FirstSlot: first, Slots: shard.Slots[first:]})
			keys = append(keys, s.ListKeys(&Outcome{Slots: []SlotRange{{Shard: uint32(i), FirstSlot: first, Count: uint16(len(shard.Slots)) - first}}})...)
		}
	}
	return topology.KeyImport{Index: s.Index, TimeMS: s.TimeMS, KeyCount: len(keys), Data: codec.Marshal(exported)}, keys
}

// importKeys only appends unassigned slots and adds unknown request IDs, so it changes no key and no earlier answer.
func (s *State) importKeys(order *topology.KeyImport) {
	if order == nil || s.isEntryBefore(3) {
		return
	}
	var exported exportedKeys
	if err := codec.Unmarshal(order.Data, &exported); err != nil {
		s.effects.Errors = append(s.effects.Errors, fmt.Errorf("key import: %w", err))
		return
	}
	formerCounts := make([]int, len(s.Shards))
	for number, shard := range s.Shards {
		formerCounts[number] = len(shard.Slots)
	}
	for _, source := range exported.Shards {
		if shard := s.GetShard(source.Number); shard != nil && shard.importSlots(&source) {
			s.effects.ChangedShards = append(s.effects.ChangedShards, source.Number)
		}
	}
	isForeign := func(slots SlotRange) bool {
		shard := s.GetShard(slots.Shard)
		return shard == nil || int(slots.FirstSlot) < formerCounts[slots.Shard] || int(slots.FirstSlot)+int(slots.Count) > len(shard.Slots)
	}
	for key, placement := range exported.Placements {
		if s.Placements[key] == nil && len(placement.Outcome.Slots) > 0 && !slices.ContainsFunc(placement.Outcome.Slots, isForeign) {
			if s.Placements == nil {
				s.Placements = map[RequestKey]*Placement{}
			}
			placement.Outcome.Index, s.Placements[key] = s.Index, &placement
		}
	}
}

// importSlots reports whether it has appended a slot.
func (shard *Shard) importSlots(source *exportedShard) bool {
	skippedCount, limit := len(shard.Slots)-int(source.FirstSlot), shard.SlotCount
	if shard.HasGroupKey {
		limit--
	}
	if source.PublicKeysHash != shard.PublicKeysHash || skippedCount < 0 || skippedCount >= len(source.Slots) || int(source.FirstSlot)+len(source.Slots) > limit ||
		slices.ContainsFunc(source.Slots, func(slot keyring.Slot) bool {
			return !slot.Scheme.IsValid() || slot.Scheme.GetCurve() != shard.Curve
		}) {
		return false
	}
	for _, slot := range source.Slots[skippedCount:] {
		// The source may lack the cancellation, and a deletion that is due would complete at the next tick.
		if slot.State == keyring.KeyPendingDeletion {
			slot.State, slot.DeleteAtMS = keyring.KeyDisabled, 0
		}
		shard.Slots = append(shard.Slots, slot)
	}
	return true
}
