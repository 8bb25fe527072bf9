package groupstate_test

import (
	"encoding/binary"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func buildNameKey(number int) (key groupstate.RequestKey) {
	binary.BigEndian.PutUint64(key[:], uint64(number))
	return key
}

func listNewChunks(before, after *chunkstore.Tree) []*chunkstore.Chunk {
	return slices.DeleteFunc(slices.Clone(after.Children), func(chunk *chunkstore.Chunk) bool { return slices.Contains(before.Children, chunk) })
}

func TestSnapshotDoesNotDependOnEarlierCapturesOrLaterEntries(t *testing.T) {
	f := newFixture(t, testScope)
	entries, unobserved := f.listEntries(), f.cloneState(t)
	var trees []*chunkstore.Tree
	var expectedStates [][]byte
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		f.State.ApplyEntry(entries[name], [32]byte{})
		unobserved.ApplyEntry(entries[name], [32]byte{})
		trees, expectedStates = append(trees, f.State.CaptureSnapshot()), append(expectedStates, codec.Marshal(f.State))
	}
	require.Equal(t, unobserved.CaptureSnapshot().Root.GetRef(), trees[len(trees)-1].Root.GetRef())
	for i, tree := range trees {
		loaded, loadedTree, err := groupstate.LoadSnapshot(tree.Root.Encode(), tree.IndexChunks(exchangetest.ReadNoChunk), roster.GetPublicKey(f.OperatorKey))
		require.NoError(t, err)
		require.Equal(t, expectedStates[i], codec.Marshal(loaded))
		require.Equal(t, tree.Root.GetRef(), loaded.CaptureSnapshot().Root.GetRef())
		refs, err := groupstate.ListChunks(tree.Root.Encode())
		require.NoError(t, err)
		require.Len(t, loadedTree.Children, len(refs))
		for _, chunk := range loadedTree.Children {
			require.Contains(t, refs, chunkstore.ComputeRef(chunk.Encode()))
		}
	}
}

func TestSnapshotHasNewChunksOnlyForWhatChanged(t *testing.T) {
	f := newFixture(t, testScope)
	const nameCount = 15_000
	for number := range nameCount {
		f.State.SetPlacement(buildNameKey(number), &groupstate.Placement{NextGroup: 1})
	}
	for len(f.State.Shards) < 100 {
		f.State.Shards = append(f.State.Shards, new(*f.State.Shards[0]))
	}
	state := f.cloneState(t)
	previous := state.CaptureSnapshot()
	// The core is always new.
	requireNewChunkCount := func(expected int) {
		t.Helper()
		next := state.CaptureSnapshot()
		require.Len(t, listNewChunks(previous, next), 1+expected)
		previous = next
	}
	requireNewChunkCount(0)
	state.Shards[70].Epoch++
	requireNewChunkCount(1)
	state.Shards[3].Slots = state.Shards[3].Slots.Append(keyring.Slot{}, 1)
	requireNewChunkCount(1)

	// A later record supersedes or removes a name of a full segment.
	state.SetPlacement(buildNameKey(0), &groupstate.Placement{NextGroup: 2})
	state.SetPlacement(buildNameKey(1), nil)
	requireNewChunkCount(1)
	loaded := exchangetest.CloneState(t, state, roster.GetPublicKey(f.OperatorKey))
	require.EqualValues(t, 2, loaded.Placements.Find(buildNameKey(0)).NextGroup)
	require.Nil(t, loaded.Placements.Find(buildNameKey(1)))
	require.Equal(t, codec.Marshal(state), codec.Marshal(loaded))
	require.Equal(t, f.State.Placements.CountRecords()+2, loaded.Placements.CountRecords())
}

// A capture sees no change behind a reference. Review the rules that write a new field before it joins this list.
func TestEachReferenceOfAShardIsKnownToBeImmutable(t *testing.T) {
	var references []string
	for field := range reflect.TypeFor[groupstate.Shard]().Fields() {
		fieldType := field.Type
		for fieldType.Kind() == reflect.Array {
			fieldType = fieldType.Elem()
		}
		if field.IsExported() && fieldType.Kind() > reflect.Complex128 {
			references = append(references, field.Name)
		}
	}
	require.Equal(t, []string{"KeyChecksum", "Slots", "PublicKeys", "ErasureEpochs", "Recoveries", "Checksums", "Bindings", "ShareClaims", "Imports"}, references)
}

// requireUsableSnapshot calls what a member calls on a snapshot that loads. replacement stands for one chunk of tree.
func requireUsableSnapshot(t *testing.T, f *fixture, tree *chunkstore.Tree, replaced *chunkstore.Chunk, replacement []byte) {
	readOriginal := tree.IndexChunks(exchangetest.ReadNoChunk)
	readChunk := func(ref chunkstore.Ref) ([]byte, error) {
		if ref == replaced.GetRef() {
			return replacement, nil
		}
		return readOriginal(ref)
	}
	root, err := readChunk(tree.Root.GetRef())
	require.NoError(t, err)
	state, _, err := groupstate.LoadSnapshot(root, readChunk, roster.GetPublicKey(f.OperatorKey))
	if err != nil {
		return
	}
	state.CountFreeSlots(curve.Ed25519)
	require.LessOrEqual(t, state.GetCompactionIndex(), state.Index)
	state.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildTick(quorum)}), [32]byte{})
	require.Equal(t, codec.Marshal(state), codec.Marshal(exchangetest.CloneState(t, state, roster.GetPublicKey(f.OperatorKey))))
}

func TestEveryMutatedFieldOfASnapshotFailsOrDecodes(t *testing.T) {
	f := newFixture(t, testScope)
	f.rotateKey(0)
	tree := f.State.CaptureSnapshot()
	for chunk := range tree.All() {
		// Public keys are no CBOR.
		if slices.ContainsFunc(f.State.Shards, func(shard *groupstate.Shard) bool { return shard.PublicKeysHash == chunk.GetRef().Hash }) {
			continue
		}
		for _, mutation := range codectest.ListMutations(chunk.Encode()) {
			require.NotPanics(t, func() { requireUsableSnapshot(t, f, tree, chunk, mutation.Data) }, "field %s", mutation.Path)
		}
	}
}

func FuzzDecodeSnapshot(f *testing.F) {
	fixture := newFixture(f, testScope)
	tree := fixture.State.CaptureSnapshot()
	chunks := slices.Collect(tree.All())
	for i, chunk := range chunks {
		f.Add(uint8(i), chunk.Encode())
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		requireUsableSnapshot(t, fixture, tree, chunks[int(index)%len(chunks)], data)
	})
}

// BenchmarkCaptureSnapshot measures the control goroutine's share of a snapshot of 2.5 million keys after one change.
func BenchmarkCaptureSnapshot(b *testing.B) {
	state := newFixture(b, testScope).State
	state.Shards[0].Slots = state.Shards[0].Slots.Append(keyring.Slot{}, 1023)
	for len(state.Shards) < 2442 {
		state.Shards = append(state.Shards, new(*state.Shards[0]))
	}
	for number := range 2_500_000 {
		state.SetPlacement(buildNameKey(number), &groupstate.Placement{})
	}
	state.CaptureSnapshot()
	for b.Loop() {
		state.Shards[0].Epoch++
		state.CaptureSnapshot()
	}
}
