package transcript

import (
	"fmt"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Signature is an ECDSA signature in the form that Bitcoin and Ethereum accept.
type Signature struct {
	// Bytes is r and s, each 32 bytes big endian, with s in the lower half of the range.
	Bytes [2 * secp256k1.ScalarSize]byte
	// RecoveryID has bit 0 set if the y coordinate of R is odd, and bit 1 set
	// if its x coordinate is not below the group order (SEC 1, section 4.1.6).
	RecoveryID byte
}

// Combine returns the verified signature from the partials, which are indexed by seat.
// It uses only the library's arithmetic, so a defect in package curve cannot produce a wrong signature.
func Combine(statement *Statement, partials *[seat.Count]Partial) (*Signature, error) {
	publicKey, err := secp256k1.NewIdentityPoint().SetCompressedBytes(statement.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("decode the public key: %w", err)
	}
	nonce := secp256k1.NewIdentityPoint()
	var u, w, term secp256k1.Scalar
	var encodedNonce *Point
	for signer := range statement.Signers.All() {
		partial := &partials[signer]
		var fields Decoder
		u.Add(&u, fields.DecodeScalar(&term, &partial.U))
		w.Add(&w, fields.DecodeScalar(&term, &partial.W))
		if _, err := nonce.SetUncompressedBytes(partial.Nonce[:]); err != nil || fields.HasFailed {
			return nil, &PeerError{signer, "a point or scalar is not canonical"}
		}
		// Segev's nonce consistency: all signers used the same point, not only the same r.
		if encodedNonce != nil && *encodedNonce != partial.Nonce {
			return nil, fmt.Errorf("%w: the signers used different nonces", ErrInconsistent)
		}
		encodedNonce = &partial.Nonce
	}
	if u.IsZero()|w.IsZero() == 1 {
		return nil, fmt.Errorf("%w: s is zero or undefined", ErrInconsistent)
	}
	r, wasReduced := ReduceX(encodedNonce)
	// One inversion gives both s = w/u and its inverse.
	inverse := secp256k1.NewScalar().Multiply(&u, &w)
	inverse.Invert(inverse)
	s := secp256k1.NewScalar().Product(inverse, &w, &w)
	inverse.Product(inverse, &u, &u)

	// Segev's sign consistency: verification must give R itself, not -R.
	digest, _ := secp256k1.NewScalarFromBytes(&statement.Digest)
	keyFactor, baseFactor := secp256k1.NewScalar().Multiply(r, inverse), digest.Multiply(digest, inverse)
	if r.IsZero() == 1 || secp256k1.NewIdentityPoint().DoubleScalarMultBasepointVartime(baseFactor, keyFactor, publicKey).Equal(nonce) != 1 {
		return nil, fmt.Errorf("%w: the signature does not verify", ErrInconsistent)
	}

	isHigh, isOdd := s.IsGreaterThanHalfN(), uint64(encodedNonce[len(encodedNonce)-1]&1)
	signature := &Signature{RecoveryID: byte(wasReduced<<1 | (isOdd ^ isHigh))}
	copy(signature.Bytes[:], r.Bytes())
	copy(signature.Bytes[secp256k1.ScalarSize:], s.ConditionalNegate(s, isHigh).Bytes())
	return signature, nil
}

// ReduceX returns the x coordinate of a point modulo the group order, and 1 if
// the reduction changed it.
func ReduceX(point *Point) (*secp256k1.Scalar, uint64) {
	return new(secp256k1.Scalar).SetBytes((*Scalar)(point[1:]))
}
