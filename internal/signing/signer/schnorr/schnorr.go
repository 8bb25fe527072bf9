// Package schnorr is the signer's part of FROST, for Ed25519 and BIP-340. It takes one
// round trip, because the coordinator already holds the signers' nonce commitments.
package schnorr

import (
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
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
	defer nonce.Erase()
	values, err := frost.NewSession(&key, s.Signers, &aggregate, s.Request.Message)
	if err != nil {
		s.AbortAttempt(0)
		return
	}
	var partial frost.Partial
	if !s.UseShare(func(share *[32]byte) { partial, err = values.Sign(p.host.Seat, share, nonce) }) {
		return
	}
	if err != nil {
		s.DeclineAttempt(wire.StatusUnavailable)
		return
	}
	noncePoint := values.GetNoncePoint()
	s.SendOutput(append(partial[:], noncePoint[:]...))
}
