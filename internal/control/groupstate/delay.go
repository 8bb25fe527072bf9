package groupstate

import (
	"maps"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// maxTickLateness is the time that a tick may take beyond its period, for an election and the collection of reports.
const maxTickLateness = 3 * time.Second

// advanceDelayClock excludes from each delay the time in which the group logged no tick, and so could log no cancellation.
// Each tick counts for at most its period and maxTickLateness, so a delay also ends if all ticks are late.
func (s *State) advanceDelayClock(earliestMS, latestMS int64) {
	lifetimeMS := auth.MaxLifetime.Milliseconds()
	outageMS := earliestMS - s.DelayClockMS - (s.topology.Settings.GetTickPeriod() + maxTickLateness).Milliseconds()
	switch {
	case latestMS < s.DelayClockMS-lifetimeMS:
		// The clocks were far ahead, which must not postpone a deadline until that date.
		s.moveDeadlines(func(deadlineMS, delayMS int64) int64 { return min(deadlineMS, latestMS+lifetimeMS+delayMS) })
	case outageMS > 0:
		s.moveDeadlines(func(deadlineMS, delayMS int64) int64 {
			return max(deadlineMS, min(deadlineMS+outageMS, latestMS+delayMS))
		})
	}
	s.DelayClockMS = min(max(s.DelayClockMS, earliestMS), latestMS)
}

// moveDeadlines sets the end of each pending deletion and recovery to the result of computeDeadline.
func (s *State) moveDeadlines(computeDeadline func(deadlineMS, delayMS int64) int64) {
	for number, shard := range s.Shards {
		s.changeSlots(uint32(number), shard.Slots.ListPendingDeletions(), func(index int, slot *keyring.Slot) {
			slot.DeleteAtMS = computeDeadline(slot.DeleteAtMS, s.DeletionDelays[getDeletionKey(uint32(number), index)])
		})
		s.replaceRecoveries(uint32(number), slices.Collect(maps.Keys(shard.Recoveries)), func(previous *keyring.Recovery) *keyring.Recovery {
			recovery := *previous
			recovery.RecoverAtMS = computeDeadline(recovery.RecoverAtMS, recovery.DelayMS)
			return &recovery
		})
	}
}

// changeSlots passes a copy of the records at indexes to change, and copies the shard's records once.
func (s *State) changeSlots(number uint32, indexes []int, change func(index int, slot *keyring.Slot)) {
	if len(indexes) == 0 {
		return
	}
	shard, changed := s.Shards[number], make(map[int]keyring.Slot, len(indexes))
	for _, index := range indexes {
		slot := shard.Slots.Get(index)
		change(index, &slot)
		changed[index] = slot
	}
	shard.Slots, s.effects.ChangedShards = shard.Slots.Replace(changed), append(s.effects.ChangedShards, number)
}

// HasDueDelay reports whether a pending deletion or recovery ends at or before clockMS.
func (s *State) HasDueDelay(clockMS int64) bool {
	for number, shard := range s.Shards {
		for i, recovery := range shard.Recoveries {
			if recovery.RecoverAtMS <= clockMS && !s.isSuspended(uint32(number), i) {
				return true
			}
		}
		if len(s.listDueDeletions(uint32(number), clockMS)) > 0 {
			return true
		}
	}
	return false
}
