package vole

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
)

// Members of one wire version make VOLEs together, whatever their release. Release 82e9f125 computed the expected digest.
func TestMessagesAndOutputsMatchTheFirstRelease(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 6)
	sender, receiver := createSetup(t)
	hasher := sha256.New()
	for range 20 {
		pending, request, err := Start(nil, receiver)
		require.NoError(t, err)
		responded, response, err := Respond(nil, sender, request)
		require.NoError(t, err)
		received, err := pending.Finish(response)
		require.NoError(t, err)
		sent, err := responded.Finish(&received.Key)
		require.NoError(t, err)
		hasher.Write(request)
		hasher.Write(response)
		for _, half := range []Half{sent, received} {
			for i := range Length {
				hasher.Write(half.Factors[i].Bytes())
				hasher.Write(half.Shares[i].Bytes())
			}
			hasher.Write(half.Key[:])
		}
	}
	require.Equal(t, "27154320363ac12342abc74faab23770db6abb9b1facaf1ef1bf75902c364bc7", hex.EncodeToString(hasher.Sum(nil)))
}
