package format4

import (
	"maps"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// maxTickLateness is the time that a tick may take beyond its period, for an election and the collection of reports.
const maxTickLateness = 3 * time.Second

// startDelayClock runs at the first entry of format 4. Earlier formats did not store the delay
// of a deletion, so its remaining time stands for it.
func (s *State) startDelayClock() {
	s.DelayClockMS = s.TimeMS
	for number, shard := range s.Shards {
		for i, slot := range shard.Slots {
			if isPendingDeletion(slot) {
				key := getDeletionKey(uint32(number), i)
				s.setDeletionDelay(key, max(auth.MinDeletionDelay.Milliseconds(), slot.DeleteAtMS-s.TimeMS, s.RecentDeletions[key].DelayMS))
			}
		}
	}
}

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

// moveDeadlines sets the end of each pending deletion, recovery and ErasureHold to the result of computeDeadline.
func (s *State) moveDeadlines(computeDeadline func(deadlineMS, delayMS int64) int64) {
	for _, shard := range s.Shards {
		for i, hold := range shard.ErasureHolds {
			shard.ErasureHolds[i].UntilMS = computeDeadline(hold.UntilMS, ErasureHoldDuration.Milliseconds())
		}
		for index, hold := range shard.DeletionHolds {
			hold.UntilMS = computeDeadline(hold.UntilMS, ErasureHoldDuration.Milliseconds())
			shard.DeletionHolds[index] = hold
		}
	}
	s.changePendingDelays(func(key uint64, slot *Slot) {
		slot.DeleteAtMS = computeDeadline(slot.DeleteAtMS, s.DeletionDelays[key])
	}, func(recovery *keyring.Recovery) {
		recovery.RecoverAtMS = computeDeadline(recovery.RecoverAtMS, recovery.DelayMS)
	})
}

// restartDelays treats each pending deletion and recovery as requested by this entry, so that the next
// two ticks start its whole delay again. A lost entry may have cancelled it.
func (s *State) restartDelays() {
	s.changePendingDelays(func(key uint64, _ *Slot) {
		s.markRecentDeletion(key, s.DeletionDelays[key])
	}, func(recovery *keyring.Recovery) {
		recovery.RecentIndex = s.Index
	})
}

// changePendingDelays passes a copy of each pending deletion and recovery to its function, and publishes each shard once.
func (s *State) changePendingDelays(changeDeletion func(key uint64, slot *Slot), changeRecovery func(*keyring.Recovery)) {
	for number, shard := range s.Shards {
		if len(shard.Recoveries) == 0 && !slices.ContainsFunc(shard.Slots, isPendingDeletion) {
			continue
		}
		shard.Slots, shard.Recoveries = slices.Clone(shard.Slots), maps.Clone(shard.Recoveries)
		for i := range shard.Slots {
			if isPendingDeletion(shard.Slots[i]) {
				changeDeletion(getDeletionKey(uint32(number), i), &shard.Slots[i])
			}
		}
		for i, recovery := range shard.Recoveries {
			shard.Recoveries[i] = new(*recovery)
			changeRecovery(shard.Recoveries[i])
		}
		s.effects.ChangedShards = append(s.effects.ChangedShards, uint32(number))
	}
}
