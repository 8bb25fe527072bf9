package groupstate

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func TestGroupKeyTakesOneFreeEd25519SlotThatNoRequestGets(t *testing.T) {
	lastKey := bytes.Repeat([]byte{1}, 32)
	s := &State{Shards: []*Shard{
		{Curve: curve.Secp256k1, SlotCount: 2},
		{Curve: curve.Ed25519, SlotCount: 2, Slots: keyring.Slots{}.Append(keyring.Slot{}, 2)},
		{Curve: curve.Ed25519, SlotCount: 2, PublicKeys: slices.Concat(make([]byte, 32), lastKey)},
		{Curve: curve.Ed25519, SlotCount: 2},
	}}
	for _, expectedCount := range []int{3, 3} {
		for _, shard := range s.Shards {
			s.reserveGroupKey(shard)
		}
		require.Equal(t, expectedCount, s.CountFreeSlots(curve.Ed25519))
	}
	key, _ := s.FindGroupKey()
	require.Equal(t, GroupKey{Shard: 2, Slot: 1, PublicKey: roster.Key(lastKey)}, key)

	var outcome Outcome
	assignSlots, err := s.prepareSlots(&auth.Request{Scheme: keyid.Ed25519}, 3, &outcome)
	require.NoError(t, err)
	assignSlots()
	require.Equal(t, []SlotRange{{Shard: 2, Count: 1}, {Shard: 3, Count: 2}}, outcome.Slots)
}
