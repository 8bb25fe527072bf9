package softspoken

import (
	"bytes"
	"crypto/aes"
	"crypto/subtle"
	"math/bits"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/baseot"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
)

var context = [32]byte{7}

func startSetup(t testing.TB) (*PendingSender, *Receiver, []byte) {
	pending, request := StartSetup(context)
	receiver, response, err := AcceptSetup(context, request)
	require.NoError(t, err)
	require.Equal(t, SetupResponseSize, len(response))
	return pending, receiver, response
}

func createSetup(t testing.TB) (*Sender, *Receiver) {
	pending, receiver, response := startSetup(t)
	sender, err := pending.Finish(response)
	require.NoError(t, err)
	return sender, receiver
}

func extendReceiver(t testing.TB, receiver *Receiver) (*ReceiverBatch, []byte) {
	received := new(ReceiverBatch)
	message, err := receiver.Extend(nil, received)
	require.NoError(t, err)
	require.Len(t, message, MessageSize)
	return received, message
}

func getRow(b *batch, index int) blocks.Block {
	return blocks.Block(b.GetRows(index / blocks.LaneCount)[index%blocks.LaneCount*blocks.BlockSize:])
}

// requireMatchingExtension returns the receiver's side of one more extension.
func requireMatchingExtension(t *testing.T, sender *Sender, receiver *Receiver) *ReceiverBatch {
	received, message := extendReceiver(t, receiver)
	var sent SenderBatch
	require.NoError(t, sender.Extend(message, &sent))
	require.Equal(t, received.Transcript, sent.Transcript)
	require.Equal(t, received.Sequence, sent.Sequence)
	require.Equal(t, bytes.Repeat(sender.delta[:], blocks.LaneCount), sent.Delta[:])
	oneCount := 0
	for j := range OTCount {
		expected := getRow(&sent.batch, j)
		if received.GetChoices(j/8)>>(j%8)&1 == 1 {
			subtle.XORBytes(expected[:], expected[:], sender.delta[:])
			oneCount++
		}
		require.Equal(t, expected, getRow(&received.batch, j))
	}
	require.InDelta(t, OTCount/2, oneCount, OTCount/8)
	return received
}

func TestRowsAreCorrelatedAndFreshDespiteLostMessages(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	sender, receiver := createSetup(t)
	rows := map[blocks.Block]bool{}
	lostCounts := []int{0, 0, 1, MaxSequenceGap}
	for _, lostCount := range lostCounts {
		for range lostCount {
			extendReceiver(t, receiver)
		}
		received := requireMatchingExtension(t, sender, receiver)
		for j := range OTCount {
			rows[getRow(&received.batch, j)] = true
		}
	}
	require.Len(t, rows, len(lostCounts)*OTCount, "a row repeats")
}

func TestCorrectionsMatchTheirDefinition(t *testing.T) {
	_, receiver := createSetup(t)
	extendReceiver(t, receiver)
	received, message := extendReceiver(t, receiver)
	key := oracle.Hash("extension/key", receiver.transcript[:], message[:sequenceSize])
	permutation, err := aes.NewCipher(key[:16])
	require.NoError(t, err)
	var expected []byte
	for block := range blocks.ColumnLength {
		for tree := range treeCount {
			sum := blocks.Block(received.columns[block][choiceIndex][:])
			for leaf := range leafCount {
				z := blocks.Block{0: 1, 8: byte(tree), 12: byte(block)}
				subtle.XORBytes(z[:], z[:], receiver.seeds[tree/8][leaf][tree%8*16:])
				subtle.XORBytes(sum[:], sum[:], z[:])
				permutation.Encrypt(z[:], z[:])
				subtle.XORBytes(sum[:], sum[:], z[:])
			}
			expected = append(expected, sum[:]...)
		}
	}
	require.Equal(t, expected, message[sequenceSize:MessageSize-proofSize])
}

func TestAlteredExtensionErasesTheSender(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	size := MessageSize
	for field, offset := range map[string]int{
		"sequence high": 0, "sequence low": 7, "first correction": 8, "last correction": size - proofSize - 1,
		"choice hash": size - proofSize, "column digest": size - 1,
	} {
		sender, receiver := createSetup(t)
		_, message := extendReceiver(t, receiver)
		message[offset] ^= 1
		err := sender.Extend(message, new(SenderBatch))
		require.Error(t, err, field)
		require.Equal(t, &Sender{party: party{isErased: true}}, sender, field)
		message[offset] ^= 1
		err = sender.Extend(message, new(SenderBatch))
		require.ErrorIs(t, err, ErrErased, field)
	}
}

