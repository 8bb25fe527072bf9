package baseot

import (
	"bytes"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
)

func TestReceiverLearnsOnlyTheChosenPads(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	receiver, request := NewReceiver([32]byte{1})
	pads, response, err := Respond([32]byte{1}, request)
	require.NoError(t, err)
	chosen, err := receiver.Finish(response)
	require.NoError(t, err)
	require.InDelta(t, Count/2, bytes.Count(receiver.Choices[:], []byte{1}), Count/4)
	for i, choice := range receiver.Choices {
		require.Equal(t, pads[i][choice], chosen[i])
		require.NotEqual(t, pads[i][1-choice], chosen[i])
	}
}

// The request repeats one point, for which the shared point of digit 0 is the identity.
func TestChosenPointsGiveDistinctKeystreams(t *testing.T) {
	context := [32]byte{1}
	base := hashToPoint(&context)
	encoding := base.EncodeSEC1()
	_, response, err := Respond(context, bytes.Repeat(encoding[:], instanceCount))
	require.NoError(t, err)
	distinct := map[string]bool{}
	for block := range slices.Chunk(response[pointSize:], seedSize) {
		distinct[string(block)] = true
	}
	require.Len(t, distinct, instanceCount*digitCount*digitWidth)
}

func TestKeyOpensNoOtherDigit(t *testing.T) {
	receiver, request := NewReceiver([32]byte{1})
	pads, response, err := Respond([32]byte{1}, request)
	require.NoError(t, err)
	for flipped := 1; flipped < digitCount; flipped++ {
		cheater := *receiver
		for i := range cheater.Choices {
			cheater.Choices[i] ^= byte(flipped >> (i % digitWidth) & 1)
		}
		opened, err := cheater.Finish(response)
		require.NoError(t, err)
		for i := range opened {
			require.NotContains(t, pads[i], opened[i])
		}
	}
}

func TestMalformedMessagesAreRejected(t *testing.T) {
	receiver, request := NewReceiver([32]byte{1})
	_, response, err := Respond([32]byte{1}, request)
	require.NoError(t, err)
	identity := append([]byte{4}, make([]byte, pointSize-1)...)
	offCurve := append(bytes.Clone(request[:pointSize-1]), request[pointSize-1]^1)
	for _, point := range [][]byte{nil, identity, offCurve, bytes.Repeat([]byte{0xff}, pointSize), request[:pointSize+1]} {
		_, _, err := Respond([32]byte{1}, slices.Concat(request[pointSize:], point))
		require.ErrorIs(t, err, ErrMalformed)
		_, err = receiver.Finish(slices.Concat(point, response[pointSize:]))
		require.ErrorIs(t, err, ErrMalformed)
	}
}
