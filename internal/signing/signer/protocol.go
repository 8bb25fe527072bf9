package signer

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Protocol is the signer's part of one scheme. For each attempt the signer checks
// authorization, key state and epoch, and then calls StartSession. The protocol
// exchanges any number of rounds with Session.SendRound, and then calls
// Session.SendOutput, or declines or aborts.
//
// A session that has rounds must begin with one to each other signer, because that admits it there.
//
// With the messages of a session, its nonce or its VOLEs would give the share, so a protocol computes on them under
// erase.CallFrequent. It sends outside of that call, in which each small allocation costs microseconds.
//
// Calls for one session are serialized; all others are concurrent. No method may
// block, or hold a mutex while it sends.
type Protocol interface {
	// StartSession receives the untrusted payload of the coordinator.
	StartSession(s *Session, payload []byte)
	// ChangeGeneration follows keyring.GenerationObserver, on the goroutine of
	// the control plane. The values are equal if no generation is prepared.
	ChangeGeneration(prepared, active uint64)
	// EraseSecrets is called once, when the Signer stops.
	EraseSecrets()
}

// RoundHandler is the state of a session that has rounds.
type RoundHandler interface {
	// ReceiveRound handles an untrusted message from another signer of the
	// attempt. Messages may be repeated and reordered.
	ReceiveRound(from seat.Index, payload []byte)
	// DescribeRound returns the earliest incomplete round, and the peers whose part of it is missing.
	DescribeRound() (round byte, missing seat.Set)
	// EraseSecrets is called once, when the session ends for any reason.
	EraseSecrets()
}

// Batch is the postponed work of sessions without rounds, which one client has started together.
type Batch interface {
	// FinishSessions ends them all. It is called once.
	FinishSessions()
}

// Issuer is a Protocol that sends offers to coordinators ahead of their attempts.
type Issuer interface {
	// AddClient sends a new client its first offers, and RemoveClient erases their secrets.
	AddClient(client CoordinatorID)
	RemoveClient(client CoordinatorID)
	// SendOffers answers a wire.KindOfferRequest.
	SendOffers(to CoordinatorID, count int)
	// RestoreStock prepares further offers. It is called after replies have left.
	RestoreStock()
}

// PairwiseProtocol is a Protocol whose signers precompute with each other.
type PairwiseProtocol interface {
	// ReceivePairwise handles the untrusted payload of a wire.KindPairwise, and keeps no
	// reference to it. It runs on the network reader, so it passes expensive work to the Scheduler.
	ReceivePairwise(from seat.Index, payload []byte)
	// SendSpareOffer answers a client's wire.KindOfferRequest, unless sessions need the stock. signers contains this member.
	SendSpareOffer(client CoordinatorID, signers seat.Set)
	keyring.KeyObserver
}

// SetProtocol enables a scheme. It must precede every message.
func (s *Signer) SetProtocol(scheme keyid.Scheme, protocol Protocol) { s.protocols[scheme] = protocol }

// GetProtocol returns nil for a scheme that is not enabled.
func (s *Signer) GetProtocol(scheme keyid.Scheme) Protocol { return s.protocols[scheme] }

// forEachProtocol calls action for each protocol that implements P.
func forEachProtocol[P any](s *Signer, action func(P)) {
	for _, protocol := range s.protocols {
		if implementation, isImplemented := protocol.(P); isImplemented {
			action(implementation)
		}
	}
}

// PrepareGeneration implements keyring.GenerationObserver.
func (s *Signer) PrepareGeneration(generation uint64) {
	if !s.IsClosed() {
		forEachProtocol(s, func(p Protocol) { p.ChangeGeneration(generation, s.GetActiveGeneration()) })
	}
}

// ActivateGeneration implements keyring.GenerationObserver.
func (s *Signer) ActivateGeneration(generation uint64) {
	s.activeGeneration.Store(generation)
	s.PrepareGeneration(generation)
}

// GetActiveGeneration returns the generation that the ring activated last.
func (s *Signer) GetActiveGeneration() uint64 { return s.activeGeneration.Load() }

// ObserveKeys implements keyring.KeyObserver.
func (s *Signer) ObserveKeys(shard uint32) {
	forEachProtocol(s, func(p PairwiseProtocol) { p.ObserveKeys(shard) })
}
