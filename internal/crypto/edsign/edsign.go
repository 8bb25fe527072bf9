// Package edsign signs digests with an Ed25519 key that must leave no copy in memory.
//
// The signatures equal those of crypto/ed25519. That package keeps each expanded key, with its seed, in a
// cache from which only the garbage collector removes it (journal/bug-member-key-in-memory.md).
package edsign

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
)

// encodingSize is the size in bytes of a scalar, a point and the nonce prefix.
const encodingSize = 32

// SignDigest returns the signature of RFC 8032, section 5.1.6, in constant time. Its secrets exist
// only on the stack and in registers, and are erased before it returns.
func SignDigest(privateKey ed25519.PrivateKey, digest [32]byte) []byte {
	signature := make([]byte, ed25519.SignatureSize)
	erase.CallFrequent(func() {
		var secretScalar edwards25519.Scalar
		expandedKey := sha512.Sum512(privateKey[:ed25519.SeedSize])
		_, _ = secretScalar.SetBytesWithClamping(expandedKey[:encodingSize]) // Only another length fails.
		nonce := hashToScalar(expandedKey[encodingSize:], digest[:])
		copy(signature, new(edwards25519.Point).ScalarBaseMult(&nonce).Bytes())
		challenge := hashToScalar(signature[:encodingSize], privateKey[ed25519.SeedSize:], digest[:])
		copy(signature[encodingSize:], new(edwards25519.Scalar).MultiplyAdd(&challenge, &secretScalar, &nonce).Bytes())
	})
	return signature
}

// hashToScalar reduces the SHA-512 hash of parts, which have at most 3 * encodingSize bytes in all.
func hashToScalar(parts ...[]byte) (scalar edwards25519.Scalar) {
	var input [3 * encodingSize]byte
	inputSize := 0
	for _, part := range parts {
		inputSize += copy(input[inputSize:inputSize+len(part)], part)
	}
	hash := sha512.Sum512(input[:inputSize])
	_, _ = scalar.SetUniformBytes(hash[:]) // Only another length fails.
	return scalar
}
