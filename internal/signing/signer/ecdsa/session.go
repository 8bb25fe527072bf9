package ecdsa

import (
	"errors"
	"unsafe"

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
	signer  dkls.Signer
	// needsOffer means that the coordinator has asked for a ticket and tokens, and hasTicket that it has used one.
	needsOffer, hasTicket bool
	// hasAllTickets means that the coordinator has relayed all 4 commitments, so no signer could give its peers different ones.
	hasAllTickets bool

	commitments [seat.Count]transcript.Commitment
	openings    [seat.Count]transcript.Opening
	// committedTo holds the peers that have been sent round 1. The other sets hold
	// those whose element of commitments and openings is set.
	committedTo, committedBy, openedBy seat.Set
	hasOpened                          bool
}

// openLease takes the commitments and VOLEs that the coordinator has relayed.
func (e *session) openLease(start *wire.ECDSAStart) {
	s, lease := e.session, &e.lease
	lease.Shard, lease.Epoch, lease.MinGeneration, lease.Peers = s.Request.KeyID.Shard, s.Epoch, s.Share.MinGeneration, s.Signers.Without(e.owner.host.Seat)
	lease.HasAlternative, lease.Notify = start.HasAlternative, func() { s.RunTask(e.advanceRounds) }
	var received, sent [seat.Count]wire.VOLEToken
	for peer := range lease.Peers.All() {
		relayed := &start.Signers[s.Signers.GetPosition(peer)]
		if received[peer], sent[peer] = relayed.Received, relayed.Sent; relayed.Ticket != (transcript.Commitment{}) {
			e.commitments[peer], e.committedBy = relayed.Ticket, e.committedBy.With(peer)
		}
	}
	e.hasAllTickets = e.hasTicket && e.committedBy == lease.Peers
	e.owner.OpenLease(lease, &received, &sent)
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
	e.owner.ClaimVOLE(&e.lease, from, *id)
	e.advanceRounds()
}

// advanceRounds runs every step whose inputs have arrived.
func (e *session) advanceRounds() {
	status, isValid := e.checkLease()
	if !isValid {
		return
	}
	if !e.hasOpened {
		// Round 1 is skipped if the peers have the commitment and round 2 can name the VOLEs at once.
		canOpen := status.Supplied&status.Claimed&e.committedBy == e.lease.Peers
		if (!canOpen || !e.hasTicket) && !e.sendCommitments(status.Supplied&^e.committedTo) {
			return
		}
		e.hasOpened = canOpen && e.sendOpenings()
	}
	if !e.hasOpened || e.openedBy != e.lease.Peers {
		return
	}
	var partial transcript.Partial
	var err error
	erase.CallFrequent(func() { partial, err = e.signer.Finish(&e.openings, &e.lease.Pairs) })
	if err != nil {
		e.abortSession(err)
	} else if _, isValid := e.checkLease(); isValid {
		if e.needsOffer {
			e.owner.attachOffer(e.session, &e.lease)
		}
		e.session.SendOutput(wire.AppendFixed(nil, &partial))
	}
}

// DescribeRound implements signer.RoundHandler.
func (e *session) DescribeRound() (round byte, missing seat.Set) {
	if e.hasOpened {
		return wire.RoundOpening, e.lease.Peers &^ e.openedBy
	}
	status := e.owner.GetLeaseStatus(&e.lease)
	return wire.RoundCommitment, e.lease.Peers &^ (status.Supplied & status.Claimed & e.committedBy)
}

// checkLease ends the session if its lease is revoked.
func (e *session) checkLease() (status volepool.LeaseStatus, isValid bool) {
	status = e.owner.GetLeaseStatus(&e.lease)
	if status.Suspects != 0 {
		e.session.AbortAttempt(status.Suspects)
	} else if status.IsRevoked {
		e.session.DeclineAttempt(wire.StatusRetry)
	}
	return status, !status.IsRevoked
}

// sendCommitments reports whether the session continues.
func (e *session) sendCommitments(peers seat.Set) bool {
	for peer := range peers.All() {
		e.committedTo = e.committedTo.With(peer)
		message := wire.ECDSACommitment{VOLE: e.lease.IDs[peer], Commitment: e.signer.GetCommitment()}
		if !sendRound(e.session, peer, wire.RoundCommitment, &message) {
			return false
		}
	}
	return true
}

// sendOpenings reports whether the session continues.
func (e *session) sendOpenings() bool {
	var openings [seat.Count]transcript.Opening
	var err error
	erase.CallFrequent(func() { openings, err = e.signer.Open(&e.commitments, &e.lease.Pairs) })
	if err != nil {
		e.abortSession(err)
		return false
	}
	for peer := range e.lease.Peers.All() {
		message := wire.ECDSAOpening{VOLE: e.lease.IDs[peer], Opening: openings[peer]}
		if !sendRound(e.session, peer, wire.RoundOpening, &message) {
			return false
		}
	}
	return true
}

func sendRound[T any](s *signer.Session, peer seat.Index, round byte, message *T) bool {
	var buffer [1 + unsafe.Sizeof(wire.ECDSAOpening{})]byte
	return s.SendRound(peer, wire.AppendFixed(append(buffer[:0], round), message))
}

// abortSession destroys setups only after a pairwise check. A joint check uses no
// secret of a setup, and one corrupt signer could fail it to destroy honest pairs' setups.
func (e *session) abortSession(err error) {
	if errors.Is(err, dkls.ErrAssistedVOLE) {
		e.owner.FailHelpers()
		e.session.DeclineAttempt(wire.StatusRetry)
		return
	}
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
	e.owner.CloseLease(&e.lease)
}
