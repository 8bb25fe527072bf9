package inputfile

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicKeyWithACompressedPointLoads(t *testing.T) {
	// The point is the generator of P-256, as `openssl ec -pubout -conv_form compressed` encodes it.
	der, err := hex.DecodeString("3039301306072a8648ce3d020106082a8648ce3d030107032200036b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296")
	require.NoError(t, err)
	expected, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), append(make([]byte, 31), 1))
	require.NoError(t, err)
	key, err := LoadPublicKey(writeInput(t, encodePEM("PUBLIC KEY", der)))
	require.NoError(t, err)
	require.True(t, expected.PublicKey.Equal(key))
}
