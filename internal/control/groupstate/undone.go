package groupstate

import (
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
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

// ListUndoneRevocations returns the credentials of current that a single operator has revoked in this log.
func (s *State) ListUndoneRevocations(current *topology.Topology) (ids []string) {
	logged, err := topology.Parse(s.TopologyDocument, s.operatorKey)
	if err != nil {
		return nil // The log has no topology yet.
	}
	for _, id := range s.RevokedCredentials {
		if credential := current.FindCredential(id); credential != nil && credential.AddedVersion <= logged.ApprovedID.Version {
			ids = append(ids, id)
		}
	}
	return ids
}

// KnowsChangesAfter reports whether an export has every key that was changed after index.
func (s *State) KnowsChangesAfter(index uint64) bool {
	hasEarlierKeys := slices.ContainsFunc(slices.Collect(maps.Values(s.Placements)), func(p *Placement) bool { return p.IsIndependent }) ||
		slices.ContainsFunc(slices.Collect(maps.Values(s.Outcomes)), (*Outcome).isFormat1Creation)
	return !hasEarlierKeys || index+1 >= s.ChangesKnownFromIndex
}

func (o *Outcome) isKeyChange() bool { return o.ForgetAtMS != 0 && o.Epoch == 0 }

// findChangedRecords returns the records that an entry after afterIndex has changed. Of the entries
// before format 4 it covers only the requests whose outcomes are still retained.
func (s *State) findChangedRecords(afterIndex uint64) map[recordID]bool {
	isChanged := map[recordID]bool{}
	for number, shard := range s.Shards {
		for index, changeIndex := range shard.ChangeIndexes {
			isChanged[recordID{number, index}] = changeIndex > afterIndex
		}
	}
	for _, outcome := range s.Outcomes {
		if outcome.Index > afterIndex && outcome.isKeyChange() {
			for _, id := range listRecordIDs(outcome.Slots) {
				isChanged[id] = true
			}
		}
	}
	return isChanged
}

// addChanges gives item the delays and deletions of its records, and the digest of each that isChanged holds.
func (s *State) addChanges(item *exportedKeys, isChanged map[recordID]bool, isCancelled map[uint64]bool) {
	item.Cancellations = map[uint64]bool{}
	item.Changes, item.Delays, item.DeletionIDs = map[uint64]recordDigest{}, map[uint64]pendingDelay{}, map[uint64][]DeletionID{}
	for _, run := range item.Shards {
		for offset := range run.Slots {
			index := int(run.FirstSlot) + offset
			key := getDeletionKey(run.Number, index)
			if isChanged[recordID{int(run.Number), index}] {
				item.Changes[key] = s.Shards[run.Number].digestRecord(index)
			}
			if delay := s.getPendingDelay(run.Number, index); delay.DeadlineMS != 0 {
				item.Delays[key] = delay
			}
			if ids := s.Shards[run.Number].DeletionIDs[index]; ids != nil {
				item.DeletionIDs[key] = ids
			}
			if isCancelled[key] {
				item.Cancellations[key] = true
			}
		}
	}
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
