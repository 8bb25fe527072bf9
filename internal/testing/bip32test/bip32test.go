// Package bip32test reads extended public keys, which the service only writes.
package bip32test

import (
	"encoding/binary"
	"testing"

	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
)

// ParseXpub is the inverse of bip32.ExtendedKey.FormatXpub. It fails the test on any other text.
func ParseXpub(t testing.TB, text string) bip32.ExtendedKey {
	t.Helper()
	data, err := base58.Decode(text)
	require.NoError(t, err)
	require.Len(t, data, 82)
	key, err := bip32.NewRoot(data[45:78], [32]byte(data[13:45]))
	require.NoError(t, err)
	key.Depth, key.ParentFingerprint, key.ChildIndex = data[4], [4]byte(data[5:9]), binary.BigEndian.Uint32(data[9:])
	// This also checks the version and the checksum.
	require.Equal(t, text, key.FormatXpub(bip32.Mainnet))
	return key
}
