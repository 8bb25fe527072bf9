package format4

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
)

// UnloggedDenialError refuses a CancelRecovery without deciding it. The credential does not sign owner_signature,
// so a member could otherwise remove it from a copy, and have the log reject the owner's own copy too.
type UnloggedDenialError struct {
	// Denial is not unwrapped, because prepareRequest records each *apierror.Error as a rejection.
	Denial error
}

func (e *UnloggedDenialError) Error() string { return e.Denial.Error() }

func (s *State) prepareKeyOperation(request *auth.Request, outcome *Outcome) (func(), error) {
	id := request.KeyID
	key, err := s.GetShardKeys(id.Shard).FindKey(id)
	if err != nil {
		return nil, apierror.New(apierror.KeyNotFound, "no key has the ID %s", id)
	}
	if key.State == keyring.KeyDeleted {
		return nil, apierror.New(apierror.KeyDeleted, "key %s is deleted", id)
	}
	rules := ownership.Rules{HasStrictEncoding: s.isEntryBefore(formatWithShareClaims), IgnoresBackupFlags: true}
	if err := rules.VerifyOwner(request, s.Scope.ClusterID, key.Owner); err != nil {
		if request.Operation == auth.CancelRecovery && !s.isEntryBefore(formatWithShareClaims) {
			return nil, &UnloggedDenialError{Denial: err}
		}
		return nil, err
	}
	if !s.isEntryBefore(formatWithGroupKeys) {
		if err := rules.VerifyNewOwner(request, s.topology, key.Owner); err != nil {
			return nil, err
		}
	}
	outcome.Slots = []SlotRange{{Shard: id.Shard, FirstSlot: uint16(key.Index), Count: 1}}
	// A retry may carry a later expiry than the copy that was applied.
	outcome.ForgetAtMS = request.ExpiresAtMS + retentionMS
	shard := s.Shards[id.Shard]
	if request.Operation == auth.RefreshKey {
		outcome.Epoch = shard.Epoch + 1
		return func() { s.requestRefresh(shard) }, nil
	}
	slot, err := s.changeSlot(shard.Slots[key.Index], request)
	if err != nil {
		return nil, err
	}
	recovery, err := s.changeRecovery(key, request)
	return func() {
		s.replaceSlot(id.Shard, key.Index, slot)
		s.replaceRecovery(id.Shard, key.Index, recovery)
		s.trackDeletion(request, key.Index)
		s.recordDeletionID(shard, key.Index, request.Operation)
		// CancelDeletion is the only request that changes a key under a hold.
		delete(shard.DeletionHolds, key.Index)
	}, err
}

// changeSlot holds the legal moves of a key's lifecycle.
func (s *State) changeSlot(slot Slot, request *auth.Request) (Slot, error) {
	isPendingDeletion := slot.State == keyring.KeyPendingDeletion
	if isPendingDeletion && request.Operation != auth.CancelDeletion {
		return slot, apierror.New(apierror.Conflict, "key %s is scheduled for deletion; cancel the deletion first", request.KeyID)
	}
	switch request.Operation {
	case auth.DisableKey:
		slot.State = keyring.KeyDisabled
	case auth.EnableKey:
		slot.State = keyring.KeyEnabled
	case auth.SetOwner:
		if err := request.CheckRecoveryOwner(slot.Owner); err != nil && !s.isEntryBefore(formatWithKeyTweaks) {
			return slot, err
		}
		slot.Owner = request.Owner
	case auth.ScheduleDeletion:
		slot.State, slot.DeleteAtMS = keyring.KeyPendingDeletion, s.getDelayStartMS(request)+request.DeletionDelayMS
	case auth.CancelDeletion:
		if !isPendingDeletion {
			return slot, apierror.New(apierror.Conflict, "key %s is not scheduled for deletion", request.KeyID)
		}
		slot.State, slot.DeleteAtMS = keyring.KeyDisabled, 0
	case auth.StartRecovery, auth.CancelRecovery:
		// changeRecovery makes the change.
	default:
		return slot, apierror.New(apierror.InvalidArgument, "operation %s does not go through the log", request.Operation)
	}
	return slot, nil
}

func (s *State) replaceSlot(number uint32, slotIndex int, slot Slot) {
	shard := s.Shards[number]
	shard.Slots = slices.Clone(shard.Slots)
	shard.Slots[slotIndex] = slot
	if !s.isEntryBefore(formatWithShareClaims) {
		if shard.ChangeIndexes == nil {
			shard.ChangeIndexes = map[int]uint64{}
		}
		shard.ChangeIndexes[slotIndex] = s.Index
	}
	s.effects.ChangedShards = append(s.effects.ChangedShards, number)
}
