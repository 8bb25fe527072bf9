package groupstate

import (
	"fmt"
	"math"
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
	Bindings       keyring.Bindings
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
			bindings := slices.DeleteFunc(slices.Clone(shard.Bindings), func(binding keyring.Binding) bool { return binding.FirstIndex+binding.Count <= first })
			exported.Shards = append(exported.Shards, exportedShard{Number: uint32(i), PublicKeysHash: shard.PublicKeysHash, FirstSlot: first, Slots: shard.Slots[first:], Bindings: bindings})
			keys = append(keys, s.ListKeys(&Outcome{Slots: []SlotRange{{Shard: uint32(i), FirstSlot: first, Count: uint16(len(shard.Slots)) - first}}})...)
		}
	}
	return topology.KeyImport{Index: s.Index, TimeMS: s.TimeMS, KeyCount: len(keys), Data: codec.Marshal(exported)}, keys
}

// importKeys only adds unknown keys and unknown request IDs, so it changes no key and no earlier answer.
func (s *State) importKeys(order *topology.KeyImport) {
	if order == nil || s.isEntryBefore(3) {
		return
	}
	var exported exportedKeys
	if err := codec.Unmarshal(order.Data, &exported); err != nil {
		s.effects.Errors = append(s.effects.Errors, fmt.Errorf("key import: %w", err))
		return
	}
	// indexes maps the shard and the index of each added key on its branch to its index here.
	indexes := map[[2]int]int{}
	for _, source := range exported.Shards {
		for offset := range source.Slots {
			if index, isAdded := s.importKey(&source, offset); isAdded {
				indexes[[2]int{int(source.Number), int(source.FirstSlot) + offset}] = index
			}
		}
	}
	moveRange := func(slots *SlotRange) bool {
		first := indexes[[2]int{int(slots.Shard), int(slots.FirstSlot)}]
		for offset := range max(int(slots.Count), 1) {
			if index, isAdded := indexes[[2]int{int(slots.Shard), int(slots.FirstSlot) + offset}]; !isAdded || index != first+offset {
				return false
			}
		}
		slots.FirstSlot = uint16(first)
		return true
	}
	for key, placement := range exported.Placements {
		isAdded := s.Placements[key] == nil && len(placement.Outcome.Slots) > 0
		for i := range placement.Outcome.Slots {
			isAdded = isAdded && moveRange(&placement.Outcome.Slots[i])
		}
		if isAdded {
			if s.Placements == nil {
				s.Placements = map[RequestKey]*Placement{}
			}
			placement.Outcome.Index, s.Placements[key] = s.Index, &placement
		}
	}
}

// importKey appends a record, unless the shard has one with that private key. Two records may share a slot.
func (s *State) importKey(source *exportedShard, offset int) (index int, isAdded bool) {
	shard, record := s.GetShard(source.Number), source.Slots[offset]
	slot, digest := source.Bindings.LocateRecord(int(source.FirstSlot) + offset)
	if shard == nil || source.PublicKeysHash != shard.PublicKeysHash || !record.Scheme.IsValid() || record.Scheme.GetCurve() != shard.Curve ||
		slot >= shard.SlotCount || shard.HasGroupKey && slot == shard.SlotCount-1 || len(shard.Slots) >= math.MaxUint16 {
		return 0, false
	}
	for other := range s.GetShardKeys(source.Number).ListRecords(slot) {
		if _, otherDigest := shard.Bindings.LocateRecord(other); otherDigest == digest {
			return 0, false
		}
	}
	if shard.ErasureEpochs[slot] != 0 {
		record.State = keyring.KeyDeleted
	} else if record.State == keyring.KeyPendingDeletion {
		// The source may lack the cancellation, and a deletion that is due would complete at the next tick.
		record.State, record.DeleteAtMS = keyring.KeyDisabled, 0
	}
	index = len(shard.Slots)
	// A creation takes the slot with the next index, which may now be in use.
	shard.IsClosed = shard.IsClosed || index != slot
	shard.Slots = append(shard.Slots, record)
	shard.Bindings = append(shard.Bindings, keyring.Binding{Digest: digest, FirstIndex: uint16(index), FirstSlot: uint16(slot), Count: 1})
	if !slices.Contains(s.effects.ChangedShards, source.Number) {
		s.effects.ChangedShards = append(s.effects.ChangedShards, source.Number)
	}
	return index, true
}
