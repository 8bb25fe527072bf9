package signing

import (
	"encoding/binary"
	"errors"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The payloads of an ECDSA session. A start has none.
//
//	round 1 | 1 | setup ID 16 | sequence 8 | dkls.Commitment |
//	round 2 | 2 | dkls.Opening |
//	output  | dkls.Partial |
const (
	roundCommitment = 1
	roundOpening    = 2
)

// voleID names one precomputed VOLE between two members.
type voleID struct {
	Setup    setupID
	Sequence uint64
}

// commitmentMessage names the VOLE in which its sender is the receiver.
type commitmentMessage struct {
	VOLE       voleID
	Commitment dkls.Commitment
}

// ecdsaProtocol signs with DKLs23 in two round trips, on VOLEs that each pair of
// members has precomputed. docs/ecdsa.md describes it.
type ecdsaProtocol struct{ *volePool }

// ecdsaSession is one signer's roundHandler. Its arrays are indexed by peer.
type ecdsaSession struct {
	session *session
	pool    *volePool
	lease   *voleLease
	signer  *dkls.Signer

	commitments [seat.Count]dkls.Commitment
	openings    [seat.Count]dkls.Opening
	sent        [seat.Count]*vole.SenderOutput
	// These sets hold the peers that have been sent round 1, and that have sent rounds 1 and 2.
	committedTo, committedBy, openedBy seat.Set
	hasOpened                          bool
}

func (p ecdsaProtocol) hasRounds() bool { return true }

func (p ecdsaProtocol) prepareAttempt(a *attempt) { a.sendStarts(nil) }

// buildStatement has no Context, which only the signers need.
func buildStatement(request *auth.Request, key *derivedKey, signers seat.Set) *dkls.Statement {
	statement := &dkls.Statement{Signers: signers, PublicKey: key.child}
	copy(statement.Tweak[:], key.tweak)
	copy(statement.Digest[:], request.Message)
	return statement
}

func (p ecdsaProtocol) combineOutputs(a *attempt, key *derivedKey) (*Result, seat.Set) {
	var partials [seat.Count]dkls.Partial
	faultySigners := a.signers.Filter(func(signer seat.Index) bool { return !decodeFixed(a.outputs[signer], &partials[signer]) })
	if faultySigners != 0 {
		return nil, faultySigners
	}
	signature, err := dkls.Combine(buildStatement(a.request, key, a.signers), &partials)
	if fault, isFault := errors.AsType[*dkls.PeerError](err); isFault {
		return nil, seat.NewSet(fault.Peer)
	} else if err != nil {
		return nil, 0
	}
	return &Result{Signature: signature.Bytes[:], RecoveryID: signature.RecoveryID, PublicKey: key.child}, 0
}

// identifyFaultySigners finds no signer: a partial of DKLs23 cannot be verified alone.
func (p ecdsaProtocol) identifyFaultySigners(_, _ *attempt) seat.Set { return 0 }

func (p ecdsaProtocol) startSession(s *session, _ []byte) {
	config := &p.service.config
	// The key ID and the message that the client has authorized give the
	// statement, so the coordinator cannot choose any part of it.
	if err := s.request.Validate(); err != nil {
		s.denyRequest(err)
		return
	}
	bodyDigest := s.request.GetBodyDigest()
	var coordinatedBy seat.Set
	if s.client == nil {
		coordinatedBy = seat.NewSet(s.id.coordinator).Without(config.Seat)
	}
	if p.shouldShed(bodyDigest[0], coordinatedBy) {
		s.declineAttempt(statusOverloaded)
		return
	}
	statement := buildStatement(s.request, &s.key, s.signers)
	statement.Context = codec.ComputeDigest("ecdsa-session", config.GetTopology().ClusterID,
		s.id.coordinator, s.id.attemptID, s.epoch, bodyDigest)
	signer, err := dkls.NewSigner(statement, config.Seat, &s.share.Value)
	clear(s.share.Value[:])
	if err != nil {
		s.declineAttempt(statusUnavailable)
		return
	}
	e := &ecdsaSession{session: s, pool: p.volePool, signer: signer}
	e.lease = &voleLease{
		shard: s.request.KeyID.Shard, minGeneration: s.share.MinGeneration, peers: s.signers.Without(config.Seat),
		coordinatedBy: coordinatedBy, notify: func() { s.runTask(e.advanceRounds) },
	}
	s.handler = e
	p.openLease(e.lease)
	e.advanceRounds()
}

func (e *ecdsaSession) receiveRound(from seat.Index, payload []byte) {
	fields := reader{data: payload}
	round, body := fields.readByte(), fields.readRest()
	var message commitmentMessage
	switch {
	case round == roundCommitment && e.committedBy.Has(from), round == roundOpening && e.openedBy.Has(from):
		return
	case round == roundCommitment && decodeFixed(body, &message):
		if e.sent[from] = e.pool.takeSenderOutput(e.lease, from, message.VOLE); e.sent[from] == nil {
			e.session.declineAttempt(statusRetry)
			return
		}
		e.commitments[from], e.committedBy = message.Commitment, e.committedBy.With(from)
	case round == roundOpening && decodeFixed(body, &e.openings[from]):
		e.openedBy = e.openedBy.With(from)
	default:
		e.abortSession(&dkls.PeerError{Peer: from, Reason: "the round or the length is invalid"})
		return
	}
	e.advanceRounds()
}

// advanceRounds runs every step whose inputs have arrived.
func (e *ecdsaSession) advanceRounds() {
	lease := e.lease
	supplied, isValid := e.checkLease()
	if !isValid {
		return
	}
	for peer := range (supplied &^ e.committedTo).All() {
		e.committedTo = e.committedTo.With(peer)
		message := commitmentMessage{lease.ids[peer], e.signer.Commit(peer)}
		if !e.session.sendRound(peer, appendFixed([]byte{roundCommitment}, &message)) {
			return
		}
	}
	if !e.hasOpened && e.committedTo&e.committedBy == lease.peers {
		e.hasOpened = e.sendOpenings()
	}
	if !e.hasOpened || e.openedBy != lease.peers {
		return
	}
	partial, err := e.signer.Finish(&e.openings, &lease.received)
	if err != nil {
		e.abortSession(err)
	} else if _, isValid := e.checkLease(); isValid {
		e.session.sendOutput(appendFixed(nil, partial))
	}
}

// checkLease ends the session if its lease is revoked.
func (e *ecdsaSession) checkLease() (supplied seat.Set, isValid bool) {
	status := e.pool.getLeaseStatus(e.lease)
	if status.suspects != 0 {
		e.session.abortAttempt(status.suspects)
	} else if status.isRevoked {
		e.session.declineAttempt(statusRetry)
	}
	return status.supplied, !status.isRevoked
}

// sendOpenings reports whether the session continues.
func (e *ecdsaSession) sendOpenings() bool {
	var factors [seat.Count]*secp256k1.Scalar
	for peer := range e.lease.peers.All() {
		factors[peer] = &e.lease.received[peer].Factor
	}
	openings, err := e.signer.Open(&e.commitments, &e.sent, &factors)
	if err != nil {
		e.abortSession(err)
		return false
	}
	for peer := range e.lease.peers.All() {
		if !e.session.sendRound(peer, appendFixed([]byte{roundOpening}, &openings[peer])) {
			return false
		}
	}
	return true
}

// abortSession destroys setups only after a pairwise check. A joint check uses no
// secret of a setup, and one corrupt signer could fail it to destroy honest pairs' setups.
func (e *ecdsaSession) abortSession(err error) {
	var suspects seat.Set
	if fault, isFault := errors.AsType[*dkls.PeerError](err); isFault {
		suspects = seat.NewSet(fault.Peer)
		e.pool.failPeer(fault.Peer, err)
	}
	e.session.abortAttempt(suspects)
}

func (e *ecdsaSession) eraseSecrets() {
	e.signer.Erase()
	for _, output := range e.sent {
		if output != nil {
			output.Erase()
		}
	}
	clear(e.commitments[:])
	e.pool.closeLease(e.lease)
}

// appendFixed encodes a struct of arrays and integers, in the order of its fields.
func appendFixed(data []byte, value any) []byte {
	data, err := binary.Append(data, binary.BigEndian, value)
	if err != nil {
		panic(err) // Every caller passes a type of fixed size.
	}
	return data
}

// decodeFixed is the inverse of appendFixed, and reports whether data has the right length.
func decodeFixed(data []byte, target any) bool {
	size, err := binary.Decode(data, binary.BigEndian, target)
	return err == nil && size == len(data)
}
