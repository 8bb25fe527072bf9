package wire_test

import (
	"crypto/rand"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func requireEncodingOfPackageBinary[T any](t *testing.T) {
	var expected, actual T
	data := make([]byte, binary.Size(expected))
	rand.Read(data)
	_, err := binary.Decode(data, binary.BigEndian, &expected)
	require.NoError(t, err)
	require.False(t, wire.DecodeFixed(data[1:], &actual) || wire.DecodeFixed(append(data, 0), &actual))
	require.Zero(t, actual)
	require.True(t, wire.DecodeFixed(data, &actual))
	require.Equal(t, expected, actual)
	data, err = binary.Append([]byte{7}, binary.BigEndian, &expected)
	require.NoError(t, err)
	require.Equal(t, data, wire.AppendFixed([]byte{7}, &actual))
}

func TestFixedEncodingIsThatOfPackageBinary(t *testing.T) {
	requireEncodingOfPackageBinary[wire.ECDSAStart](t)
	requireEncodingOfPackageBinary[wire.ECDSAOffer](t)
	requireEncodingOfPackageBinary[wire.ECDSAOpening](t)
	requireEncodingOfPackageBinary[transcript.Partial](t)
	requireEncodingOfPackageBinary[[2]struct {
		Byte   uint8
		Flag   bool
		Short  uint16
		Padded [3]byte
	}](t)
}
