package format4

import (
	"cmp"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// maxDeletionIDCount bounds the deletions that a state remembers for one key.
const maxDeletionIDCount = 16

// DeletionID identifies the scheduling of a deletion on every branch that has its entry. It is zero for an entry before format 4.
type DeletionID struct {
	_     struct{} `cbor:",toarray"`
	Index uint64
	// DeleteAtMS is the deadline that the entry set.
	DeleteAtMS int64
}

func getLastDeletionID(ids []DeletionID) DeletionID {
	if len(ids) == 0 {
		return DeletionID{}
	}
	return ids[len(ids)-1]
}

func (shard *Shard) appendDeletionID(index int, id DeletionID) {
	if shard.DeletionIDs == nil {
		shard.DeletionIDs = map[int][]DeletionID{}
	}
	ids := shard.DeletionIDs[index]
	shard.DeletionIDs[index] = slices.Concat(ids[max(len(ids)+1-maxDeletionIDCount, 0):], []DeletionID{id})
}

// recordDeletionID follows an operation that has changed the record at index.
func (s *State) recordDeletionID(shard *Shard, index int, operation auth.Operation) {
	switch {
	case s.isEntryBefore(formatWithShareClaims):
	case operation == auth.ScheduleDeletion:
		shard.appendDeletionID(index, DeletionID{Index: s.Index, DeleteAtMS: shard.Slots[index].DeleteAtMS})
	case operation == auth.CancelDeletion && len(shard.DeletionIDs[index]) == 0:
		shard.appendDeletionID(index, DeletionID{})
	}
}

// DeletionHold lets an import cancel a deletion that was pending at a possible fork.
type DeletionHold struct {
	_ struct{} `cbor:",toarray"`
	// UntilMS is the value of State.DelayClockMS at which the hold ends.
	UntilMS int64
	// SharedIndex is an entry that each lost branch has too.
	SharedIndex uint64
	// ReplacedIDs holds the deletions that imports have replaced by those of their branches.
	ReplacedIDs []DeletionID
}

// holdDeletion starts or renews the hold of the record at index.
func (s *State) holdDeletion(shard *Shard, index int, sharedIndex uint64) {
	hold, isHeld := shard.DeletionHolds[index]
	if !isHeld || sharedIndex < hold.SharedIndex {
		hold.SharedIndex = sharedIndex
	}
	if shard.DeletionHolds == nil {
		shard.DeletionHolds = map[int]DeletionHold{}
	}
	hold.UntilMS = s.DelayClockMS + ErasureHoldDuration.Milliseconds()
	shard.DeletionHolds[index] = hold
}

// holdPendingDeletions follows a possible fork, whose lost entries may have cancelled any pending deletion.
// Those deletions complete on time, but their keys keep their shares for an import.
// Only an order renews the hold of a deleted key, because one corrupt member can report a fork at each tick.
func (s *State) holdPendingDeletions(sharedIndex uint64, isOrder bool) {
	for _, shard := range s.Shards {
		for index, record := range shard.Slots {
			if isPendingDeletion(record) || isOrder && shard.DeletionHolds[index].UntilMS != 0 {
				s.holdDeletion(shard, index, sharedIndex)
			}
		}
	}
}

// deletionHistory is what another branch, which ends at lastIndex, knows about the deletions of a key.
type deletionHistory struct {
	record    Slot
	ids       []DeletionID
	lastIndex uint64
	// hasNoCancellation is true if the branch provably has no CancelDeletion of the key after the fork.
	hasNoCancellation bool
}

// hasCancelledDeletion reports whether the branch has cancelled the deletion of the record at index, or one that an import has replaced by it.
// A held deletion that the branch cannot list counts as cancelled unless the branch disproves that, because a wrong cancellation loses no key.
func (h *deletionHistory) hasCancelledDeletion(shard *Shard, index int) bool {
	hold, isHeld := shard.DeletionHolds[index]
	if h.record.State == keyring.KeyDeleted || !isHeld && !isPendingDeletion(shard.Slots[index]) {
		return false
	}
	ownIDs := append(slices.Clip(hold.ReplacedIDs), getLastDeletionID(shard.DeletionIDs[index]))
	if pendingID := getLastDeletionID(h.ids); isPendingDeletion(h.record) {
		isKnown := slices.Contains(ownIDs, pendingID)
		if pendingID.Index == 0 {
			isKnown = h.record.DeleteAtMS <= shard.Slots[index].DeleteAtMS
		}
		if isKnown {
			return false
		}
	}
	return slices.ContainsFunc(ownIDs, func(id DeletionID) bool {
		if slices.Contains(h.ids, id) {
			return isHeld || id.Index != 0
		}
		if id.Index == 0 && h.hasNoCancellation && len(hold.ReplacedIDs) == 0 {
			return false
		}
		isUnlistable := id.Index == 0 || len(h.ids) == maxDeletionIDCount && id.Index <= h.ids[0].Index
		return isUnlistable && isHeld && h.lastIndex > hold.SharedIndex
	})
}

// restoreCancellations ends each deletion that the other branch, which ends at lastIndex, has cancelled, and reports its key.
// The key is then disabled, or has that branch's later deletion, whose delay starts again.
func (s *State) restoreCancellations(exported *exportedKeys, lastIndex uint64, records importedRecords) {
	isCovered := s.isCoveredBy(exported.CancellationProof)
	for _, run := range exported.Shards {
		for offset, source := range run.Slots {
			sourceIndex := int(run.FirstSlot) + offset
			imported := records[recordID{int(run.Number), sourceIndex}]
			if imported.index < 0 {
				continue
			}
			shard, key, sourceKey := s.Shards[run.Number], getDeletionKey(run.Number, imported.index), getDeletionKey(run.Number, sourceIndex)
			history := deletionHistory{record: source, ids: exported.DeletionIDs[sourceKey], lastIndex: lastIndex, hasNoCancellation: isCovered && !exported.Cancellations[sourceKey]}
			if slot, _ := shard.Bindings.LocateRecord(imported.index); shard.ErasureEpochs[slot] != 0 || !history.hasCancelledDeletion(shard, imported.index) {
				continue
			}
			record := shard.Slots[imported.index]
			record.State, record.DeleteAtMS, imported.reason = keyring.KeyDisabled, 0, ImportHasOtherRecord
			delete(s.DeletionDelays, key)
			delete(s.RecentDeletions, key)
			if isPendingDeletion(source) {
				delayMS := cmp.Or(exported.Delays[sourceKey].DelayMS, source.DeleteAtMS-s.TimeMS)
				delayMS = min(max(delayMS, auth.MinDeletionDelay.Milliseconds()), auth.MaxDeletionDelay.Milliseconds())
				record.State, record.DeleteAtMS = keyring.KeyPendingDeletion, max(shard.Slots[imported.index].DeleteAtMS, source.DeleteAtMS, s.TimeMS+delayMS)
				s.replaceDeletionID(shard, imported.index, getLastDeletionID(history.ids))
				s.setDeletionDelay(key, delayMS)
				s.markRecentDeletion(key, delayMS)
			} else {
				delete(shard.DeletionHolds, imported.index)
			}
			s.replaceSlot(run.Number, imported.index, record)
		}
	}
}

// replaceDeletionID keeps the record at index under a hold, because another log may cancel the replaced deletion or the new one.
func (s *State) replaceDeletionID(shard *Shard, index int, id DeletionID) {
	if _, isHeld := shard.DeletionHolds[index]; !isHeld {
		s.holdDeletion(shard, index, s.Index)
	}
	hold := shard.DeletionHolds[index]
	hold.ReplacedIDs = append(hold.ReplacedIDs, getLastDeletionID(shard.DeletionIDs[index]))
	shard.DeletionHolds[index] = hold
	shard.appendDeletionID(index, id)
}
