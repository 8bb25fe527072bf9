package edsign

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSignaturesEqualThoseOfTheStandardLibrary(t *testing.T) {
	var seed [ed25519.SeedSize]byte
	for range 500 {
		privateKey, digest := ed25519.NewKeyFromSeed(seed[:]), sha256.Sum256(seed[:])
		require.Equal(t, ed25519.Sign(privateKey, digest[:]), SignDigest(privateKey, digest), "seed %x", seed)
		seed = sha256.Sum256(digest[:])
	}
}

// Each call has another copy of the key, so a cache would allocate an entry.
func TestSigningAllocatesOnlyTheSignature(t *testing.T) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var keyCopy ed25519.PrivateKey
	var signature []byte
	allocationCount := testing.AllocsPerRun(100, func() {
		keyCopy = slices.Clone(privateKey)
		signature = SignDigest(keyCopy, [32]byte{})
	})
	require.Len(t, signature, ed25519.SignatureSize)
	require.EqualValues(t, 2, allocationCount, "expected keyCopy and signature")
}
