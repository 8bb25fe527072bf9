package groupstate

import (
	"math"
	"reflect"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// ShardOverview holds what a member needs to know about all shards in each iteration, so that it need not visit them.
type ShardOverview struct {
	// OldestRefreshMS is the lowest Shard.RefreshedAtMS, or math.MaxInt64 without a shard. It omits the lost shards, which LostCount counts.
	OldestRefreshMS int64
	LostCount       int
	// urgencyMask has the bit of each shard's Urgency.
	urgencyMask uint
	// KeyCount is the sum of keyCounts, which has the number of records of each shard.
	KeyCount  int
	keyCounts []int
	// index is the State.Index that the overview describes.
	index uint64
}

// GetShardOverview returns the same pointer until an entry may have changed a shard other than by adding keys. The caller must not modify the result.
func (s *State) GetShardOverview() *ShardOverview {
	if s.overview == nil || s.overview.index != s.Index {
		o := &ShardOverview{OldestRefreshMS: math.MaxInt64, keyCounts: make([]int, len(s.Shards)), index: s.Index}
		for number, shard := range s.Shards {
			if shard.IsLost() {
				o.LostCount++
			} else {
				o.OldestRefreshMS, o.urgencyMask = min(o.OldestRefreshMS, shard.RefreshedAtMS), o.urgencyMask|1<<shard.Urgency
			}
			o.updateKeyCount(uint32(number), shard)
		}
		s.overview = o
	}
	return s.overview
}

// HasUrgency reports whether a shard has urgency.
func (o *ShardOverview) HasUrgency(urgency Urgency) bool { return o.urgencyMask&(1<<urgency) != 0 }

func (o *ShardOverview) updateKeyCount(number uint32, shard *Shard) {
	o.KeyCount += shard.Slots.Len() - o.keyCounts[number]
	o.keyCounts[number] = shard.Slots.Len()
}

// advanceOverview follows an applied entry. It keeps the overview valid if that has only creations, as nearly all entries of a busy group do.
func (s *State) advanceOverview(entry *Entry) {
	isOther := func(c Command) bool {
		return c.Request == nil || c.Request.Operation != auth.CreateKey || !reflect.DeepEqual(c, Command{Request: c.Request})
	}
	if s.overview == nil || s.overview.index+1 != s.Index || entry.Record != nil || slices.ContainsFunc(entry.Commands, isOther) {
		return
	}
	s.overview.index = s.Index
	for _, number := range s.effects.ChangedShards {
		s.overview.updateKeyCount(number, s.Shards[number])
	}
}
