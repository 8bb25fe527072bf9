package ecdsa

import (
	"encoding/binary"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/volepool"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// session is one signer's signer.RoundHandler. Its arrays are indexed by peer.
type session struct {
	owner   *protocol
	session *signer.Session
	lease   volepool.Lease
	signer  *dkls.Signer
	// needsOffer means that the coordinator has asked for a ticket and tokens, and hasTicket that it has used one.
	needsOffer, hasTicket bool
	// hasAllTickets means that the coordinator has relayed all 4 commitments, so no signer could give its peers different ones.
	hasAllTickets bool

	commitments [seat.Count]transcript.Commitment
	openings    [seat.Count]transcript.Opening
	pairs       [seat.Count]dkls.Pair
	sentIDs     [seat.Count]wire.VOLEID
	// committedTo holds the peers that have been sent round 1. The other sets hold
	// those whose element of commitments, sentIDs and openings is set.
	committedTo, committedBy, namedBy, openedBy seat.Set
	hasOpened                                   bool
}

// openLease takes the commitments and VOLEs that the coordinator has relayed.
func (e *session) openLease(start *wire.ECDSAStart) {
	s, lease := e.session, &e.lease
	lease.Shard, lease.MinGeneration, lease.Peers = s.Request.KeyID.Shard, s.Share.MinGeneration, s.Signers.Without(e.owner.host.Seat)
	lease.HasAlternative, lease.Notify = start.HasAlternative, func() { s.RunTask(e.advanceRounds) }
	for peer := range lease.Peers.All() {
		lease.Tokens[peer] = start.Signers[s.Signers.GetPosition(peer)].Received
	}
	e.owner.OpenLease(lease)
	erase.CallFrequent(func() { e.acceptStart(start) })
	e.hasAllTickets = e.hasTicket && e.committedBy == lease.Peers
}

func (e *session) acceptStart(start *wire.ECDSAStart) {
	for peer := range e.lease.Peers.All() {
		relayed, pair := &start.Signers[e.session.Signers.GetPosition(peer)], &e.pairs[peer]
		if relayed.Ticket != (transcript.Commitment{}) {
			e.commitments[peer], e.committedBy = relayed.Ticket, e.committedBy.With(peer)
		}
		if pair.Sent, pair.SentKey = e.owner.RedeemToken(&e.lease, peer, &relayed.Sent); pair.Sent != nil {
			e.sentIDs[peer], e.namedBy = relayed.Sent.ID, e.namedBy.With(peer)
		}
	}
}

func (e *session) ReceiveRound(from seat.Index, payload []byte) {
	fields := wire.Reader{Data: payload}
	round, body := fields.ReadUint8(), fields.ReadRest()
	var commitment wire.ECDSACommitment
	var opening wire.ECDSAOpening
	var id *wire.VOLEID
	switch {
	case round == wire.RoundCommitment && wire.DecodeFixed(body, &commitment):
		if id = &commitment.VOLE; !e.committedBy.Has(from) {
			e.commitments[from], e.committedBy = commitment.Commitment, e.committedBy.With(from)
		}
	case round == wire.RoundOpening && wire.DecodeFixed(body, &opening):
		if id = &opening.VOLE; !e.openedBy.Has(from) {
			e.openings[from], e.openedBy = opening.Opening, e.openedBy.With(from)
		}
	default:
		e.abortSession(&transcript.PeerError{Peer: from, Reason: "the round or the length is invalid"})
		return
	}
	if e.acceptVOLEID(from, id) {
		e.advanceRounds()
	} else {
		e.session.DeclineAttempt(wire.StatusRetry)
	}
}

// acceptVOLEID reports whether this session has the sender's half of the VOLE that a peer has named.
func (e *session) acceptVOLEID(peer seat.Index, id *wire.VOLEID) bool {
	if e.namedBy.Has(peer) {
		return e.sentIDs[peer] == *id
	}
	pair := &e.pairs[peer]
	erase.CallFrequent(func() { pair.Sent, pair.SentKey = e.owner.TakeSenderOutput(&e.lease, peer, id) })
	e.sentIDs[peer], e.namedBy = *id, e.namedBy.With(peer)
	return pair.Sent != nil
}

// advanceRounds runs every step whose inputs have arrived.
func (e *session) advanceRounds() {
	supplied, isValid := e.checkLease()
	if !isValid {
		return
	}
	if !e.hasOpened {
		// Round 1 is skipped if the peers have the commitment and round 2 can name the VOLEs at once.
		canOpen := supplied&e.committedBy&e.namedBy == e.lease.Peers
		if (!canOpen || !e.hasTicket) && !e.sendCommitments(supplied&^e.committedTo) {
			return
		}
		e.hasOpened = canOpen && e.sendOpenings()
	}
	if !e.hasOpened || e.openedBy != e.lease.Peers {
		return
	}
	var partial *transcript.Partial
	var err error
	erase.CallFrequent(func() { partial, err = e.signer.Finish(&e.openings, &e.pairs) })
	if err != nil {
		e.abortSession(err)
	} else if _, isValid := e.checkLease(); isValid {
		if e.needsOffer {
			e.owner.attachOffer(e.session, &e.lease)
		}
		e.session.SendOutput(wire.AppendFixed(nil, partial))
	}
}

// DescribeRound implements signer.RoundHandler.
func (e *session) DescribeRound() (round byte, missing seat.Set) {
	if e.hasOpened {
		return wire.RoundOpening, e.lease.Peers &^ e.openedBy
	}
	return wire.RoundCommitment, e.lease.Peers &^ (e.owner.GetLeaseStatus(&e.lease).Supplied & e.committedBy & e.namedBy)
}

// checkLease ends the session if its lease is revoked.
func (e *session) checkLease() (supplied seat.Set, isValid bool) {
	status := e.owner.GetLeaseStatus(&e.lease)
	if status.Suspects != 0 {
		e.session.AbortAttempt(status.Suspects)
	} else if status.IsRevoked {
		e.session.DeclineAttempt(wire.StatusRetry)
	}
	return status.Supplied, !status.IsRevoked
}

// sendCommitments reports whether the session continues.
func (e *session) sendCommitments(peers seat.Set) bool {
	for peer := range peers.All() {
		e.committedTo = e.committedTo.With(peer)
		message := wire.ECDSACommitment{VOLE: e.lease.IDs[peer], Commitment: e.signer.GetCommitment()}
		if !e.session.SendRound(peer, encodeRound(wire.RoundCommitment, &message)) {
			return false
		}
	}
	return true
}

// sendOpenings reports whether the session continues.
func (e *session) sendOpenings() bool {
	for peer := range e.lease.Peers.All() {
		e.pairs[peer].Received, e.pairs[peer].ReceivedKey = e.lease.Received[peer], e.lease.Keys[peer]
	}
	var openings [seat.Count]transcript.Opening
	var err error
	erase.CallFrequent(func() { openings, err = e.signer.Open(&e.commitments, &e.pairs) })
	if err != nil {
		e.abortSession(err)
		return false
	}
	for peer := range e.lease.Peers.All() {
		message := wire.ECDSAOpening{VOLE: e.lease.IDs[peer], Opening: openings[peer]}
		if !e.session.SendRound(peer, encodeRound(wire.RoundOpening, &message)) {
			return false
		}
	}
	return true
}

func encodeRound(round byte, message any) []byte {
	return wire.AppendFixed(append(make([]byte, 0, 1+binary.Size(message)), round), message)
}

// abortSession destroys setups only after a pairwise check. A joint check uses no
// secret of a setup, and one corrupt signer could fail it to destroy honest pairs' setups.
func (e *session) abortSession(err error) {
	var suspects seat.Set
	if fault, isFault := errors.AsType[*transcript.PeerError](err); isFault {
		suspects = seat.NewSet(fault.Peer)
		e.owner.FailPeer(fault.Peer, err)
	} else if mismatch, isMismatch := errors.AsType[*transcript.ViewError](err); isMismatch && e.hasAllTickets {
		// Only the coordinator or these peers can be the cause, so the coordinator may believe it.
		suspects = mismatch.Peers
	}
	e.session.AbortAttempt(suspects)
}

func (e *session) EraseSecrets() {
	e.signer.Erase()
	for peer := range e.pairs {
		e.pairs[peer].Erase()
	}
	e.owner.CloseLease(&e.lease)
}
