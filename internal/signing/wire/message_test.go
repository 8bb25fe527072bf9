package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range signingtest.ListSampleMessages() {
		var decoded wire.Message
		data := expected.Encode()
		require.True(t, decoded.Decode(data))
		require.Equal(t, expected, decoded)
		restSize := len(expected.Payload)
		if expected.Kind == wire.KindReply {
			restSize = len(expected.Trailer)
		}
		for size := range len(data) - restSize {
			require.False(t, new(wire.Message).Decode(data[:size]), "kind %d truncated to %d bytes", expected.Kind, size)
		}
		data[0]++
		require.False(t, new(wire.Message).Decode(data), "another version")
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, sample := range signingtest.ListSampleMessages() {
		f.Add(sample.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded wire.Message
		if decoded.Decode(data) {
			require.Equal(t, data, decoded.Encode())
		}
	})
}

func TestOnlyPairwisePayloadsArePrecomputation(t *testing.T) {
	require.True(t, wire.IsPrecomputation((&wire.Message{Kind: wire.KindPairwise, Scheme: keyid.ECDSA}).Encode()))
	require.False(t, wire.IsPrecomputation((&wire.Message{Kind: wire.KindRound, Scheme: keyid.ECDSA}).Encode()))
	require.False(t, wire.IsPrecomputation((&wire.Message{Kind: wire.KindOffer, Scheme: keyid.Ed25519}).Encode()))
}

func TestStartDecodesAsASignRequestOfItsScheme(t *testing.T) {
	start := signingtest.ListSampleMessages()[0]
	start.Scheme, start.Request.Operation = keyid.ECDSA, auth.DisableKey
	var decoded wire.Message
	require.True(t, decoded.Decode(start.Encode()))
	require.Equal(t, auth.Sign, decoded.Request.Operation)
	require.Equal(t, keyid.ECDSA, decoded.Request.KeyID.Scheme)
}
