package groupstate

import (
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// changeRecovery returns the pending recovery of a key after an authorized request, or nil. A second StartRecovery
// restarts the delay. Any change that an owner signs ends the recovery, so no key that is pending deletion has one.
func (s *State) changeRecovery(key keyring.Key, request *auth.Request) (*keyring.Recovery, error) {
	switch {
	case request.Operation == auth.CancelRecovery && key.Recovery == nil:
		return nil, apierror.New(apierror.Conflict, "key %s has no pending recovery", key.ID)
	case request.Operation == auth.StartRecovery:
		return s.buildRecovery(key.Owner, request)
	case request.Operation.RequiresOwner():
		return nil, nil
	}
	return key.Recovery, nil
}

// buildRecovery keeps the recovery owner and the delay, which only an owner can change.
func (s *State) buildRecovery(currentOwner auth.Owner, request *auth.Request) (*keyring.Recovery, error) {
	set, err := currentOwner.DecodeSet()
	if err != nil {
		return nil, err
	}
	requested, err := request.Owner.DecodeSet()
	if err != nil {
		return nil, err
	}
	set.Owners = requested.Owners
	owner, err := set.Encode()
	delayMS := set.RecoveryDelay.Milliseconds()
	return &keyring.Recovery{Owner: owner, RecoverAtMS: s.getDelayStartMS(request) + delayMS, DelayMS: delayMS, RecentIndex: s.Index}, err
}

// replaceRecovery removes the slot's recovery if recovery is nil.
func (s *State) replaceRecovery(number uint32, slotIndex int, recovery *keyring.Recovery) {
	if s.Shards[number].Recoveries[slotIndex] != recovery {
		s.replaceRecoveries(number, []int{slotIndex}, func(*keyring.Recovery) *keyring.Recovery { return recovery })
	}
}

// replaceRecoveries sets the recoveries at indexes to the results of replace, and copies the shard's map once. nil removes one.
func (s *State) replaceRecoveries(number uint32, indexes []int, replace func(*keyring.Recovery) *keyring.Recovery) {
	if len(indexes) == 0 {
		return
	}
	shard := s.Shards[number]
	recoveries := make(map[int]*keyring.Recovery, len(shard.Recoveries)+1)
	maps.Copy(recoveries, shard.Recoveries)
	for _, index := range indexes {
		if recoveries[index] = replace(recoveries[index]); recoveries[index] == nil {
			delete(recoveries, index)
		}
	}
	shard.Recoveries = recoveries
	s.effects.ChangedShards = append(s.effects.ChangedShards, number)
}

func (s *State) removeRecoveries(number uint32, indexes []int) {
	s.replaceRecoveries(number, indexes, func(*keyring.Recovery) *keyring.Recovery { return nil })
}

// listRecoveries returns, in ascending order, the indexes of the recoveries that satisfy isIncluded.
func (shard *Shard) listRecoveries(isIncluded func(index int, recovery *keyring.Recovery) bool) (indexes []int) {
	for index, recovery := range shard.Recoveries {
		if isIncluded(index, recovery) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// postponeLateRecoveries is postponeLateDeletions for recoveries.
func (s *State) postponeLateRecoveries(latestMS int64) {
	for number, shard := range s.Shards {
		recent := shard.listRecoveries(func(_ int, recovery *keyring.Recovery) bool { return recovery.RecentIndex != 0 })
		s.replaceRecoveries(uint32(number), recent, func(previous *keyring.Recovery) *keyring.Recovery {
			recovery := *previous
			recovery.RecoverAtMS = max(recovery.RecoverAtMS, latestMS+recovery.DelayMS)
			if recovery.RecentIndex <= s.TickIndex {
				recovery.RecentIndex = 0
			}
			return &recovery
		})
	}
}

// listDueRecoveries omits those that postponeLateRecoveries may still move.
func (s *State) listDueRecoveries(number uint32, clockMS int64) []int {
	return s.Shards[number].listRecoveries(func(index int, recovery *keyring.Recovery) bool {
		return recovery.RecentIndex == 0 && recovery.RecoverAtMS <= clockMS && !s.isSuspended(number, index)
	})
}

func (s *State) completeRecoveries(number uint32, indexes []int) {
	s.changeSlots(number, indexes, func(index int, slot *keyring.Slot) {
		slot.Owner, slot.SessionAnchor = s.Shards[number].Recoveries[index].Owner, s.entryAnchor
	})
	s.removeRecoveries(number, indexes)
	keys := s.GetShardKeys(number)
	for _, index := range indexes {
		s.effects.KeyChanges = append(s.effects.KeyChanges, KeyChange{IsRecovery: true, Keys: []keyring.Key{keys.GetKey(index)}})
	}
}
