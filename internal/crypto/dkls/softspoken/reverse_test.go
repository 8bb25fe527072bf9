package softspoken

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
)

var reverseContext = [32]byte{8}

func TestReverseSetupAndItsParentBothExtend(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 5)
	sender, receiver := createSetup(t)
	deltas := map[blocks.Block]bool{{}: true, sender.delta: true}
	for range 3 {
		pending, request, err := receiver.StartReverseSetup(reverseContext)
		require.NoError(t, err)
		ots := pending.reverse
		reverseReceiver, response, err := sender.AcceptReverseSetup(reverseContext, request)
		require.NoError(t, err)
		reverseSender, err := pending.Finish(response)
		require.NoError(t, err)
		require.Zero(t, *ots)
		requireMatchingExtension(t, reverseSender, reverseReceiver)
		requireMatchingExtension(t, sender, receiver)
		deltas[reverseSender.delta] = true
	}
	require.Len(t, deltas, 5)
}

func TestAlteredReverseSetupIsRejected(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 6)
	sender, receiver := createSetup(t)
	for field, offsets := range map[string][]int{
		"transcript": {0}, "first level": {32, 32 + nodeSize}, "proof": {32 + treesSize - 1},
	} {
		pending, request, err := receiver.StartReverseSetup(reverseContext)
		require.NoError(t, err)
		_, response, err := sender.AcceptReverseSetup(reverseContext, request)
		require.NoError(t, err)
		for _, offset := range offsets {
			response[offset] ^= 1
		}
		_, err = pending.Finish(response)
		require.ErrorIs(t, err, ErrCheckFailed, field)
		_, err = pending.Finish(response)
		require.ErrorIs(t, err, ErrErased, field)
	}

	_, request, err := receiver.StartReverseSetup(reverseContext)
	require.NoError(t, err)
	request[sequenceSize] ^= 1
	_, _, err = sender.AcceptReverseSetup(reverseContext, request)
	require.ErrorIs(t, err, ErrCheckFailed)
	require.True(t, sender.isErased)
}
