package format4

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
)

// recordDigest covers a key's state, owner and pending recovery. It omits deadlines, which each branch moves by itself.
type recordDigest [16]byte

func (shard *Shard) digestRecord(index int) recordDigest {
	var pendingOwner []byte
	if recovery := shard.Recoveries[index]; recovery != nil {
		pendingOwner = recovery.Owner
	}
	digest := codec.ComputeDigest("key-record", shard.Slots[index].State, string(shard.Slots[index].Owner), string(pendingOwner))
	return recordDigest(digest[:])
}

// pendingDelay is zero for a key without a pending deletion or recovery. DelayMS is 0 for a deletion in a state before format 4.
type pendingDelay struct {
	_                   struct{} `cbor:",toarray"`
	DeadlineMS, DelayMS int64
}

func (s *State) getPendingDelay(number uint32, index int) pendingDelay {
	shard := s.Shards[number]
	if recovery := shard.Recoveries[index]; recovery != nil {
		return pendingDelay{DeadlineMS: recovery.RecoverAtMS, DelayMS: recovery.DelayMS}
	}
	if slot := shard.Slots[index]; isPendingDeletion(slot) {
		return pendingDelay{DeadlineMS: slot.DeleteAtMS, DelayMS: s.DeletionDelays[getDeletionKey(number, index)]}
	}
	return pendingDelay{}
}

// isPreservedBy accepts a later deadline, which an order, an outage or a repetition causes.
func (d pendingDelay) isPreservedBy(present pendingDelay) bool {
	return present.DeadlineMS >= d.DeadlineMS && (d.DelayMS == 0 || present.DelayMS == d.DelayMS)
}

// reportUndoneChanges marks each key that the other branch has changed, and that has another record in the group.
func (s *State) reportUndoneChanges(exported *exportedKeys, records importedRecords) {
	for id, record := range records {
		key := getDeletionKey(uint32(id[0]), id[1])
		digest, isChanged := exported.Changes[key]
		if isChanged && record.reason == 0 &&
			(s.Shards[id[0]].digestRecord(record.index) != digest || !exported.Delays[key].isPreservedBy(s.getPendingDelay(uint32(id[0]), record.index))) {
			record.reason = ImportHasOtherRecord
		}
	}
}
