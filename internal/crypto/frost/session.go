package frost

import (
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ed25519Cofactor multiplies the secret nonce, as ClearCofactor does its commitment.
var ed25519Cofactor = new(curve.Scalar).SetUint64(curve.Ed25519, 8)

// Partial is one signer's partial signature, in the curve's scalar encoding.
type Partial [curve.ScalarSize]byte

// NoncePoint is R as a signature encodes it.
type NoncePoint [SignatureSize - curve.ScalarSize]byte

// Session holds the public values of one signature: GetSessionValues of BIP-445.
type Session struct {
	key     Key
	signers seat.Set
	// binding is b, nonce is R and challenge is e.
	binding   curve.Scalar
	nonce     encodedPoint
	challenge curve.Scalar
}

// NewSession binds the signer set, the aggregate commitment, the tweaked key and the message.
func NewSession(key *Key, signers seat.Set, aggregate *Commitment, message []byte) (Session, error) {
	var drafts [1]Draft
	if err := drafts[0].Bind(key, signers, aggregate, message); err != nil {
		return Session{}, err
	}
	return CompleteSessions(make([]Session, 0, 1), drafts[:])[0], nil
}

// Draft is a Session that lacks R and e.
type Draft struct {
	session   Session
	aggregate Commitment
	message   []byte
}

// Bind is the first half of NewSession. d keeps a reference to message.
func (d *Draft) Bind(key *Key, signers seat.Set, aggregate *Commitment, message []byte) error {
	c := key.curve
	if signers == 0 || !signers.IsValid() {
		return ErrInvalidSigners
	}
	if c == 0 || aggregate.points[0].GetCurve() != c {
		return ErrInvalidCommitment
	}
	input := binary.BigEndian.AppendUint32(make([]byte, 0, 4+4*seat.Count+2*curve.MaxPointSize), uint32(signers.GetSize()))
	for signer := range signers.All() {
		input = binary.BigEndian.AppendUint32(input, uint32(signer))
	}
	var shareNegated [1]byte
	if key.negatesShares() {
		shareNegated[0] = 1
	}
	d.session, d.aggregate, d.message = Session{key: *key, signers: signers}, *aggregate, message
	hashToScalar(&d.session.binding, c, bindingTag, aggregate.appendCompressed(input), key.point.getXOnly(), shareNegated[:], message)
	return nil
}

// CompleteSessions appends the Session of each of at most curve.BatchSize drafts on one curve. They share the vector lanes and an inversion.
func CompleteSessions(sessions []Session, drafts []Draft) []Session {
	var nonces [curve.BatchSize]curve.Point
	var bindings [curve.BatchSize]curve.Scalar
	for i := range drafts {
		nonces[i], bindings[i] = drafts[i].aggregate.points[1], drafts[i].session.binding
	}
	curve.MultiplyEachVarTime(nonces[:len(drafts)], bindings[:])
	for i := range drafts {
		if nonce := &nonces[i]; drafts[i].aggregate.completeNonce(nonce).IsIdentity() {
			nonce.SetGenerator(nonce.GetCurve())
		}
	}
	curve.NormalizePoints(nonces[:len(drafts)])
	for i := range drafts {
		s := &drafts[i].session
		s.nonce = encodePoint(&nonces[i])
		s.key.computeChallenge(&s.challenge, s.nonce.getXOnly(), drafts[i].message)
		sessions = append(sessions, *s)
	}
	return sessions
}

// negatesShares reports whether g * gacc is -1. The x-only key does not show that, so the binding factor includes it.
func (k *Key) negatesShares() bool { return k.isNegated != k.point.needsNegation() }

// computeShareFactor sets result to e * lambda * g * gacc, the factor of a signer's share.
func (s *Session) computeShareFactor(result *curve.Scalar, signer seat.Index) *curve.Scalar {
	result.Multiply(result.SetLagrange(s.key.curve, s.signers, signer), &s.challenge)
	if s.key.negatesShares() {
		result.Negate(result)
	}
	return result
}

// Sign returns the partial signature of a signer. It erases nonce, also on failure.
func (s *Session) Sign(signer seat.Index, encodedShare *[curve.ScalarSize]byte, nonce *SecretNonce) (Partial, error) {
	var share, sum, factor curve.Scalar
	defer func() {
		nonce.Erase()
		share.Erase()
		sum.Erase()
	}()
	switch c := s.key.curve; {
	case !s.signers.Has(signer):
		return Partial{}, ErrInvalidSigners
	case !nonce.isUsable(c):
		return Partial{}, ErrSpentNonce
	case share.Decode(c, encodedShare[:]) != nil || share.IsZero():
		return Partial{}, ErrInvalidShare
	}
	sum.MultiplyAdd(&s.binding, &nonce.scalars[1], &nonce.scalars[0])
	if s.key.curve == curve.Ed25519 {
		sum.Multiply(&sum, ed25519Cofactor)
	}
	if s.nonce.needsNegation() {
		sum.Negate(&sum)
	}
	return sum.MultiplyAdd(s.computeShareFactor(&factor, signer), &share, &sum).Encode(), nil
}

// GetNoncePoint returns R, the first half of the signature.
func (s *Session) GetNoncePoint() NoncePoint { return NoncePoint(s.nonce.getXOnly()) }

// AggregatePartials adds one partial signature per signer. It takes R from the
// signers, which saves the coordinator the multiplication in NewSession. The
// caller must check the result with Key.Verify.
func (k *Key) AggregatePartials(nonce NoncePoint, message []byte, partials []Partial) ([]byte, error) {
	var challenge, sum, term curve.Scalar
	k.computeChallenge(&challenge, nonce[:], message)
	sum.Multiply(&challenge, &k.tweak)
	if k.point.needsNegation() {
		sum.Negate(&sum)
	}
	for i := range partials {
		if term.Decode(k.curve, partials[i][:]) != nil {
			return nil, ErrInvalidPartial
		}
		sum.Add(&sum, &term)
	}
	encoded := sum.Encode()
	return append(append(make([]byte, 0, SignatureSize), nonce[:]...), encoded[:]...), nil
}

// RecoverPublicShare returns the only public share under which a partial
// signature is valid. Comparing it with the signer's true public share is
// PartialSigVerify of BIP-445; the partials of a valid signature give those.
func (s *Session) RecoverPublicShare(signer seat.Index, commitment *Commitment, partial *Partial) (curve.Point, error) {
	var response, factor curve.Scalar
	switch c := s.key.curve; {
	case !s.signers.Has(signer):
		return curve.Point{}, ErrInvalidSigners
	case commitment.points[0].GetCurve() != c:
		return curve.Point{}, ErrInvalidCommitment
	case response.Decode(c, partial[:]) != nil:
		return curve.Point{}, ErrInvalidPartial
	}
	var nonce, share curve.Point
	commitment.completeNonce(nonce.MultiplyVarTime(&s.binding, &commitment.points[1]))
	if s.nonce.needsNegation() {
		nonce.Negate(&nonce)
	}
	share.Subtract(share.MultiplyBase(&response), &nonce)
	factor.Invert(s.computeShareFactor(&factor, signer))
	return *share.MultiplyVarTime(&factor, &share), nil
}
