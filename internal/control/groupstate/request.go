package groupstate

import (
	"errors"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// ErrAlreadyApplied is returned by CheckCommand for a request that has an outcome.
var ErrAlreadyApplied = errors.New("the request has been applied before")

// RequestKey identifies a request by its credential and request ID.
type RequestKey [16]byte

// GetRequestKey returns the key of a request.
func GetRequestKey(request *auth.Request) RequestKey {
	digest := codec.ComputeDigest("request-key", request.CredentialID, request.RequestID)
	return RequestKey(digest[:])
}

// SlotRange is a run of slots in one shard.
type SlotRange struct {
	_                struct{} `cbor:",toarray"`
	Shard            uint32
	FirstSlot, Count uint16
}

// Outcome is what a request did.
type Outcome struct {
	_          struct{} `cbor:",toarray"`
	BodyDigest [16]byte
	// Index is the index of the entry that applied the request.
	Index uint64
	// Slots holds the created keys or the named key. It is empty after a redirect.
	Slots []SlotRange
	// Epoch is the epoch that a refresh request waits for, or 0.
	Epoch uint64
	// ForgetAtMS is 0 for a create request.
	ForgetAtMS int64
}

// MatchesRequest reports whether request has the body that produced the outcome.
func (o *Outcome) MatchesRequest(request *auth.Request) bool {
	digest := request.GetBodyDigest()
	return o.BodyDigest == [16]byte(digest[:])
}

// ListKeys returns the current records of the outcome's keys.
func (s *State) ListKeys(outcome *Outcome) []keyring.Key {
	var keys []keyring.Key
	for _, slots := range outcome.Slots {
		shardKeys := s.GetShardKeys(slots.Shard)
		for offset := range slots.Count {
			keys = append(keys, shardKeys.GetKey(int(slots.FirstSlot+offset)))
		}
	}
	return keys
}

func (s *State) prepareRequest(request *auth.Request) (func(), error) {
	key := GetRequestKey(request)
	if s.Outcomes[key] != nil {
		return nil, ErrAlreadyApplied
	}
	if err := request.VerifyCredential(s.topology); err != nil {
		return nil, err
	}
	if request.GetGroup() != s.Scope.Group {
		return nil, apierror.New(apierror.InvalidArgument, "the request is for group %d, not group %d", request.GetGroup(), s.Scope.Group)
	}
	if request.ExpiresAtMS < s.TimeMS {
		return nil, apierror.New(apierror.RequestExpired, "the request expired at %d ms, and the group's time is %d ms", request.ExpiresAtMS, s.TimeMS)
	}
	digest := request.GetBodyDigest()
	outcome := &Outcome{BodyDigest: [16]byte(digest[:]), Index: s.Index}
	prepare := s.prepareKeyOperation
	if request.Operation == auth.CreateKey {
		prepare = s.prepareCreation
	}
	change, err := prepare(request, outcome)
	return func() {
		change()
		s.Outcomes[key] = outcome
	}, err
}

func (s *State) prepareCreation(request *auth.Request, outcome *Outcome) (func(), error) {
	keyCurve, remaining := request.Scheme.GetCurve(), int(request.Count)
	if free := s.CountFreeSlots(keyCurve); free < remaining {
		if request.AllowRedirect {
			return func() {}, nil
		}
		return nil, apierror.New(apierror.NoCapacity,
			"group %d has %d spare %s keys and %d were requested; generating more needs all 7 members", s.Scope.Group, free, keyCurve, remaining)
	}
	return func() {
		for number, shard := range s.Shards {
			count := min(remaining, shard.SlotCount-len(shard.Slots))
			if shard.Curve != keyCurve || count == 0 {
				continue
			}
			outcome.Slots = append(outcome.Slots, SlotRange{Shard: uint32(number), FirstSlot: uint16(len(shard.Slots)), Count: uint16(count)})
			shard.Slots = append(shard.Slots, slices.Repeat([]keyring.Slot{{Scheme: request.Scheme, Owner: request.Owner}}, count)...)
			s.effects.ChangedShards = append(s.effects.ChangedShards, uint32(number))
			remaining -= count
		}
	}, nil
}

func (s *State) prepareKeyOperation(request *auth.Request, outcome *Outcome) (func(), error) {
	id := request.KeyID
	key, err := s.GetShardKeys(id.Shard).FindKey(id)
	if err != nil {
		return nil, apierror.New(apierror.KeyNotFound, "no key has the ID %s", id)
	}
	if key.State == keyring.KeyDeleted {
		return nil, apierror.New(apierror.KeyDeleted, "key %s is deleted", id)
	}
	if err := request.VerifyOwner(s.Scope.ClusterID, key.Owner); err != nil {
		return nil, err
	}
	outcome.Slots = []SlotRange{{Shard: id.Shard, FirstSlot: id.Slot, Count: 1}}
	// A retry may carry a later expiry than the copy that was applied.
	outcome.ForgetAtMS = request.ExpiresAtMS + 2*auth.MaxLifetime.Milliseconds()
	shard := s.Shards[id.Shard]
	if request.Operation == auth.RefreshKey {
		outcome.Epoch = shard.Epoch + 1
		return func() { shard.Urgency = UrgencyRequested }, nil
	}
	slot, err := s.changeSlot(shard.Slots[id.Slot], request)
	return func() { s.replaceSlot(id.Shard, int(id.Slot), slot) }, err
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
		slot.Owner = request.Owner
	case auth.ScheduleDeletion:
		slot.State, slot.DeleteAtMS = keyring.KeyPendingDeletion, s.getDelayStartMS(request)+request.DeletionDelayMS
	case auth.CancelDeletion:
		if !isPendingDeletion {
			return slot, apierror.New(apierror.Conflict, "key %s is not scheduled for deletion", request.KeyID)
		}
		slot.State, slot.DeleteAtMS = keyring.KeyDisabled, 0
	default:
		return slot, apierror.New(apierror.InvalidArgument, "operation %s does not go through the log", request.Operation)
	}
	return slot, nil
}

// getDelayStartMS returns the time from which a deletion's delay counts. Group time
// lags by one tick, by an outage, or by a corrupt leader's choice, but no request is
// sent after its signed expiry. A delay below MaxLifetime would grow manifold from
// there, so it relies on the leader's recent tick.
func (s *State) getDelayStartMS(request *auth.Request) int64 {
	startMS := request.ExpiresAtMS
	if request.DeletionDelayMS < auth.MaxLifetime.Milliseconds() {
		startMS -= auth.MaxLifetime.Milliseconds()
	}
	return max(startMS, s.TimeMS+s.topology.Settings.GetTickPeriod().Milliseconds())
}

func (s *State) replaceSlot(number uint32, slotIndex int, slot keyring.Slot) {
	shard := s.Shards[number]
	shard.Slots = slices.Clone(shard.Slots)
	shard.Slots[slotIndex] = slot
	s.effects.ChangedShards = append(s.effects.ChangedShards, number)
}
