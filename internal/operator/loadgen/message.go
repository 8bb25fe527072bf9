package loadgen

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// minMessageBytes is the size from which all messages of a run are distinct.
const minMessageBytes = 8

// messageSource is a random seed from which a run derives its messages, so that
// the verifier need not store them and no two runs sign the same message.
type messageSource [32]byte

func newMessageSource() (seed messageSource) {
	cryptorand.Read(seed[:])
	return seed
}

// makeMessage returns pseudorandom bytes that start with the sequence number
// plus an offset, in little-endian order.
func (s messageSource) makeMessage(sequence uint64, size int) []byte {
	binary.LittleEndian.PutUint64(s[:], binary.LittleEndian.Uint64(s[:])+sequence)
	message := make([]byte, size)
	_, _ = rand.NewChaCha8(s).Read(message) // ChaCha8.Read never fails.
	copy(message, s[:minMessageBytes])
	return message
}

func getMessageSize(event *history.Event) int {
	if event.Scheme != keyid.Ed25519 {
		return history.DigestSize
	}
	return cmp.Or(event.MessageBytes, history.DigestSize)
}