func TestReplayedExtensionErasesTheSender(t *testing.T) {
	sender, receiver := createSetup(t)
	_, message := extendReceiver(t, receiver)
	err := sender.Extend(message, new(SenderBatch))
	require.NoError(t, err)
	err = sender.Extend(message, new(SenderBatch))
	require.ErrorIs(t, err, ErrMalformed)
	require.True(t, sender.isErased)
}

// A receiver that uses other choice bits in one tree, and proves honestly, passes
// only if that tree's part of delta is zero. This is the leak that erasure bounds.
func TestInconsistentChoiceBitsFailTheCheck(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 3)
	sender, receiver := createSetup(t)
	tree := bits.TrailingZeros8(sender.delta[0])
	// Leaf 0 enters only the correction column, not the hashed columns.
	blocks.GetBlock(receiver.seeds[0][:], tree)[0] ^= 1
	_, message := extendReceiver(t, receiver)
	err := sender.Extend(message, new(SenderBatch))
	require.ErrorIs(t, err, ErrCheckFailed)
}

func TestAlteredSetupIsRejected(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 4)
	for field, offsets := range map[string][]int{
		"base OT response": {1},
		"first level":      {baseot.ResponseSize, baseot.ResponseSize + nodeSize},
		"last level":       {SetupResponseSize - 4*nodeSize, SetupResponseSize - 3*nodeSize},
		"tag sum":          {SetupResponseSize - 2*nodeSize},
		"proof":            {SetupResponseSize - 1},
	} {
		pending, _, response := startSetup(t)
		for _, offset := range offsets {
			response[offset] ^= 1
		}
		_, err := pending.Finish(response)
		require.Error(t, err, field)
		_, err = pending.Finish(response)
		require.ErrorIs(t, err, ErrErased, field)
	}
}

// A receiver that alters one ciphertext of the base OTs learns only whether the sender opens it.
func TestAlteredBaseCiphertextFailsForOneChoice(t *testing.T) {
	pending, _, response := startSetup(t)
	chosen := int(pending.base.Choices[0] | pending.base.Choices[1]<<1 | pending.base.Choices[2]<<2 | pending.base.Choices[3]<<3)
	for digit := range 16 {
		for seed := range 4 {
			attempt, base, altered := *pending, *pending.base, bytes.Clone(response)
			attempt.base = &base
			altered[65+64*digit+16*seed] ^= 1
			_, err := attempt.Finish(altered)
			require.Equal(t, digit == chosen, err != nil, "digit %d, seed %d", digit, seed)
		}
	}
}

// The sender cannot open one masked sum of each level, so a change to it shows
// only in the transcript, which the first extension checks.
func TestAlteredUnopenedSumFailsTheFirstExtension(t *testing.T) {
	pending, receiver, response := startSetup(t)
	response[baseot.ResponseSize+int(pending.base.Choices[0]^1)*nodeSize] ^= 1
	sender, err := pending.Finish(response)
	require.NoError(t, err)
	_, message := extendReceiver(t, receiver)
	err = sender.Extend(message, new(SenderBatch))
	require.ErrorIs(t, err, ErrCheckFailed)
}

func FuzzSetupAndExtension(f *testing.F) {
	for messageIndex := range uint8(3) {
		f.Add(messageIndex, uint16(40), []byte{0xff, 1}, uint8(0))
		f.Add(messageIndex, uint16(0), []byte{}, uint8(1))
	}
	f.Fuzz(func(t *testing.T, messageIndex uint8, offset uint16, patch []byte, removedCount uint8) {
		isAltered := false
		alterMessage := func(index uint8, message []byte) []byte {
			altered := bytes.Clone(message)
			if index == messageIndex%3 {
				copy(altered[int(offset)%len(altered):], patch)
				altered = altered[:len(altered)-int(removedCount)]
				isAltered = !bytes.Equal(altered, message)
			}
			return altered
		}
		runProtocol := func() error {
			pending, request := StartSetup(context)
			receiver, response, err := AcceptSetup(context, alterMessage(0, request))
			if err != nil {
				return err
			}
			sender, err := pending.Finish(alterMessage(1, response))
			if err != nil {
				return err
			}
			_, message := extendReceiver(t, receiver)
			err = sender.Extend(alterMessage(2, message), new(SenderBatch))
			return err
		}
		err := runProtocol()
		require.Equal(t, isAltered, err != nil, "error: %v", err)
	})
}
