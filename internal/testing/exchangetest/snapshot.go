package exchangetest

import (
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

var cloneMutex sync.Mutex

// ReadNoChunk is a chunkstore.ReadFunc that has no chunk.
func ReadNoChunk(chunkstore.Ref) ([]byte, error) { return nil, chunkstore.ErrDamaged }

// CloneState returns the state that a member would load from a snapshot of state.
func CloneState(t testing.TB, state *groupstate.State, operatorKey roster.Key) *groupstate.State {
	t.Helper()
	// Concurrent tests may clone one state, and a capture updates the caches of the state and its shards.
	cloneMutex.Lock()
	tree := state.CaptureSnapshot()
	cloneMutex.Unlock()
	clone, _, err := groupstate.LoadSnapshot(tree.Root.Encode(), tree.IndexChunks(ReadNoChunk), operatorKey)
	require.NoError(t, err)
	return clone
}

// ListPlacements returns all names of state.
func ListPlacements(state *groupstate.State) map[groupstate.RequestKey]*groupstate.Placement {
	return maps.Collect(state.Placements.Filter(func(*groupstate.Placement) bool { return true }))
}

// ChangeSlot forges the record at index of a shard.
func ChangeSlot(shard *groupstate.Shard, index int, change func(*keyring.Slot)) {
	slot := shard.Slots.Get(index)
	change(&slot)
	shard.Slots = shard.Slots.Replace(map[int]keyring.Slot{index: slot})
}

// InflateNames returns a copy of state, which has a name and descends from NewGroup, whose names count as sizeMiB larger. It repeats the last segment.
func InflateNames(t testing.TB, state *groupstate.State, sizeMiB int) *groupstate.State {
	const namesKey, segmentsPerMiB = 7, 4
	tree := state.CaptureSnapshot()
	var manifest map[int]codec.RawMessage
	var segments []chunkstore.Ref
	require.NoError(t, codec.Unmarshal(tree.Root.Encode(), &manifest))
	require.NoError(t, codec.UnmarshalTrusted(manifest[namesKey], &segments))
	manifest[namesKey] = codec.Marshal(append(segments, slices.Repeat(segments[len(segments)-1:], sizeMiB*segmentsPerMiB)...))
	inflated, _, err := groupstate.LoadSnapshot(codec.Marshal(manifest), tree.IndexChunks(ReadNoChunk), roster.GetPublicKey(DeriveKey("operator")))
	require.NoError(t, err)
	return inflated
}
