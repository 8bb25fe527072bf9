package groupstate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

func TestLargeOwnersFillAGroupBeforeItsShardLimit(t *testing.T) {
	for ownerSize, expected := range map[int]string{100: "needs all 7 members", auth.MaxOwnerSize: "the group is full"} {
		shard := &Shard{Curve: curve.Ed25519, SlotCount: 1024, Slots: keyring.Slots{}.Append(keyring.Slot{Owner: make([]byte, ownerSize)}, 1024)}
		s := &State{Shards: slices.Repeat([]*Shard{shard}, MaxShardCount/2)}
		s.updateCapacity()
		_, err := s.prepareSlots(&auth.Request{Scheme: keyid.Ed25519}, 1, &Outcome{})
		require.ErrorContains(t, err, expected)
	}
}
