package groupstate

import (
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// ErrAlreadyDecided is returned by CheckCommand for a request that has a decision.
var ErrAlreadyDecided = errors.New("the request has been decided before")

// RequestKey identifies a request by its credential and request ID.
type RequestKey [16]byte

// GetRequestKey returns the key of a request.
func GetRequestKey(request *auth.Request) RequestKey { return RequestKey(request.HashID()) }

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
	// Index is the index of the entry that applied the request, or last extended ForgetAtMS.
	Index uint64
	// Slots holds the created keys or the named key. It is empty if a creation passed to another group.
	Slots []SlotRange
	// Epoch is the epoch that a refresh request waits for, or 0.
	Epoch uint64
	// ForgetAtMS is 0 for a create request.
	ForgetAtMS int64
}

// MatchesRequest reports whether request has the body that produced the outcome.
func (o *Outcome) MatchesRequest(request *auth.Request) bool {
	return o.BodyDigest == getBodyDigest(request)
}

// ListKeys returns the current records of the outcome's keys.
func (s *State) ListKeys(outcome *Outcome) []keyring.Key {
	var keys []keyring.Key
	for _, slots := range outcome.Slots {
		keys = appendKeys(keys, s.GetShardKeys(slots.Shard), slots)
	}
	return keys
}

// ListReplyKeys is ListKeys for a client, which needs the session generations.
func (s *State) ListReplyKeys(outcome *Outcome) []keyring.Key {
	keys := s.ListKeys(outcome)
	for i := range keys {
		keys[i].SessionBeacons = s.SessionBeacons
	}
	return keys
}

func appendKeys(keys []keyring.Key, shard *keyring.ShardKeys, slots SlotRange) []keyring.Key {
	for offset := range slots.Count {
		keys = append(keys, shard.GetKey(int(slots.FirstSlot+offset)))
	}
	return keys
}

// prepareRequest returns an error only for a request that the log cannot decide.
// It records the refusal of any other, so that no copy of it takes effect later.
// CheckRequests calls it concurrently, so only the returned function may write to the state.
func (s *State) prepareRequest(request *auth.Request) (func(), error) {
	if err := s.checkGroup(request); err != nil {
		return nil, err
	}
	if s.FindDecision(request) != nil {
		return nil, ErrAlreadyDecided
	}
	if err := request.Authenticate(s.topology); err != nil {
		return nil, err
	}
	prepare := s.prepareAttempt
	switch {
	case request.Operation == auth.CreateKey && request.StepOptions.IsShortcut:
		return s.prepareShortcut(request)
	case request.Operation == auth.CreateKey:
		prepare = s.prepareStep
	case !request.Operation.IsChange():
		// Every member sees such requests, and their rejections would displace those of changes.
		return nil, fmt.Errorf("%v is no change, so the log does not decide it", request.Operation)
	}
	change, err := prepare(request)
	reason, isRejected := errors.AsType[*apierror.Error](err)
	if err != nil && !isRejected {
		return nil, err
	}
	return func() {
		if !isRejected {
			change()
		}
		s.recordDecision(request, reason)
	}, nil
}

func (s *State) checkGroup(request *auth.Request) error {
	if request.GetGroup() != s.Scope.Group {
		return apierror.New(apierror.InvalidArgument, "the request is for group %d, not group %d", request.GetGroup(), s.Scope.Group)
	}
	return nil
}

// checkAttempt returns the reasons for a rejection that all operations share.
func (s *State) checkAttempt(request *auth.Request) error {
	if err := request.CheckRole(s.topology); err != nil {
		return err
	}
	if err := request.CheckOwnerType(); err != nil {
		return err
	}
	if request.ExpiresAtMS < s.TimeMS {
		return apierror.New(apierror.RequestExpired, "the request expired at %d ms, and the group's time is %d ms", request.ExpiresAtMS, s.TimeMS)
	}
	return nil
}

// FindOutcome returns what a request with this body has done, or nil.
func (s *State) FindOutcome(request *auth.Request) *Outcome {
	if request.Operation == auth.CreateKey {
		if decision := s.findStepDecision(request); decision != nil {
			return decision.Outcome
		}
	} else if outcome := s.Outcomes[GetRequestKey(request)]; outcome != nil && outcome.MatchesRequest(request) {
		return outcome
	}
	return nil
}

// prepareAttempt returns the effect of an authenticated request without a decision, or the reason to reject it.
func (s *State) prepareAttempt(request *auth.Request) (func(), error) {
	key := GetRequestKey(request)
	if outcome := s.Outcomes[key]; outcome != nil {
		if !outcome.MatchesRequest(request) {
			return nil, apierror.New(apierror.Conflict, "request ID %q was used for another request", request.RequestID)
		}
		extended := *outcome
		extended.Index, extended.ForgetAtMS = s.Index, request.ExpiresAtMS+retentionMS
		return func() { s.setOutcome(key, extended) }, nil
	}
	if err := s.checkAttempt(request); err != nil {
		return nil, err
	}
	outcome := &Outcome{BodyDigest: getBodyDigest(request), Index: s.Index}
	prepare := s.prepareKeyOperation
	if request.Operation == auth.ReserveImport {
		prepare = s.prepareReservation
	}
	change, err := prepare(request, outcome)
	return func() {
		change()
		s.setOutcome(key, *outcome)
	}, err
}
