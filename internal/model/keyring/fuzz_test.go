package keyring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

func FuzzUnmarshalSlots(f *testing.F) {
	data, err := NewSlots(
		Slot{Scheme: keyid.Ed25519, Owner: []byte("owner"), Namespace: "tenant"},
		Slot{Scheme: keyid.ECDSA, State: KeyPendingDeletion, DeleteAtMS: 1, Import: Import{Tweak: [32]byte{1}}, SessionAnchor: SessionAnchor{2}},
	).MarshalBinary()
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded Slots
		if decoded.UnmarshalBinary(data) != nil {
			return
		}
		var encoded Slots
		for index, slot := range decoded.All() {
			encoded = encoded.Append(slot, 1)
			require.Equal(t, slot, encoded.Get(index))
			require.True(t, decoded.IsInNamespaces(index, map[string]bool{slot.Namespace: true}))
		}
		require.Equal(t, encoded.ListPendingDeletions(), decoded.ListPendingDeletions())
		require.Equal(t, decoded.GetSize(), decoded.Replace(nil).GetSize())
	})
}
