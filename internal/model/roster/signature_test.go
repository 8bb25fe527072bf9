package roster

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRememberedSignatureAcceptsNoOtherInput(t *testing.T) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, digest := GetPublicKey(privateKey), [32]byte{1}
	signature := ed25519.Sign(privateKey, digest[:])
	valid := slices.Concat(key[:], digest[:], signature)
	for range 2 {
		require.True(t, key.Verify(digest, signature))
		require.False(t, key.Verify(digest, signature[1:]))
		require.False(t, key.Verify(digest, append(slices.Clone(signature), 0)))
		for index := range valid {
			altered := slices.Clone(valid)
			altered[index] ^= 1
			require.False(t, Key(altered).Verify([32]byte(altered[32:]), altered[64:]), "byte %d", index)
		}
	}
}
