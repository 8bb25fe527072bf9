// Package ecdsa is the signer's part of DKLs23. It runs on VOLEs that each pair of members has precomputed
// in package volepool. A signature takes 3 message delays if the coordinator holds the signers'
// tickets and tokens, and otherwise 4. docs/ecdsa.md describes it.
package ecdsa

import (
	"container/list"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/volepool"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// protocol implements signer.Protocol and signer.PairwiseProtocol.
type protocol struct {
	*volepool.Pool
	host    *signer.Signer
	bootID  uint64
	tickets ticketStore
}

// Register enables ECDSA on host.
func Register(host *signer.Signer) {
	host.SetProtocol(keyid.ECDSA, &protocol{
		Pool: volepool.New(host), host: host, bootID: wire.GenerateID(),
		tickets: ticketStore{seat: host.Seat, tickets: map[transcript.Commitment]*list.Element{}},
	})
}

// StartSession implements signer.Protocol.
func (p *protocol) StartSession(s *signer.Session, payload []byte) {
	if err := s.Request.Validate(); err != nil {
		s.DenyRequest(err)
		return
	}
	var start wire.ECDSAStart
	needsOffer := wire.DecodeFixed(payload, &start)
	// The key ID and the message that the client has authorized give the
	// statement, so the coordinator cannot choose any part of it.
	origin, attemptID := s.GetAttempt()
	bodyDigest := s.Request.GetBodyDigest()
	statement := wire.BuildECDSAStatement(s.Request, &s.Key, s.Signers)
	statement.Group = p.identifyGroup(s.Request.KeyID.Group)
	statement.Context = oracle.Hash("context", wire.AppendUint64s(make([]byte, 0, 24), uint64(origin), attemptID, s.Epoch), bodyDigest[:])

	ownTicket := start.Signers[s.Signers.GetPosition(p.host.Seat)].Ticket
	e := &session{owner: p, session: s, needsOffer: needsOffer, hasTicket: ownTicket != transcript.Commitment{}}
	var nonce *dkls.Nonce
	if !e.hasTicket {
		nonce = p.tickets.drawNonce(&statement.Group, s.Share.ActiveGeneration)
	} else if nonce = p.tickets.takeTicket(ownTicket, &s.Share); nonce == nil {
		// The peers may have opened their nonces for that ticket, so no other can replace it in this attempt.
		p.attachOffer(s, &e.lease)
		s.DeclineAttempt(wire.StatusRetry)
		return
	}
	defer nonce.Erase()
	var err error
	if !s.UseShare(func(share *[32]byte) { err = e.signer.Start(statement, p.host.Seat, share, nonce) }) {
		return
	}
	if err != nil {
		s.DeclineAsUnavailable(wire.CauseNoShare)
		return
	}
	s.Handler = e
	e.openLease(&start)
	s.ProbePeers(e.lease.Peers &^ p.GetLeaseStatus(&e.lease).Supplied)
	e.advanceRounds()
}

func (p *protocol) identifyGroup(group uint16) [32]byte {
	return oracle.Hash("group", []byte(p.host.GetTopology().ClusterID), wire.AppendUint64s(make([]byte, 0, 8), uint64(group)))
}

// attachOffer makes the session's last reply carry a new ticket, and a token for each peer of lease.
// Under congestion it carries none, because the next request may be refused and its VOLEs wasted.
func (p *protocol) attachOffer(s *signer.Session, lease *volepool.Lease) {
	if !s.IsCongested() {
		var offer wire.ECDSAOffer
		p.IssueTokens(lease, &offer)
		s.Trailer = p.completeOffer(&offer, s.Request.KeyID.Group, s.Share.ActiveGeneration)
	}
}

// SendSpareOffer implements signer.PairwiseProtocol.
func (p *protocol) SendSpareOffer(client signer.CoordinatorID, signers seat.Set) {
	var offer wire.ECDSAOffer
	if keys := p.host.Ring.ListKeys(0, 0, 1); len(keys) > 0 && p.IssueSpareTokens(signers.Without(p.host.Seat), &offer) {
		p.host.SendOffer(client, keyid.ECDSA, p.completeOffer(&offer, keys[0].ID.Group, p.host.GetActiveGeneration()))
	}
}

// completeOffer adds a ticket of a generation that the ring has activated, and encodes offer.
func (p *protocol) completeOffer(offer *wire.ECDSAOffer, groupNumber uint16, generation uint64) []byte {
	group := p.identifyGroup(groupNumber)
	offer.Series, offer.Ticket = p.bootID+generation, p.tickets.issueTicket(&group, generation)
	return wire.AppendFixed(nil, offer)
}

// EraseSecrets implements signer.Protocol.
func (p *protocol) EraseSecrets() {
	p.tickets.eraseSecrets()
	p.Pool.EraseSecrets()
}
