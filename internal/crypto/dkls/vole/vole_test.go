package vole

import (
	"bytes"
	"fmt"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
)

func createSetup(t testing.TB) (*softspoken.Sender, *softspoken.Receiver) {
	pending, request := softspoken.StartSetup([32]byte{1})
	receiver, response, err := softspoken.AcceptSetup([32]byte{1}, request)
	require.NoError(t, err)
	sender, err := pending.Finish(response)
	require.NoError(t, err)
	return sender, receiver
}

func exchangeMessages(t testing.TB, sender *softspoken.Sender, receiver *softspoken.Receiver) (*PendingReceiver, *PendingSender, []byte) {
	pending, request, err := Start(nil, receiver)
	require.NoError(t, err)
	require.Equal(t, RequestSize, len(request))
	responded, response, err := Respond(nil, sender, request)
	require.NoError(t, err)
	require.Equal(t, ResponseSize, len(response))
	return &pending, &responded, response
}

// areProductShares reports whether the outputs satisfy the relation of a VOLE.
func areProductShares(sent, received Half) bool {
	for i := range Length {
		sum := secp256k1.NewScalar().Add(&sent.Shares[i], &received.Shares[i])
		if secp256k1.NewScalar().Multiply(&sent.Factors[i], &received.Factors[0]).Equal(sum) == 0 {
			return false
		}
	}
	return true
}

func TestOutputsAreSharesOfTheProducts(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	sender, receiver := createSetup(t)
	seenValues := map[string]bool{}
	const count = 50
	for sequence := range uint64(count) {
		pending, responded, response := exchangeMessages(t, sender, receiver)
		received, err := pending.Finish(response)
		require.NoError(t, err)
		sent, err := responded.Finish(&received.Key)
		require.NoError(t, err)
		require.Equal(t, sequence+1, sender.GetSequence())
		require.True(t, areProductShares(sent, received))
		for _, value := range [][]byte{sent.Factors[0].Bytes(), sent.Factors[1].Bytes(), received.Factors[0].Bytes(), received.Key[:], response[:saltSize]} {
			seenValues[string(value)] = true
		}
		_, err = pending.Finish(response)
		require.ErrorIs(t, err, softspoken.ErrErased)
		_, err = responded.Finish(&received.Key)
		require.ErrorIs(t, err, softspoken.ErrErased, "the inputs must not serve a second seed")
	}
	require.Len(t, seenValues, count*5)
}

func TestSeedDoesNotFollowFromTheTranscript(t *testing.T) {
	sender, receiver := createSetup(t)
	pending, _, response := exchangeMessages(t, sender, receiver)
	batch := *pending.batch
	first, err := pending.Finish(response)
	require.NoError(t, err)
	second, err := (&PendingReceiver{batch: &batch}).Finish(response)
	require.NoError(t, err)
	require.NotEqual(t, first.Key, second.Key)
	require.NotEqual(t, first.Factors[0].Bytes(), second.Factors[0].Bytes())
}

func TestEachByteOfTheSeedSelectsTheGadget(t *testing.T) {
	sender, receiver := createSetup(t)
	for offset := range len(Seed{}) {
		pending, responded, response := exchangeMessages(t, sender, receiver)
		received, err := pending.Finish(response)
		require.NoError(t, err)
		received.Key[offset] ^= 1
		sent, err := responded.Finish(&received.Key)
		require.NoError(t, err)
		require.False(t, areProductShares(sent, received), "offset %d", offset)
	}
}

func TestEveryAlteredFieldOfTheResponseIsRejected(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	sender, receiver := createSetup(t)
	for offset := 0; offset < ResponseSize; offset += blocks.BlockSize {
		pending, _, response := exchangeMessages(t, sender, receiver)
		response[offset] ^= 1
		_, err := pending.Finish(response)
		require.ErrorIs(t, err, ErrCheckFailed, "offset %d", offset)
		response[offset] ^= 1
		_, err = pending.Finish(response)
		require.ErrorIs(t, err, softspoken.ErrErased, "the digits must not serve a second response")
	}
}

func TestMalformedResponseIsRejected(t *testing.T) {
	sender, receiver := createSetup(t)
	for _, offset := range []int{saltSize + treeMessageSize, saltSize + groupSize - modq.Size, proofOffset - modq.Size, proofOffset} {
		pending, _, response := exchangeMessages(t, sender, receiver)
		copy(response[offset:], bytes.Repeat([]byte{0xff}, modq.Size))
		_, err := pending.Finish(response)
		require.ErrorIs(t, err, ErrMalformed, "offset %d", offset)
	}
	for _, size := range []int{0, ResponseSize - 1, ResponseSize + 1} {
		pending, _, response := exchangeMessages(t, sender, receiver)
		_, err := pending.Finish(append(response, 0)[:size])
		require.ErrorIs(t, err, ErrMalformed, "size %d", size)
	}
}

func FuzzFinish(f *testing.F) {
	sender, receiver := createSetup(f)
	f.Add(uint32(0), []byte{1}, uint8(0))
	f.Add(uint32(proofOffset), bytes.Repeat([]byte{0xff}, 40), uint8(0))
	f.Add(uint32(0), []byte{}, uint8(1))
	f.Fuzz(func(t *testing.T, offset uint32, patch []byte, removedCount uint8) {
		pending, _, response := exchangeMessages(t, sender, receiver)
		altered := bytes.Clone(response)
		copy(altered[int(offset)%len(altered):], patch)
		altered = altered[:len(altered)-int(removedCount)]
		_, err := pending.Finish(altered)
		require.Equal(t, bytes.Equal(altered, response), err == nil)
	})
}

// BenchmarkVOLE runs both parties.
func BenchmarkVOLE(b *testing.B) {
	sender, receiver := createSetup(b)
	request, response := make([]byte, RequestSize), make([]byte, ResponseSize)
	b.ReportAllocs()
	for b.Loop() {
		pending, _, startErr := Start(request[:0], receiver)
		responded, _, respondErr := Respond(response[:0], sender, request)
		received, err := pending.Finish(response)
		if err == nil {
			_, err = responded.Finish(&received.Key)
		}
		if err != nil {
			b.Fatal(fmt.Sprint(startErr, respondErr, err))
		}
	}
	b.ReportMetric(float64(RequestSize+ResponseSize+len(Seed{})), "wire-B/op")
}

func BenchmarkSetup(b *testing.B) {
	for b.Loop() {
		createSetup(b)
	}
}
