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
	shard := s.Shards[number]
	if shard.Recoveries[slotIndex] == recovery {
		return
	}
	recoveries := map[int]*keyring.Recovery{}
	maps.Copy(recoveries, shard.Recoveries)
	if delete(recoveries, slotIndex); recovery != nil {
		recoveries[slotIndex] = recovery
	}
	shard.Recoveries = recoveries
	s.effects.ChangedShards = append(s.effects.ChangedShards, number)
}

// advanceRecoveries postpones recent recoveries as postponeLateDeletions does, and completes
// those whose delay has ended. It runs in a tick, before TickIndex advances.
func (s *State) advanceRecoveries(earliestMS, latestMS int64) {
	for number, shard := range s.Shards {
		if len(shard.Recoveries) == 0 {
			continue
		}
		for _, slotIndex := range slices.Sorted(maps.Keys(shard.Recoveries)) {
			switch recovery := *shard.Recoveries[slotIndex]; {
			case recovery.RecentIndex != 0:
				recovery.RecoverAtMS = max(recovery.RecoverAtMS, latestMS+recovery.DelayMS)
				if recovery.RecentIndex <= s.TickIndex {
					recovery.RecentIndex = 0
				}
				s.replaceRecovery(uint32(number), slotIndex, &recovery)
			case recovery.RecoverAtMS <= earliestMS && !s.isSuspended(uint32(number), slotIndex):
				slot := shard.Slots.Get(slotIndex)
				slot.Owner, slot.SessionAnchor = recovery.Owner, s.entryAnchor
				s.replaceSlot(uint32(number), slotIndex, slot)
				s.replaceRecovery(uint32(number), slotIndex, nil)
				key := s.GetShardKeys(uint32(number)).GetKey(slotIndex)
				s.effects.KeyChanges = append(s.effects.KeyChanges, KeyChange{IsRecovery: true, Keys: []keyring.Key{key}})
			}
		}
	}
}
