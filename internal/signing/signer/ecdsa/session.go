// Package ecdsa is the signer's part of DKLs23. It takes two round trips, on VOLEs that
// each pair of members has precomputed in package volepool. docs/ecdsa.md describes it.
package ecdsa

import (
	"errors"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/volepool"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// protocol implements signer.Protocol and signer.PairwiseProtocol.
type protocol struct {
	*volepool.Pool
	host *signer.Signer
}

// Register enables ECDSA on host.
func Register(host *signer.Signer) { host.SetProtocol(keyid.ECDSA, protocol{volepool.New(host), host}) }

// session is one signer's signer.RoundHandler. Its arrays are indexed by peer.
type session struct {
	session *signer.Session
	pool    *volepool.Pool
	lease   *volepool.Lease
	signer  *dkls.Signer

	commitments [seat.Count]transcript.Commitment
	openings    [seat.Count]transcript.Opening
	sent        [seat.Count]*vole.SenderOutput
	// These sets hold the peers that have been sent round 1, and that have sent rounds 1 and 2.
	committedTo, committedBy, openedBy seat.Set
	hasOpened                          bool
}

func (p protocol) StartSession(s *signer.Session, _ []byte) {
	origin, attemptID := s.GetAttempt()
	// The key ID and the message that the client has authorized give the
	// statement, so the coordinator cannot choose any part of it.
	if err := s.Request.Validate(); err != nil {
		s.DenyRequest(err)
		return
	}
	bodyDigest := s.Request.GetBodyDigest()
	statement := wire.BuildECDSAStatement(s.Request, &s.Key, s.Signers)
	statement.Context = codec.ComputeDigest("ecdsa-session", p.host.GetTopology().ClusterID,
		origin, attemptID, s.Epoch, bodyDigest)
	var rounds *dkls.Signer
	var err error
	if !s.UseShare(func(share *[32]byte) { rounds, err = dkls.NewSigner(statement, p.host.Seat, share) }) {
		return
	}
	if err != nil {
		s.DeclineAttempt(wire.StatusUnavailable)
		return
	}
	e := &session{session: s, pool: p.Pool, signer: rounds}
	e.lease = &volepool.Lease{
		Shard: s.Request.KeyID.Shard, MinGeneration: s.Share.MinGeneration, Peers: s.Signers.Without(p.host.Seat),
		Notify: func() { s.RunTask(e.advanceRounds) },
	}
	s.Handler = e
	p.OpenLease(e.lease)
	e.advanceRounds()
}

func (e *session) ReceiveRound(from seat.Index, payload []byte) {
	fields := wire.Reader{Data: payload}
	round, body := fields.ReadUint8(), fields.ReadRest()
	var message wire.ECDSACommitment
	switch {
	case round == wire.RoundCommitment && e.committedBy.Has(from), round == wire.RoundOpening && e.openedBy.Has(from):
		return
	case round == wire.RoundCommitment && wire.DecodeFixed(body, &message):
		if e.sent[from] = e.pool.TakeSenderOutput(e.lease, from, message.VOLE); e.sent[from] == nil {
			e.session.DeclineAttempt(wire.StatusRetry)
			return
		}
		e.commitments[from], e.committedBy = message.Commitment, e.committedBy.With(from)
	case round == wire.RoundOpening && wire.DecodeFixed(body, &e.openings[from]):
		e.openedBy = e.openedBy.With(from)
	default:
		e.abortSession(&transcript.PeerError{Peer: from, Reason: "the round or the length is invalid"})
		return
	}
	e.advanceRounds()
}

// advanceRounds runs every step whose inputs have arrived.
func (e *session) advanceRounds() {
	lease := e.lease
	supplied, isValid := e.checkLease()
	if !isValid {
		return
	}
	for peer := range (supplied &^ e.committedTo).All() {
		e.committedTo = e.committedTo.With(peer)
		message := wire.ECDSACommitment{VOLE: lease.IDs[peer], Commitment: e.signer.Commit(peer)}
		if !e.session.SendRound(peer, wire.AppendFixed([]byte{wire.RoundCommitment}, &message)) {
			return
		}
	}
	if !e.hasOpened && e.committedTo&e.committedBy == lease.Peers {
		e.hasOpened = e.sendOpenings()
	}
	if !e.hasOpened || e.openedBy != lease.Peers {
		return
	}
	partial, err := e.signer.Finish(&e.openings, &lease.Received)
	if err != nil {
		e.abortSession(err)
	} else if _, isValid := e.checkLease(); isValid {
		e.session.SendOutput(wire.AppendFixed(nil, partial))
	}
}

// checkLease ends the session if its lease is revoked.
func (e *session) checkLease() (supplied seat.Set, isValid bool) {
	status := e.pool.GetLeaseStatus(e.lease)
	if status.Suspects != 0 {
		e.session.AbortAttempt(status.Suspects)
	} else if status.IsRevoked {
		e.session.DeclineAttempt(wire.StatusRetry)
	}
	return status.Supplied, !status.IsRevoked
}

// sendOpenings reports whether the session continues.
func (e *session) sendOpenings() bool {
	var factors [seat.Count]*secp256k1.Scalar
	for peer := range e.lease.Peers.All() {
		factors[peer] = &e.lease.Received[peer].Factor
	}
	openings, err := e.signer.Open(&e.commitments, &e.sent, &factors)
	if err != nil {
		e.abortSession(err)
		return false
	}
	for peer := range e.lease.Peers.All() {
		if !e.session.SendRound(peer, wire.AppendFixed([]byte{wire.RoundOpening}, &openings[peer])) {
			return false
		}
	}
	return true
}

// abortSession destroys setups only after a pairwise check. A joint check uses no
// secret of a setup, and one corrupt signer could fail it to destroy honest pairs' setups.
func (e *session) abortSession(err error) {
	var suspects seat.Set
	if fault, isFault := errors.AsType[*transcript.PeerError](err); isFault {
		suspects = seat.NewSet(fault.Peer)
		e.pool.FailPeer(fault.Peer, err)
	}
	e.session.AbortAttempt(suspects)
}

func (e *session) EraseSecrets() {
	e.signer.Erase()
	for _, output := range e.sent {
		if output != nil {
			output.Erase()
		}
	}
	clear(e.commitments[:])
	e.pool.CloseLease(e.lease)
}
