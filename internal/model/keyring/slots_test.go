package keyring

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

func drawSlot(random *rand.Rand) Slot {
	slot := Slot{Scheme: keyid.Schemes[random.IntN(len(keyid.Schemes))], State: KeyState(random.IntN(4)), DeleteAtMS: random.Int64N(2) * random.Int64()}
	for range []int{0, 33, 127, 128, 1024}[random.IntN(5)] {
		slot.Owner = append(slot.Owner, byte(random.Uint32()))
	}
	return slot
}

func requireSlots(t *testing.T, expected []Slot, actual Slots) {
	t.Helper()
	require.Equal(t, len(expected), actual.Len())
	var pendingDeletions []int
	for index, slot := range actual.All() {
		require.Equal(t, expected[index], slot)
		if slot.State == KeyPendingDeletion {
			pendingDeletions = append(pendingDeletions, index)
		}
	}
	require.Equal(t, pendingDeletions, actual.ListPendingDeletions())
	for _, scheme := range keyid.Schemes {
		require.Equal(t, slices.ContainsFunc(expected, func(slot Slot) bool { return slot.Scheme == scheme }), actual.HasScheme(scheme))
	}
}

func TestSlotsMatchASliceAndNeverChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	expectedVersions, versions := [][]Slot{nil}, []Slots{{}}
	for step := range 100 {
		expected, next, slot := slices.Clone(expectedVersions[step]), versions[step], drawSlot(random)
		if len(expected) == 0 || random.IntN(2) == 0 {
			count := 1 + random.IntN(2)
			expected, next = append(expected, slices.Repeat([]Slot{slot}, count)...), next.Append(slot, count)
			versions[step].Clip().Append(drawSlot(random), 1)
		} else {
			index := random.IntN(len(expected))
			expected[index], next = slot, next.Replace(map[int]Slot{index: slot})
		}
		require.False(t, next.IsIdentical(versions[step]))
		expectedVersions, versions = append(expectedVersions, expected), append(versions, next)
	}
	for i, version := range versions {
		var decoded Slots
		require.NoError(t, codec.Unmarshal(codec.Marshal(version), &decoded))
		requireSlots(t, expectedVersions[i], version)
		requireSlots(t, expectedVersions[i], decoded)
	}
}

func TestTruncatedSlotDoesNotDecode(t *testing.T) {
	data, err := NewSlots(Slot{DeleteAtMS: 1, Owner: make([]byte, 200)}).MarshalBinary()
	require.NoError(t, err)
	for size := 1; size < len(data); size++ {
		require.ErrorIs(t, new(Slots).UnmarshalBinary(data[:size]), errTruncatedSlot)
	}
}
