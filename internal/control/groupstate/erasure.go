package groupstate

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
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

// erasureReportCount is the number of members that report a deletion before its shares are erased. Any
// other branch of the log is then on at least 2 of them, so its members have noticed the conflict.
const erasureReportCount = seat.Threshold + 1

// IsErasureHeld reports whether some shard erases nothing, because another branch of the log may use its slots.
func (s *State) IsErasureHeld() bool {
	return len(s.Abandonment.DisputedShards) > 0 || slices.ContainsFunc(s.Shards, func(shard *Shard) bool { return shard.ErasureHeldUntilMS > s.DelayClockMS })
}

// IsEveryShardHeld reports whether the hold that a reported conflict starts is in effect.
func (s *State) IsEveryShardHeld() bool {
	return !slices.ContainsFunc(s.Shards, func(shard *Shard) bool { return shard.ErasureHeldUntilMS != math.MaxInt64 })
}

// resumeErasure ends every hold if next orders that. Only this order ends a hold while another branch may exist.
func (s *State) resumeErasure(next *topology.Topology) {
	if serial := next.Groups[s.Scope.Group].ErasureSerial; s.topology == nil || serial <= s.topology.Groups[s.Scope.Group].ErasureSerial {
		return
	}
	s.cancelUnrefutedDelays()
	s.Abandonment.DisputedShards = nil
	for _, shard := range s.Shards {
		shard.ErasureHeldUntilMS = 0
	}
}

// markDeletion makes the erasures of shard wait for the reports of the present entry.
func (s *State) markDeletion(shard *Shard) {
	if s.tracksDeletionsPerShard() {
		shard.DeletionIndex = s.Index
	} else {
		s.DeletionIndex = s.Index
	}
}

// listErasableSlots returns the slots that are not erased, and whose keys are all deleted.
func (s *State) listErasableSlots(number uint32) (slots []int) {
	shard := s.Shards[number]
	// No slot leaves ErasureEpochs, so only a changed record can make one erasable.
	if shard.Slots.IsIdentical(shard.unerasableSlots) {
		return nil
	}
	var isDeleted, isInUse [topology.MaxShardSize]bool
	for index := range shard.Slots.Len() {
		if slot, _ := shard.Bindings.LocateRecord(index); shard.Slots.GetState(index) == keyring.KeyDeleted {
			isDeleted[slot] = true
		} else {
			isInUse[slot] = true
		}
	}
	for slot := range isDeleted {
		if isDeleted[slot] && !isInUse[slot] && shard.ErasureEpochs[slot] == 0 {
			slots = append(slots, slot)
		}
	}
	if shard.unerasableSlots = (keyring.Slots{}); len(slots) == 0 {
		shard.unerasableSlots = shard.Slots
	}
	return slots
}

// scheduleErasures makes the next record of each shard erase the slots whose deletion the reports of a tick cover.
func (s *State) scheduleErasures(reports []Report) {
	isReported := func(shard *Shard) bool {
		index := max(s.DeletionIndex, shard.DeletionIndex)
		return len(slices.DeleteFunc(slices.Clone(reports), func(report Report) bool { return report.SettledIndex < index })) >= erasureReportCount
	}
	isPostponed := func(number uint32) bool {
		return !isReported(s.Shards[number]) || s.Shards[number].ErasureHeldUntilMS > s.DelayClockMS || s.Abandonment.DisputedShards[number]
	}
	s.PostponedErasureCount = 0
	for number := range uint32(len(s.Shards)) {
		if isPostponed(number) {
			s.PostponedErasureCount += len(s.listErasableSlots(number))
		}
	}
	s.processShards(&s.Deferred.Erasure, func(number uint32) []int {
		if isPostponed(number) {
			return nil
		}
		return append(s.listErasableSlots(number), s.Shards[number].listUnusedSlots()...)
	}, s.scheduleErasure)
}

func (s *State) scheduleErasure(number uint32, slots []int) {
	shard := s.Shards[number]
	keyChecksum, err := sharing.SubtractKeys(shard.Curve, shard.DeriveWeights(), shard.KeyChecksum, shard.PublicKeys, slots)
	if err != nil {
		s.effects.Errors = append(s.effects.Errors, fmt.Errorf("erase %d slots of shard %d: %w", len(slots), number, err))
		return
	}
	epochs := map[int]uint64{}
	maps.Copy(epochs, shard.ErasureEpochs)
	for _, slot := range slots {
		epochs[slot] = shard.Epoch + 1
	}
	shard.ErasureEpochs, shard.KeyChecksum = epochs, keyChecksum
	shard.forgetUnusedSlots()
	shard.Revision++
}
