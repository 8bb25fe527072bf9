// Package schnorr is the signer's part of FROST, for Ed25519 and BIP-340. It takes one
// round trip, because the coordinator already holds the signers' nonce commitments.
package schnorr

import (
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/noncestore"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// protocol implements signer.Protocol and signer.Issuer.
type protocol struct {
	*noncestore.Store
	host *signer.Signer
}

// Register enables Ed25519 and BIP-340 on host.
func Register(host *signer.Signer) {
	for _, scheme := range []keyid.Scheme{keyid.Ed25519, keyid.BIP340} {
		host.SetProtocol(scheme, protocol{noncestore.New(host, scheme), host})
	}
}

// StartSession implements signer.Protocol.
func (p protocol) StartSession(s *signer.Session, payload []byte) {
	fields := wire.Reader{Data: payload}
	bootID, nonceID := fields.ReadUint64(), fields.ReadUint64()
	var aggregate frost.Commitment
	if aggregate.Decode(s.Request.KeyID.Scheme.GetCurve(), fields.ReadRest()) != nil {
		p.host.InvalidMessages.Add(1)
		s.AbortAttempt(0)
		return
	}
	key, err := wire.BuildFrostKey(s.Request, &s.Key)
	if err != nil {
		s.DenyRequest(apierror.New(apierror.InvalidArgument, "%v", err))
		return
	}
	nonce := p.TakeNonce(s.GetCoordinatorID(), bootID, nonceID, &s.Share)
	// The reply replaces the coordinator's commitment from a stock, which is
	// refilled after the reply has left.
	s.Trailer = p.IssueFromStock(s.GetCoordinatorID())
	if nonce == nil {
		s.DeclineAttempt(wire.StatusRetry)
		return
	}
	slot := s.Batch
	if slot == nil {
		slot = new(signer.Batch)
	}
	if *slot == nil {
		*slot = batches.Get().(*batch)
	}
	b := (*slot).(*batch)
	if b.drafts[b.count].Bind(&key, s.Signers, &aggregate, s.Request.Message) != nil {
		nonce.Erase()
		s.AbortAttempt(0)
	} else {
		b.seat, b.sessions[b.count], b.nonces[b.count] = p.host.Seat, s, nonce
		b.count++
	}
	if s.Batch == nil || b.count == curve.BatchSize {
		*slot = nil
		b.FinishSessions()
	}
}

// batch implements signer.Batch, for sessions that have taken their nonces.
type batch struct {
	seat     seat.Index
	count    int
	sessions [curve.BatchSize]*signer.Session
	nonces   [curve.BatchSize]*frost.SecretNonce
	drafts   [curve.BatchSize]frost.Draft
	values   [curve.BatchSize]frost.Session
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// FinishSessions implements signer.Batch.
func (b *batch) FinishSessions() {
	frost.CompleteSessions(b.values[:0], b.drafts[:b.count])
	for i := range b.count {
		b.signSession(b.sessions[i], &b.values[i], b.nonces[i])
		b.sessions[i], b.nonces[i] = nil, nil
	}
	b.count = 0
	batches.Put(b)
}

func (b *batch) signSession(s *signer.Session, values *frost.Session, nonce *frost.SecretNonce) {
	defer nonce.Erase()
	var partial frost.Partial
	var err error
	if !s.UseShare(func(share *[32]byte) { partial, err = values.Sign(b.seat, share, nonce) }) {
		return
	}
	if err != nil {
		s.DeclineAsUnavailable(wire.CauseNoShare)
		return
	}
	noncePoint := values.GetNoncePoint()
	s.SendOutput(slices.Concat(partial[:], noncePoint[:]))
}
