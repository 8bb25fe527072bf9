package groupstate_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
)

// applyToClone returns the snapshot after an entry. The roster must be the one that members sign beforehand.
func (f *fixture) applyToClone(t *testing.T, data []byte) string {
	state := f.cloneState(t)
	expectedRoster := state.AdvanceRoster(state.Roster, data, [32]byte{})
	state.ApplyEntry(data, [32]byte{})
	require.Equal(t, expectedRoster, state.Roster)
	return string(codec.Marshal(state))
}

// Every field is signed or checked, so a mutation has no effect, or exactly the original's.
func TestEveryMutatedFieldOfAnEntryIsRefused(t *testing.T) {
	f := newFixture(t, testScope)
	for name, data := range f.listEntries() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			unchanged, original := f.applyToClone(t, nil), f.applyToClone(t, data)
			require.NotEqual(t, unchanged, original)
			for _, mutation := range codectest.ListMutations(data) {
				result := f.applyToClone(t, mutation.Data)
				require.True(t, result == unchanged || result == original, "field %s", mutation.Path)
			}
		})
	}
}

func TestEntriesOfAnotherClusterOrGroupAreRefused(t *testing.T) {
	f := newFixture(t, testScope)
	// The other groups have the same operator, credential and member keys.
	for _, scope := range []roster.Scope{{ClusterID: "other"}, {ClusterID: testScope.ClusterID, Group: 1}} {
		for name, data := range newFixture(t, scope).listEntries() {
			if name != "topology" || scope.Group == 0 {
				require.Equal(t, f.applyToClone(t, nil), f.applyToClone(t, data), "%s of %v", name, scope)
			}
		}
	}
}

func TestRepeatedEntryHasNoSecondEffect(t *testing.T) {
	for name := range newFixture(t, testScope).listEntries() {
		f := newFixture(t, testScope)
		data := f.listEntries()[name]
		require.Empty(t, f.State.ApplyEntry(data, [32]byte{}).Errors, name)
		require.Equal(t, f.applyToClone(t, nil), f.applyToClone(t, data), name)
	}
}

func TestSnapshotContinuesLikeItsState(t *testing.T) {
	f := newFixture(t, testScope)
	entries := f.listEntries()
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		expected := f.applyToClone(t, entries[name])
		f.State.ApplyEntry(entries[name], [32]byte{})
		require.Equal(t, expected, string(codec.Marshal(f.State)), name)
	}
	require.Error(t, f.cloneState(t).Shards[0].SetPublicKeys(make([]byte, len(f.State.Shards[0].PublicKeys))))
}

// FuzzApply mutates one field of a valid entry, and then overwrites a range of its bytes.
func FuzzApply(f *testing.F) {
	for kind := range uint8(10) {
		f.Add(kind, uint16(kind)*7, uint16(0), []byte{})
	}
	f.Add(uint8(0), uint16(0), uint16(3), []byte{0xf6})
	fixture := newFixture(f, testScope)
	entries := fixture.listEntries()
	names := slices.Sorted(maps.Keys(entries))
	var mutations [][]codectest.Mutation
	for _, name := range names {
		mutations = append(mutations, append(codectest.ListMutations(entries[name]), codectest.Mutation{Data: entries[name]}))
	}
	f.Fuzz(func(t *testing.T, kind uint8, mutationIndex, offset uint16, patch []byte) {
		i := int(kind) % len(names)
		data := slices.Clone(mutations[i][int(mutationIndex)%len(mutations[i])].Data)
		copy(data[int(offset)%len(data):], patch)
		result := fixture.applyToClone(t, data)
		// A topology keeps its signature through changes of white space.
		if names[i] != "topology" {
			require.True(t, result == fixture.applyToClone(t, nil) || result == fixture.applyToClone(t, entries[names[i]]))
		}
	})
}
