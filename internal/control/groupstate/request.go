package groupstate

import (
	"errors"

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
