package format4

import (
	"maps"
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
	if s.isEntryBefore(formatWithGroupKeys) && request.DeletionDelayMS < auth.MinDeletionDelay.Milliseconds() {
		startMS -= auth.MaxLifetime.Milliseconds()
	}
	return max(startMS, s.TimeMS+s.topology.Settings.GetTickPeriod().Milliseconds())
}

// trackDeletion records an applied request if it schedules a deletion.
func (s *State) trackDeletion(request *auth.Request, keyIndex int) {
	key := getDeletionKey(request.KeyID.Shard, keyIndex)
	delete(s.DeletionDelays, key)
	if request.Operation != auth.ScheduleDeletion || s.isEntryBefore(formatWithGroupKeys) {
		return
	}
	s.markRecentDeletion(key, request.DeletionDelayMS)
	if !s.isEntryBefore(formatWithShareClaims) {
		s.setDeletionDelay(key, request.DeletionDelayMS)
	}
}

func getDeletionKey(shard uint32, slotIndex int) uint64 { return uint64(shard)<<16 | uint64(slotIndex) }

func isPendingDeletion(slot Slot) bool { return slot.State == keyring.KeyPendingDeletion }

func (s *State) markRecentDeletion(key uint64, delayMS int64) {
	if s.RecentDeletions == nil {
		s.RecentDeletions = map[uint64]RecentDeletion{}
	}
	s.RecentDeletions[key] = RecentDeletion{Shard: uint32(key >> 16), Slot: uint16(key), DelayMS: delayMS, Index: s.Index}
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
		slot := s.Shards[deletion.Shard].Slots[deletion.Slot]
		if endMS := latestMS + deletion.DelayMS; slot.State == keyring.KeyPendingDeletion && slot.DeleteAtMS < endMS {
			slot.DeleteAtMS = endMS
			s.replaceSlot(deletion.Shard, int(deletion.Slot), slot)
		}
		// The reports name the previous tick, so their clocks were read after it.
		if deletion.Index <= s.TickIndex {
			delete(s.RecentDeletions, key)
		}
	}
}
