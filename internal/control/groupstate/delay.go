package groupstate

import (
	"maps"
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
	s.changePendingDelays(func(key uint64, slot *keyring.Slot) {
		slot.DeleteAtMS = computeDeadline(slot.DeleteAtMS, s.DeletionDelays[key])
	}, func(recovery *keyring.Recovery) {
		recovery.RecoverAtMS = computeDeadline(recovery.RecoverAtMS, recovery.DelayMS)
	})
}

// changePendingDelays passes a copy of each pending deletion and recovery to its function, and publishes each shard once.
func (s *State) changePendingDelays(changeDeletion func(key uint64, slot *keyring.Slot), changeRecovery func(*keyring.Recovery)) {
	for number, shard := range s.Shards {
		pending := shard.Slots.ListPendingDeletions()
		if len(shard.Recoveries)+len(pending) == 0 {
			continue
		}
		changed := make(map[int]keyring.Slot, len(pending))
		for _, i := range pending {
			slot := shard.Slots.Get(i)
			changeDeletion(getDeletionKey(uint32(number), i), &slot)
			changed[i] = slot
		}
		shard.Slots, shard.Recoveries = shard.Slots.Replace(changed), maps.Clone(shard.Recoveries)
		for i, recovery := range shard.Recoveries {
			shard.Recoveries[i] = new(*recovery)
			changeRecovery(shard.Recoveries[i])
		}
		s.effects.ChangedShards = append(s.effects.ChangedShards, uint32(number))
	}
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
