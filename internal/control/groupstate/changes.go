package groupstate

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// KeyChange is a request that took effect, a deletion or recovery that became final, or a restore.
type KeyChange struct {
	// Request is nil unless a request has made the change.
	Request *auth.Request
	// IsRecovery tells a completed recovery from a deletion.
	IsRecovery bool
	// IsCancelled says that the deletion or recovery has ended without effect, because a log was lost.
	IsCancelled bool
	// IsRestored says that an order has added the keys of a lost branch, or names of them.
	IsRestored bool
	// Keys holds the records after the change.
	Keys []keyring.Key
}

// keysPerTask is the number of new keys whose public keys one goroutine computes together.
const keysPerTask = 32

// newKeys locates the keys of the element changeIndex of Effects.KeyChanges, which is a creation.
type newKeys struct {
	changeIndex int
	// shards holds the shard of each element of slots, as of that change.
	slots  []SlotRange
	shards []*keyring.ShardKeys
}

// completeCreations sets the Keys of the entry's creations. It computes their public keys together, which shares the inversions.
func (s *State) completeCreations() {
	var runs []SlotRange
	for _, creation := range s.effects.creations {
		for _, slots := range creation.slots {
			for index := slots.FirstSlot; index < slots.FirstSlot+slots.Count; index++ {
				runs = appendSlot(runs, slots.Shard, index)
			}
		}
	}
	processors.RunInParallel(len(runs), func(i int) { s.GetShardKeys(runs[i].Shard).FillCache(int(runs[i].FirstSlot), int(runs[i].Count)) })
	for _, creation := range s.effects.creations {
		change := &s.effects.KeyChanges[creation.changeIndex]
		for i, slots := range creation.slots {
			change.Keys = appendKeys(change.Keys, creation.shards[i], slots)
		}
	}
	s.effects.creations = nil
}

// appendSlot extends a run of fewer than keysPerTask slots that ends at index, or else starts one.
func appendSlot(runs []SlotRange, shard uint32, index uint16) []SlotRange {
	for i := range slices.Backward(runs) {
		if run := &runs[i]; run.Shard == shard && run.FirstSlot+run.Count == index && run.Count < keysPerTask {
			run.Count++
			return runs
		} else if run.Shard == shard {
			break
		}
	}
	return append(runs, SlotRange{Shard: shard, FirstSlot: index, Count: 1})
}

// observeRequest returns the function that adds request, which may be nil, to
// Effects.KeyChanges if it has taken effect between the two calls.
func (s *State) observeRequest(request *auth.Request) func() {
	findOutcome := func() *Outcome {
		if request.Operation == auth.CreateKey {
			return s.FindOutcome(request)
		}
		return s.Outcomes[GetRequestKey(request)]
	}
	// A creation has an outcome with keys only if its first name has keys.
	if request == nil || s.isRepeatedLabel(request) || request.Operation != auth.CreateKey && findOutcome() != nil {
		return func() {}
	}
	return func() {
		outcome := findOutcome()
		if outcome == nil || len(outcome.Slots) == 0 {
			return
		}
		change := KeyChange{Request: request}
		// A second name can get a key that has no tweak. An import has brought its public key.
		if request.Operation == auth.CreateKey && request.Import == nil && s.hasBinding(outcome.Slots[0]) {
			creation := newKeys{changeIndex: len(s.effects.KeyChanges), slots: outcome.Slots}
			for _, slots := range outcome.Slots {
				creation.shards = append(creation.shards, s.GetShardKeys(slots.Shard))
			}
			s.effects.creations = append(s.effects.creations, creation)
		} else {
			change.Keys = s.ListKeys(outcome)
		}
		s.effects.KeyChanges = append(s.effects.KeyChanges, change)
	}
}

// isRepeatedLabel reports whether request is a creation whose label has its key. Its entry records only the request ID.
func (s *State) isRepeatedLabel(request *auth.Request) bool {
	if request.Operation != auth.CreateKey {
		return false
	}
	placement := s.findNamePlacement(request.SplitNames()[0])
	return placement != nil && placement.hasKeys()
}

func (s *State) recordDeletion(shard uint32, slotIndex int) {
	s.markDeletion(s.Shards[shard])
	s.endSuspension(getDeletionKey(shard, slotIndex))
	s.effects.KeyChanges = append(s.effects.KeyChanges, KeyChange{Keys: []keyring.Key{s.GetShardKeys(shard).GetKey(slotIndex)}})
}
