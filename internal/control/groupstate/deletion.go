package groupstate

import (
	"maps"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// RecentDeletion is a scheduled deletion whose time of application no later tick has bounded yet.
type RecentDeletion struct {
	_       struct{} `cbor:",toarray"`
	Shard   uint32
	Slot    uint16
	DelayMS int64
	// Index is the index of the entry that scheduled the deletion.
	Index uint64
}

// getDelayStartMS returns the time from which the delay of a deletion or recovery counts. Group time
// lags by one tick, by an outage, or by a corrupt leader's choice, but no request is
// sent after its signed expiry.
func (s *State) getDelayStartMS(request *auth.Request) int64 {
	startMS := request.ExpiresAtMS
	return max(startMS, s.TimeMS+s.topology.Settings.GetTickPeriod().Milliseconds())
}

// trackDeletion records an applied request if it schedules a deletion.
func (s *State) trackDeletion(request *auth.Request, keyIndex int) {
	key := getDeletionKey(request.KeyID.Shard, keyIndex)
	s.forgetDeletion(key)
	if request.Operation != auth.ScheduleDeletion {
		return
	}
	s.setRecentDeletion(key, RecentDeletion{Shard: request.KeyID.Shard, Slot: uint16(keyIndex), DelayMS: request.DeletionDelayMS, Index: s.Index})
	s.setDeletionDelay(key, request.DeletionDelayMS)
}

// forgetDeletion follows a change of a key's record that ends its pending deletion, if any.
func (s *State) forgetDeletion(key uint64) {
	if delete(s.DeletionDelays, key); s.splitsSnapshotCore() {
		delete(s.RecentDeletions, key)
	}
}

// moveDelaysToShards runs at the barrier. A shard's chunk has only the delays of pending deletions, and no rule reads another.
func (s *State) moveDelaysToShards() {
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(s.DeletionDelays)), maps.Keys(s.RecentDeletions)) {
		number, index := splitDeletionKey(key)
		if _, isPending := slices.BinarySearch(s.Shards[number].Slots.ListPendingDeletions(), index); !isPending {
			s.forgetDeletion(key)
		}
	}
	for _, shard := range s.Shards {
		if len(shard.Slots.ListPendingDeletions()) > 0 {
			shard.chunks.recordsChunk = nil
		}
	}
}

// selectPending returns the elements of values that belong to the pending deletions of a shard.
func selectPending[Value any](values map[uint64]Value, number uint32, shard *Shard) (selected map[uint64]Value) {
	for _, index := range shard.Slots.ListPendingDeletions() {
		key := getDeletionKey(number, index)
		if value, isFound := values[key]; isFound {
			if selected == nil {
				selected = map[uint64]Value{}
			}
			selected[key] = value
		}
	}
	return selected
}

func getDeletionKey(shard uint32, slotIndex int) uint64 { return uint64(shard)<<16 | uint64(slotIndex) }

func splitDeletionKey(key uint64) (shard uint32, slotIndex int) {
	return uint32(key >> 16), int(uint16(key))
}

func isPendingDeletion(slot keyring.Slot) bool { return slot.State == keyring.KeyPendingDeletion }

func (s *State) setRecentDeletion(key uint64, deletion RecentDeletion) {
	if s.RecentDeletions == nil {
		s.RecentDeletions = map[uint64]RecentDeletion{}
	}
	s.RecentDeletions[key] = deletion
}

func (s *State) setDeletionDelay(key uint64, delayMS int64) {
	if s.DeletionDelays == nil {
		s.DeletionDelays = map[uint64]int64{}
	}
	s.DeletionDelays[key] = delayMS
}

// postponeLateDeletions leaves the whole delay for a cancellation if a request was applied
// after its expiry, which old group time permits. It runs in a tick, before TickIndex advances.
func (s *State) postponeLateDeletions(latestMS int64) {
	for _, key := range slices.Sorted(maps.Keys(s.RecentDeletions)) {
		deletion := s.RecentDeletions[key]
		slot := s.Shards[deletion.Shard].Slots.Get(int(deletion.Slot))
		if endMS := latestMS + deletion.DelayMS; slot.State == keyring.KeyPendingDeletion && slot.DeleteAtMS < endMS {
			slot.DeleteAtMS = endMS
			s.replaceSlot(deletion.Shard, int(deletion.Slot), slot)
		}
		// The reports name the previous tick, so their clocks were read after it.
		if deletion.Index <= s.TickIndex {
			delete(s.RecentDeletions, key)
			s.Shards[deletion.Shard].chunks.recordsChunk = nil
		}
	}
}

// deadlineCache holds the lowest DeleteAtMS among the pending deletions of slots.
type deadlineCache struct {
	slots      keyring.Slots
	earliestMS int64
}

// listDueDeletions returns the indexes of a shard's pending deletions that end by clockMS, and are not suspended.
// It decodes no record while the shard is unchanged, and no deadline has passed.
func (s *State) listDueDeletions(number uint32, clockMS int64) (due []int) {
	shard := s.Shards[number]
	cache := &shard.deadlines
	if shard.Slots.IsIdentical(cache.slots) && clockMS < cache.earliestMS {
		return nil
	}
	*cache = deadlineCache{earliestMS: math.MaxInt64}
	for _, i := range shard.Slots.ListPendingDeletions() {
		deadlineMS := shard.Slots.Get(i).DeleteAtMS
		if *cache = (deadlineCache{shard.Slots, min(cache.earliestMS, deadlineMS)}); deadlineMS <= clockMS && !s.isSuspended(number, i) {
			due = append(due, i)
		}
	}
	return due
}

func (s *State) completeDeletions(number uint32, indexes []int) {
	s.changeSlots(number, indexes, func(_ int, slot *keyring.Slot) { slot.State = keyring.KeyDeleted })
	for _, i := range indexes {
		s.recordDeletion(number, i)
		s.forgetDeletion(getDeletionKey(number, i))
	}
}
