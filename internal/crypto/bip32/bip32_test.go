package bip32_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/testing/bip32test"
)

// These are non-hardened steps of test vectors 1 and 2 of BIP-32.
var derivationVectors = []struct{ parent, path, child string }{
	{
		"xpub6D4BDPcP2GT577Vvch3R8wDkScZWzQzMMUm3PWbmWvVJrZwQY4VUNgqFJPMM3No2dFDFGTsxxpG5uJh7n7epu4trkrX7x7DogT5Uv6fcLW5",
		"2/1000000000",
		"xpub6H1LXWLaKsWFhvm6RVpEL9P4KfRZSW7abD2ttkWP3SSQvnyA8FSVqNTEcYFgJS2UaFcxupHiYkro49S8yGasTvXEYBVPamhGW6cFJodrTHy",
	},
	{
		"xpub661MyMwAqRbcFW31YEwpkMuc5THy2PSt5bDMsktWQcFF8syAmRUapSCGu8ED9W6oDMSgv6Zz8idoc4a6mr8BDzTJY47LJhkJ8UB7WEGuduB",
		"m/0",
		"xpub69H7F5d8KSRgmmdJg2KhpAK8SR3DjMwAdkxj3ZuxV27CprR9LgpeyGmXUbC6wb7ERfvrnKZjXoUmmDznezpbZb7ap6r1D3tgFxHmwMkQTPH",
	},
}

func TestDeriveMatchesVectors(t *testing.T) {
	for _, vector := range derivationVectors {
		parent := bip32test.ParseXpub(t, vector.parent)
		path, err := bip32.ParsePath(vector.path)
		require.NoError(t, err)
		child, tweak, err := parent.Derive(path)
		require.NoError(t, err)
		require.Equal(t, vector.child, child.FormatXpub(bip32.Mainnet))

		tweakScalar, err := secp256k1.NewScalarFromCanonicalBytes(&tweak)
		require.NoError(t, err)
		point, err := secp256k1.NewPointFromBytes(parent.PublicKey[:])
		require.NoError(t, err)
		point.Add(point, secp256k1.NewIdentityPoint().ScalarBaseMult(tweakScalar))
		require.Equal(t, child.PublicKey[:], point.CompressedBytes())

		_, _, err = parent.Derive([]uint32{bip32.FirstHardenedIndex})
		require.ErrorIs(t, err, bip32.ErrHardened)
	}
}

func TestParsePath(t *testing.T) {
	for text, expected := range map[string]string{"": "", "m": "", "0/5": "0/5", "m/2147483647": "2147483647"} {
		path, err := bip32.ParsePath(text)
		require.NoError(t, err)
		require.Equal(t, expected, bip32.FormatPath(path))
	}
	for _, text := range []string{"44'/0", "m/0/1h", "1H", "2147483648"} {
		_, err := bip32.ParsePath(text)
		require.ErrorIs(t, err, bip32.ErrHardened, text)
	}
	for _, text := range []string{"/", "m/", "0//1", "-1", "+1", "x", "h", "4294967296", strings.Repeat("0/", bip32.MaxPathLength) + "0"} {
		_, err := bip32.ParsePath(text)
		require.Error(t, err, text)
		require.NotErrorIs(t, err, bip32.ErrHardened, text)
	}
}
