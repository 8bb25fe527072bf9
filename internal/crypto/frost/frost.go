// Package frost implements FROST3 threshold Schnorr signatures for BIP-340 and
// Ed25519. It does no I/O.
//
// On secp256k1 it is draft 0.14.1 of BIP-445.
// The comments use its symbols, and a seat index is its identifier. Ed25519 differs
// in three ways: hashes are SHA-512, no point is normalized to an even y, and the nonce
// is multiplied by the cofactor, which replaces a subgroup check of each commitment.
// Commitments are sent uncompressed, and are hashed compressed as in the draft.
//
// Each signer calls SecretNonce.Generate. The coordinator adds the commitments with
// AggregateCommitments. The signers build the same Session and call Sign, and
// the coordinator calls Key.Aggregate and Key.Verify.
package frost

import (
	"crypto/sha256"
	"crypto/sha512"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

// SignatureSize is the length of a signature on both curves.
const SignatureSize = 64

// Errors for invalid input.
var (
	ErrInvalidKey        = errors.New("frost: the public key is not a compressed point other than the identity")
	ErrInvalidTweak      = errors.New("frost: the tweak is not a secp256k1 scalar, or gives the identity")
	ErrInvalidCommitment = errors.New("frost: the nonce commitment is not two points of large order")
	ErrInvalidSigners    = errors.New("frost: the signer set is empty, out of range or lacks the signer")
	ErrInvalidShare      = errors.New("frost: the share is not a scalar other than zero")
	ErrInvalidPartial    = errors.New("frost: a partial signature is not a scalar")
	ErrSpentNonce        = errors.New("frost: the secret nonce is zero, spent or on another curve")
)

// hashTag separates the domains of hashToScalar.
type hashTag struct {
	sha256Prefix, sha512Prefix []byte
}

func newHashTag(secp256k1Tag, ed25519Tag string) *hashTag {
	digest := sha256.Sum256([]byte(secp256k1Tag))
	tag := &hashTag{sha256Prefix: append(digest[:], digest[:]...)}
	if ed25519Tag != "" {
		prefix := sha512.Sum512([]byte(ed25519Tag))
		tag.sha512Prefix = prefix[:]
	}
	return tag
}

var (
	nonceTag   = newHashTag("BIP0445/nonce", "dilmun/frost-ed25519/nonce")
	bindingTag = newHashTag("BIP0445/noncecoef", "dilmun/frost-ed25519/noncecoef")
	// The challenge of RFC 8032 has no prefix.
	challengeTag = newHashTag("BIP0340/challenge", "")
	taprootTag   = newHashTag("TapTweak", "")
)

// computeTaggedHash is the tagged hash of BIP-340.
func computeTaggedHash(tag *hashTag, parts ...[]byte) (digest [sha256.Size]byte) {
	state := sha256.New()
	state.Write(tag.sha256Prefix)
	for _, part := range parts {
		state.Write(part)
	}
	state.Sum(digest[:0])
	return digest
}

// hashToScalar sets result to the hash of parts modulo the order of c.
func hashToScalar(result *curve.Scalar, c curve.ID, tag *hashTag, parts ...[]byte) {
	var wide [curve.WideScalarSize]byte
	defer clear(wide[:])
	if c == curve.Ed25519 {
		state := sha512.New()
		state.Write(tag.sha512Prefix)
		for _, part := range parts {
			state.Write(part)
		}
		state.Sum(wide[:0])
	} else {
		*(*[sha256.Size]byte)(wide[sha256.Size:]) = computeTaggedHash(tag, parts...)
	}
	result.SetWideBytes(c, &wide)
}

// encodedPoint is a compressed point. On Ed25519 the first byte is zero.
type encodedPoint [curve.MaxPointSize]byte

func encodePoint(point *curve.Point) (encoded encodedPoint) {
	point.AppendEncoding(encoded.getCompressed(point.GetCurve())[:0])
	return encoded
}

func (p *encodedPoint) getCompressed(c curve.ID) []byte { return p[len(p)-c.GetPointSize():] }

// getXOnly returns the form that signatures and challenges contain.
func (p *encodedPoint) getXOnly() []byte { return p[1:] }

// needsNegation reports whether getXOnly denotes the negation of p.
func (p *encodedPoint) needsNegation() bool { return p[0] == 3 }
