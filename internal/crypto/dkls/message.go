package dkls

import (
	"errors"
	"fmt"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

type (
	// encodedScalar is big endian and below the group order.
	encodedScalar = [secp256k1.ScalarSize]byte
	// encodedPoint is uncompressed, which saves the receiver a square root.
	encodedPoint = curve.SEC1Point
)

// The indexes of the two products of a VOLE.
const (
	nonceIndex = 0
	keyIndex   = 1
)

// Commitment is the message of round 1, from signer i to signer j. Like the
// other messages it has a fixed size, and needs a private, authenticated channel.
type Commitment struct {
	// Session is the hash of everything that the signers must agree on.
	Session [32]byte
	// Nonce is the commitment to R_i, the same for every j.
	Nonce [32]byte
	// ZeroShare is added to j's key share and subtracted from i's.
	ZeroShare encodedScalar
}

// Opening is the message of round 2, from signer i to signer j.
type Opening struct {
	// View is the hash of all nonce commitments as i received them.
	View [32]byte
	// Salt opens Commitment.Nonce.
	Salt [32]byte
	// Points holds R_i and pk_i.
	Points [vole.Length]encodedPoint
	// Offsets turns the random factors of the VOLE that i sends into r_i and sk_i.
	Offsets [vole.Length]encodedScalar
	// Gammas holds i's shares of that VOLE, times G.
	Gammas [vole.Length]encodedPoint
	// Psi is phi_i minus i's factor in the VOLE that j sends.
	Psi encodedScalar
}

// Partial is the message of round 3, from a signer to the caller of Combine.
type Partial struct {
	// Nonce is the signer's view of R.
	Nonce encodedPoint
	// U and W are additive shares of the denominator and the numerator of s.
	U, W encodedScalar
}

// ErrInconsistent is wrapped by the errors of checks that cover several
// signers' messages, and so identify nobody.
var ErrInconsistent = errors.New("the signers' messages are inconsistent")

// PeerError is a failed check that covers only one peer's messages.
type PeerError struct {
	Peer   seat.Index
	Reason string
}

// Error implements error.
func (e *PeerError) Error() string { return fmt.Sprintf("message of seat %d: %s", e.Peer, e.Reason) }

// decoder decodes the fields of a message and records whether any was invalid.
// It returns zero or the identity for an invalid field.
type decoder struct{ hasFailed bool }

func (d *decoder) decodeScalar(encoding *encodedScalar) *secp256k1.Scalar {
	scalar := secp256k1.NewScalar()
	if _, err := scalar.SetCanonicalBytes(encoding); err != nil {
		d.hasFailed = true
	}
	return scalar
}

// decodePoint never accepts the identity, which has no uncompressed encoding.
func (d *decoder) decodePoint(encoding *encodedPoint) (point curve.Point) {
	if point.SetIdentity(curve.Secp256k1).DecodeSEC1(encoding) != nil {
		d.hasFailed = true
	}
	return point
}
