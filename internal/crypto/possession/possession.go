// Package possession is Schnorr's proof of knowledge of a private key, bound to a context.
//
// A proof is | R, compressed | s |, with s*G = R + e*X and e = SHA-512(domain || context || X || R).
// No signature scheme of the product has that challenge, so no signing request yields a proof.
package possession

import (
	"crypto/sha512"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

const challengeDomain = "dilmun/v1/possession-proof"

// GetProofSize returns the size of a proof on a curve.
func GetProofSize(c curve.ID) int { return c.GetPointSize() + curve.ScalarSize }

func computeChallenge(c curve.ID, context [32]byte, publicKey, commitment []byte) *curve.Scalar {
	wide := sha512.Sum512(slices.Concat([]byte(challengeDomain), context[:], publicKey, commitment))
	return new(curve.Scalar).SetWideBytes(c, &wide)
}

// Prove returns a proof for privateKey, whose compressed public key is publicKey.
func Prove(privateKey *curve.Scalar, publicKey []byte, context [32]byte) []byte {
	var nonce, response curve.Scalar
	defer nonce.Erase()
	c := privateKey.GetCurve()
	commitment := new(curve.Point).MultiplyBase(nonce.SetRandom(c)).Encode()
	encoding := response.MultiplyAdd(computeChallenge(c, context, publicKey, commitment), privateKey, &nonce).Encode()
	return append(commitment, encoding[:]...)
}

// Verify reports whether proof is valid for the compressed publicKey and the context.
func Verify(c curve.ID, publicKey []byte, context [32]byte, proof []byte) bool {
	var key, commitment, expected curve.Point
	var response curve.Scalar
	size := c.GetPointSize()
	if len(proof) != GetProofSize(c) || key.DecodePublicKey(c, publicKey) != nil || commitment.Decode(c, proof[:size]) != nil || response.Decode(c, proof[size:]) != nil {
		return false
	}
	expected.Add(&commitment, expected.MultiplyVarTime(computeChallenge(c, context, publicKey, proof[:size]), &key))
	return expected.IsEqual(new(curve.Point).MultiplyBaseVarTime(&response))
}
