package format4

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// ListErasedSlots returns, in ascending order, the slots whose shares are 0 at an epoch.
func (shard *Shard) ListErasedSlots(epoch uint64) (slots []int) {
	for slot, firstEpoch := range shard.ErasureEpochs {
		if firstEpoch <= epoch {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return slots
}

// scheduleErasures makes the next record of each shard erase the slots whose keys are all deleted,
// including those that an entry of format 1 deleted. It skips those under an ErasureHold or in Shard.DeletionHolds.
func (s *State) scheduleErasures() {
	if s.isEntryBefore(formatWithGroupKeys) {
		return
	}
	for number, shard := range s.Shards {
		shard.ErasureHolds = slices.DeleteFunc(shard.ErasureHolds, func(hold ErasureHold) bool { return hold.UntilMS <= s.DelayClockMS })
		maps.DeleteFunc(shard.DeletionIDs, func(index int, _ []DeletionID) bool {
			return shard.Slots[index].State == keyring.KeyDeleted && shard.DeletionHolds[index].UntilMS == 0
		})
		maps.DeleteFunc(shard.DeletionHolds, func(_ int, hold DeletionHold) bool { return hold.UntilMS <= s.DelayClockMS })
		var slots []int
		isInUse := func(index int) bool {
			return shard.Slots[index].State != keyring.KeyDeleted || shard.DeletionHolds[index].UntilMS != 0
		}
		for index := range shard.Slots {
			if isInUse(index) {
				continue
			}
			slot, _ := shard.Bindings.LocateRecord(index)
			if shard.ErasureEpochs[slot] == 0 && !shard.isErasureHeld(slot) && !slices.Contains(slots, slot) &&
				!slices.ContainsFunc(slices.Collect(s.GetShardKeys(uint32(number)).ListRecords(slot)), isInUse) {
				slots = append(slots, slot)
			}
		}
		if len(slots) == 0 {
			continue
		}
		keyChecksum, err := sharing.SubtractKeys(shard.Curve, shard.DeriveWeights(), shard.KeyChecksum, shard.PublicKeys, slots)
		if err != nil {
			s.effects.Errors = append(s.effects.Errors, fmt.Errorf("erase %d slots of shard %d: %w", len(slots), number, err))
			continue
		}
		if shard.ErasureEpochs == nil {
			shard.ErasureEpochs = map[int]uint64{}
		}
		for _, slot := range slots {
			shard.ErasureEpochs[slot] = shard.Epoch + 1
		}
		shard.KeyChecksum = keyChecksum
		shard.Revision++
	}
}
