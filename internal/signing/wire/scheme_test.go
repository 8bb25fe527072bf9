package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestNoMessageDecodesWithAnUnknownScheme(t *testing.T) {
	const schemeOffset = 2
	for _, sample := range signingtest.ListSampleMessages() {
		data := sample.Encode()
		for scheme := range 256 {
			var decoded wire.Message
			if data[schemeOffset] = byte(scheme); decoded.Decode(data) {
				require.True(t, scheme == 0 || decoded.Scheme.IsValid(), "kind %d, scheme %d", sample.Kind, scheme)
			}
		}
	}
}
