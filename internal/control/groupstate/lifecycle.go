package groupstate

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
)

// UnloggedDenialError refuses a request for its owners' signatures without deciding it. Unless the credential has signed
// those, a member could otherwise alter them in a copy, and have the log reject the owner's own copy too.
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
	if err := request.CheckNamespace(s.topology, key.Namespace); err != nil {
		return nil, err
	}
	if key.State == keyring.KeyDeleted {
		return nil, apierror.New(apierror.KeyDeleted, "key %s is deleted", id)
	}
	if err := s.checkKeyOwners(request, key.Owner); err != nil {
		return nil, err
	}
	outcome.Slots = []SlotRange{{Shard: id.Shard, FirstSlot: uint16(key.Index), Count: 1}}
	// A retry may carry a later expiry than the copy that was applied.
	outcome.ForgetAtMS = request.ExpiresAtMS + retentionMS
	shard := s.Shards[id.Shard]
	if request.Operation == auth.RefreshKey {
		outcome.Epoch = shard.Epoch + 1
		return func() { s.requestRefresh(shard) }, nil
	}
	if request.Operation == auth.RevokeSessions {
		return s.prepareRevocation(&key)
	}
	slot, err := s.changeSlot(shard.Slots.Get(key.Index), request)
	if err != nil {
		return nil, err
	}
	recovery, err := s.changeRecovery(key, request)
	return func() {
		// A request that ends or restarts a suspended delay is later than any abandoned entry.
		if isPendingDeletion(shard.Slots.Get(key.Index)) || recovery != key.Recovery {
			s.endSuspension(getDeletionKey(id.Shard, key.Index))
		}
		s.replaceSlot(id.Shard, key.Index, slot)
		s.replaceRecovery(id.Shard, key.Index, recovery)
		s.trackDeletion(request, key.Index)
	}, err
}

// checkKeyOwners is checkOwnerSignatures for a change of a key with owner.
func (s *State) checkKeyOwners(request *auth.Request, owner auth.Owner) error {
	rules := s.getOwnershipRules()
	err := rules.VerifyOwner(request, s.Scope.ClusterID, owner)
	if err == nil {
		// No copy has another role, so this is a rejection.
		if err := ownership.CheckFirstOwnerRole(request, s.topology, owner); err != nil {
			return err
		}
		err = rules.VerifyNewOwner(request, s.topology, owner)
	}
	if err != nil && (request.Operation.ProtectsOwner() || s.skipsUncoveredDenials() && !request.CoversOwnerSignatures(s.topology)) {
		return &UnloggedDenialError{Denial: err}
	}
	return err
}

// prepareRevocation ends a key's sessions in any state, and leaves a pending deletion or recovery as it is.
func (s *State) prepareRevocation(key *keyring.Key) (func(), error) {
	if len(key.Owner) == 0 {
		return nil, apierror.New(apierror.Conflict, "key %s has no owner, and so no session", key.ID)
	}
	return func() {
		slot := s.Shards[key.ID.Shard].Slots.Get(key.Index)
		slot.SessionAnchor = s.entryAnchor
		s.replaceSlot(key.ID.Shard, key.Index, slot)
	}, nil
}

// changeSlot holds the legal moves of a key's lifecycle.
func (s *State) changeSlot(slot keyring.Slot, request *auth.Request) (keyring.Slot, error) {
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
		if err := request.CheckRecoveryOwner(slot.Owner); err != nil {
			return slot, err
		}
		slot.Owner, slot.SessionAnchor = request.Owner, s.entryAnchor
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

func (s *State) replaceSlot(number uint32, slotIndex int, slot keyring.Slot) {
	shard := s.Shards[number]
	shard.Slots = shard.Slots.Replace(map[int]keyring.Slot{slotIndex: slot})
	s.effects.ChangedShards = append(s.effects.ChangedShards, number)
}
