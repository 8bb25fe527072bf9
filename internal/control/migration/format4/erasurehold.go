package format4

import (
	"slices"
	"time"
)

// ErasureHoldDuration is the time that the operators have to import the keys of a lost branch.
const ErasureHoldDuration = 30 * 24 * time.Hour

// maxSurplusShardCount bounds, per curve, the spare shards that holds add to Settings.SpareShards. One corrupt member can start a hold at each tick.
const maxSurplusShardCount = 8

// ErasureHold postpones the erasure of the slots that another branch of the log may have given to other keys.
type ErasureHold struct {
	_ struct{} `cbor:",toarray"`
	// FirstSlot is the lowest slot that is held.
	FirstSlot int
	// UntilMS is the value of State.DelayClockMS at which the hold ends.
	UntilMS int64
}

// observeForkReports precedes the changes of a tick. A seat's SettledIndex is on both branches until it reports
// on this one: a restored member sets SuspectsFork in that report, and a member of another branch sends none.
func (s *State) observeForkReports(reports []Report) {
	var sharedIndexes []uint64
	for _, report := range reports {
		if report.SuspectsFork {
			sharedIndexes = append(sharedIndexes, report.SharedIndex)
		}
	}
	if len(sharedIndexes) > 0 {
		s.ForkReportIndex, s.ForkSharedIndex = s.Index, slices.Min(sharedIndexes)
		sharedIndex := max(s.GetCompactionIndex(), s.ForkSharedIndex)
		s.holdErasures(sharedIndex)
		s.holdPendingDeletions(sharedIndex, false)
	}
}

// holdErasures holds each slot that was free at sharedIndex, which all branches have.
func (s *State) holdErasures(sharedIndex uint64) {
	assignedCounts := make([]int, len(s.Shards))
	countSlots := func(outcome *Outcome) {
		for _, slots := range outcome.Slots {
			// Slots are assigned in ascending order. An imported record at another index than its slot's says nothing about that.
			last := int(slots.FirstSlot) + int(slots.Count) - 1
			if slot, _ := s.Shards[slots.Shard].Bindings.LocateRecord(last); slot == last && outcome.Index <= sharedIndex {
				assignedCounts[slots.Shard] = max(assignedCounts[slots.Shard], last+1)
			}
		}
	}
	for _, placement := range s.Placements {
		countSlots(&placement.Outcome)
	}
	for _, outcome := range s.Outcomes {
		countSlots(outcome)
	}
	for number, shard := range s.Shards {
		// The lower slots keep the end of their earlier hold.
		if firstSlot := assignedCounts[number]; firstSlot < shard.SlotCount {
			earlier := slices.DeleteFunc(shard.ErasureHolds, func(hold ErasureHold) bool { return hold.FirstSlot >= firstSlot })
			shard.ErasureHolds = append(earlier, ErasureHold{FirstSlot: firstSlot, UntilMS: s.DelayClockMS + ErasureHoldDuration.Milliseconds()})
		}
	}
}

func (shard *Shard) isErasureHeld(slot int) bool {
	return len(shard.ErasureHolds) > 0 && slot >= shard.ErasureHolds[0].FirstSlot
}

// listShardsForCreation returns all shard numbers, with those last whose next slot is held.
func (s *State) listShardsForCreation() []int {
	var unheld, held []int
	for number, shard := range s.Shards {
		if shard.isErasureHeld(len(shard.Slots)) {
			held = append(held, number)
		} else {
			unheld = append(unheld, number)
		}
	}
	return append(unheld, held...)
}
