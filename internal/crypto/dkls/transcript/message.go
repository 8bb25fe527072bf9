// Package transcript defines the statement and the messages of a DKLs23 session, and
// combines its partial signatures. It needs no secret and no oblivious transfer.
package transcript

import (
	"errors"
	"fmt"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ProductCount is the number of products per VOLE: that of the nonce and that of the key.
const ProductCount = 2

// Statement is what a session signs. It is fixed before any nonce is revealed.
type Statement struct {
	// Group identifies the members, and is the same for all their sessions.
	Group [32]byte
	// Context is unique to the session, and binds the key's epoch and the request.
	Context [32]byte
	Signers seat.Set
	// PublicKey is the compressed signing key, with Tweak*G already added.
	PublicKey []byte
	// Tweak is the big-endian BIP-32 tweak, or zero.
	Tweak [32]byte
	// Digest is the hash of the message.
	Digest [32]byte
}

type (
	// Scalar is big endian and below the group order.
	Scalar = [secp256k1.ScalarSize]byte
	// Point is uncompressed, which saves the receiver a square root.
	Point = curve.SEC1Point
)

// Commitment is the message of round 1: it hides and binds R_i. It may travel through the coordinator.
type Commitment = [32]byte

// Opening is the message of round 2, from signer i to signer j. It has a fixed
// size, and needs a private, authenticated channel.
type Opening struct {
	// View is the hash of the statement, of all commitments as i received them, and of the pair's two VOLEs.
	View [32]byte
	// Salt opens i's Commitment.
	Salt [32]byte
	// Points holds R_i and pk_i.
	Points [ProductCount]Point
	// Offsets turns the random factors of the VOLE that i sends into r_i and sk_i.
	Offsets [ProductCount]Scalar
	// Gamma is a random combination of i's shares of that VOLE, times G.
	Gamma Point
	// Psi is phi_i minus i's factor in the VOLE that j sends.
	Psi Scalar
}

// Partial is the message of round 3, from a signer to the caller of Combine.
type Partial struct {
	// Nonce is the signer's view of R.
	Nonce Point
	// U and W are additive shares of the denominator and the numerator of s.
	U, W Scalar
}

// ErrInconsistent is wrapped by the errors of checks that cover several
// signers' messages, and so identify nobody.
var ErrInconsistent = errors.New("the signers' messages are inconsistent")

// ViewError is an ErrInconsistent that names the peers with another view. A third party may have caused it.
type ViewError struct{ Peers seat.Set }

// Error implements error.
func (e *ViewError) Error() string {
	return fmt.Sprintf("%v: seats %v have another statement, nonce commitment or VOLE", ErrInconsistent, e.Peers)
}

// Unwrap returns ErrInconsistent.
func (e *ViewError) Unwrap() error { return ErrInconsistent }

// PeerError is a failed check that covers only one peer's messages.
type PeerError struct {
	Peer   seat.Index
	Reason string
}

// Error implements error.
func (e *PeerError) Error() string { return fmt.Sprintf("message of seat %d: %s", e.Peer, e.Reason) }

// Decoder decodes the fields of a message and records whether any was invalid.
// It returns zero or the identity for an invalid field.
type Decoder struct{ HasFailed bool }

// DecodeScalar sets and returns scalar. It accepts only a value below the group order.
func (d *Decoder) DecodeScalar(scalar *secp256k1.Scalar, encoding *Scalar) *secp256k1.Scalar {
	if _, err := scalar.Zero().SetCanonicalBytes(encoding); err != nil {
		d.HasFailed = true
	}
	return scalar
}

// DecodePoint never accepts the identity, which has no uncompressed encoding.
func (d *Decoder) DecodePoint(encoding *Point) (point curve.Point) {
	if point.SetIdentity(curve.Secp256k1).DecodeSEC1(encoding) != nil {
		d.HasFailed = true
	}
	return point
}
