package transport

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

var testBinding = binding{Scope: roster.Scope{ClusterID: "test", Group: 1}, From: 2, To: 3, Exporter: []byte("exporter")}

func makeHello() *hello {
	return signHello(testBinding, Signing, instanceID{1}, []ed25519.PrivateKey{makeKey(1), makeKey(2)})
}

func TestHelloIsValidOnlyAsSigned(t *testing.T) {
	decoded, err := verifyHello(testBinding, makeHello().encode())
	require.NoError(t, err)
	require.Equal(t, makeHello(), decoded)

	for name, change := range map[string]func(*binding, *hello){
		"connection":        func(b *binding, _ *hello) { b.Exporter = []byte("other") },
		"direction":         func(b *binding, _ *hello) { b.From, b.To = b.To, b.From },
		"group":             func(b *binding, _ *hello) { b.Scope.Group++ },
		"channel":           func(_ *binding, h *hello) { h.Channel = Control },
		"instance":          func(_ *binding, h *hello) { h.Instance[0]++ },
		"key order":         func(_ *binding, h *hello) { slices.Reverse(h.Keys); slices.Reverse(h.Signatures) },
		"missing signature": func(_ *binding, h *hello) { h.Signatures = h.Signatures[:1] },
		"second signature":  func(_ *binding, h *hello) { h.Signatures[1][0]++ },
		"no keys":           func(_ *binding, h *hello) { h.Keys, h.Signatures = nil, nil },
		"unknown channel": func(b *binding, h *hello) {
			*h = *signHello(*b, ChannelCount, h.Instance, []ed25519.PrivateKey{makeKey(1)})
		},
	} {
		b, h := testBinding, makeHello()
		change(&b, h)
		_, err := verifyHello(b, h.encode())
		require.Error(t, err, name)
	}
	_, err = verifyHello(testBinding, []byte{ProtocolVersion + 1})
	require.ErrorContains(t, err, "protocol version 2")
}

func FuzzVerifyHello(f *testing.F) {
	f.Add(makeHello().encode())
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := verifyHello(testBinding, data); err == nil {
			require.Less(t, h.Channel, ChannelCount)
			require.NotEmpty(t, h.Keys)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 2, 7, 8, 0, 0, 0, 2, 9})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		const maxSize = 2 * maxRecordSize
		var encoded bytes.Buffer
		reader, writer := frameReader{source: bytes.NewReader(data)}, frameWriter{target: &encoded}
		for {
			payload, err := reader.readFrame(maxSize)
			if err != nil {
				break
			}
			require.LessOrEqual(t, len(payload), maxSize)
			require.NoError(t, writer.writeFrame(payload))
		}
		require.True(t, bytes.HasPrefix(data, encoded.Bytes()))
	})
}
