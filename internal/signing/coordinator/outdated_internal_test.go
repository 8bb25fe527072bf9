package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestRetryAfterAnUnannouncedRefreshDiscardsTheOtherMembersNonces(t *testing.T) {
	encodeBatch := func(generation uint64) []byte {
		batch := wire.NonceBatch{BootID: 1 << 40, ActiveGeneration: generation, Generation: generation, FirstID: generation, Commitments: make([]byte, frost.CommitmentSize)}
		return batch.Encode()
	}
	for generation, expectedCount := range map[uint64]int{1: 1, 2: 0} {
		c := NewForClient(Config{Send: func(seat.Index, *wire.Message) bool { return true }})
		for member := range seat.Full.All() {
			c.HandleMessage(member, &wire.Message{Kind: wire.KindOffer, Scheme: keyid.Ed25519, Payload: encodeBatch(1)})
		}
		c.attempts[1] = &attempt{signers: seat.NewSet(0, 1, 2, 3), request: &auth.Request{}}
		c.HandleMessage(0, &wire.Message{Kind: wire.KindReply, Scheme: keyid.Ed25519, AttemptID: 1, Status: wire.StatusRetry, Trailer: encodeBatch(generation)})
		pools := &c.protocols[keyid.Ed25519].(*frostProtocol).pools
		require.Len(t, pools[1].active, 1)
		require.Len(t, pools[6].active, expectedCount)
		c.Close()
	}
}
