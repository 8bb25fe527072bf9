package repair

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// keyLifetime covers all rounds of a recipient.
const keyLifetime = 3 * roundTimeout

// Helper serves up to MaxConcurrency attempts per recipient at a time.
type Helper struct {
	Seat seat.Index
	Host Host

	attempts [seat.Count][MaxConcurrency]helperAttempt
}

type helperAttempt struct {
	// key is erased when the part is computed, so that no mask is used for two parts.
	key          upke.PrivateKey
	keyExpiresAt time.Duration
	// last answers a repeated request.
	last Response
}

// Erase zeroes the ephemeral keys.
func (h *Helper) Erase() { clear(h.attempts[:]) }

// EraseExpiredKeys ends the attempts that their recipients have not continued. With the
// other helpers' parts, a later copy of the key would give the share of the attempt's epoch.
func (h *Helper) EraseExpiredKeys() {
	now := h.Host.GetUptime()
	for recipient := range h.attempts {
		for index := range MaxConcurrency {
			if attempt := &h.attempts[recipient][index]; now >= attempt.keyExpiresAt {
				clear(attempt.key[:])
			}
		}
	}
}

// HandleRequest answers a request of an authorized peer. It returns a refusal together with any error.
func (h *Helper) HandleRequest(from seat.Index, request *Request) (*Response, error) {
	attempt := &h.attempts[from][getAttemptIndex(request.Session.Shard)]
	if attempt.last.Session == request.Session && attempt.last.Round >= request.Round {
		return new(attempt.last), nil
	}
	response := Response{Round: request.Round, Session: request.Session}
	var err error
	if erase.Call(func() { err = h.runRound(from, attempt, request, &response) }); err != nil {
		return &Response{Round: request.Round, Session: request.Session, IsRefusal: true}, err
	}
	if attempt.last = response; request.Round == RoundParts {
		h.Host.RecordServedRepair(request.Session)
	}
	return &response, nil
}

func (h *Helper) runRound(from seat.Index, attempt *helperAttempt, request *Request, response *Response) error {
	state, session := h.Host.GetState(), request.Session
	shard := state.GetShard(session.Shard)
	if shard == nil || shard.Epoch != session.Epoch || session.Recipient != from {
		return fmt.Errorf("shard %d is not at epoch %d, or the sender is not the recipient", session.Shard, session.Epoch)
	}
	if !h.Host.IsProven() {
		return errors.New("the helper is unproven")
	}
	secrets, err := h.Host.LoadShard(state.GetSubject(session.Shard))
	if err != nil {
		return err
	}
	defer secrets.Erase()
	switch request.Round {
	case RoundKeys:
		attempt.key, attempt.keyExpiresAt = upke.GenerateKey(), h.Host.GetUptime()+keyLifetime
		key := attempt.key.GetPublicKey()
		response.HelperKey = HelperKey{Key: key, Signature: h.Host.SignAsMember(session.ComputeKeyDigest(state, h.Seat, key))}
	case RoundParts:
		if attempt.last.Session != session || request.HelperKeys == nil {
			return errors.New("the attempt has no helper keys")
		}
		if h.Host.GetUptime() >= attempt.keyExpiresAt {
			return fmt.Errorf("the attempt's ephemeral key expired after %v", keyLifetime)
		}
		defer clear(attempt.key[:])
		response.Data, err = h.sealPart(session, attempt.key, request.HelperKeys, secrets.Shares)
	case RoundChecksum:
		clear(attempt.key[:])
		weights := sharing.DeriveWeights(shard.Curve, request.WeightSeed, shard.SlotCount)
		response.Data, err = sharing.ComputeChecksum(shard.Curve, weights, secrets.Shares)
	default:
		err = fmt.Errorf("unknown round %d", request.Round)
	}
	return err
}

func (h *Helper) sealPart(session Session, key upke.PrivateKey, helperKeys *[seat.Count]HelperKey, shares []byte) ([]byte, error) {
	state := h.Host.GetState()
	var pairSeeds [seat.Count]sharing.Seed
	defer clear(pairSeeds[:])
	for peer := range session.Helpers.Without(h.Seat).All() {
		peerKey := helperKeys[peer]
		if !state.Roster.Keys[peer].Verify(session.ComputeKeyDigest(state, peer, peerKey.Key), peerKey.Signature) {
			return nil, fmt.Errorf("the ephemeral key of seat %d is not signed for this attempt", peer)
		}
		// Both ephemeral keys are signed for this session, so no other session has the same pairwise secret.
		secret, err := upke.DeriveSharedSecret(key, peerKey.Key)
		if err != nil {
			return nil, err
		}
		pairSeeds[peer] = secret
	}
	part, err := sharing.ComputeRepairPart(state.Shards[session.Shard].Curve, h.Seat, session.Helpers, session.Recipient, pairSeeds, shares)
	if err != nil {
		return nil, err
	}
	defer clear(part)
	context := session.computeDigest(state.Scope, "part", h.Seat, nil)
	return upke.Seal(session.RecipientKey, context[:], part)
}
