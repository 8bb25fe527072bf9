package exchangetest

import (
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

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
