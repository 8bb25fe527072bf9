package exchangetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// ApplyEarlierEntry treats state, which descends from NewGroup, as that of a log of an earlier format.
// It applies the commands by that format's rules, requires that each has an effect, and converts the result.
func ApplyEarlierEntry(t testing.TB, state *groupstate.State, format int, commands ...groupstate.Command) {
	t.Helper()
	operatorKey, source := roster.GetPublicKey(DeriveKey("operator")), *state
	source.Format, source.Placements, source.Shards = format, groupstate.NameTable{}, nil
	for _, shard := range state.Shards {
		header := *shard
		header.Slots = keyring.Slots{}
		source.Shards = append(source.Shards, &header)
	}
	earlier, err := format4.DecodeSnapshot(codec.Marshal(&source), operatorKey)
	require.NoError(t, err)
	earlier.Placements = map[format4.RequestKey]*format4.Placement{}
	for key, placement := range ListPlacements(state) {
		copied := &format4.Placement{BatchSize: placement.BatchSize, NextGroup: placement.NextGroup}
		require.NoError(t, codec.Unmarshal(codec.Marshal(placement.Outcome), &copied.Outcome))
		earlier.Placements[format4.RequestKey(key)] = copied
	}
	if format >= 3 {
		earlier.Format3Index = 1
	}
	for number, shard := range state.Shards {
		require.NoError(t, earlier.Shards[number].SetPublicKeys(shard.PublicKeys))
		for _, slot := range shard.Slots.All() {
			earlier.Shards[number].Slots = append(earlier.Shards[number].Slots, format4.Slot{Scheme: slot.Scheme, State: slot.State, DeleteAtMS: slot.DeleteAtMS, Owner: slot.Owner})
		}
	}
	require.Empty(t, earlier.ApplyEntry(codec.Marshal(groupstate.Entry{Format: format, Commands: commands}), [32]byte{}).Errors)

	applier := LoadEarlierState(t, earlier, operatorKey)
	applier.CrossBarrier()
	*state = *applier.State
}

// LoadEarlierState returns the applier that a member would load from a snapshot of earlier.
func LoadEarlierState(t testing.TB, earlier *format4.State, operatorKey roster.Key) *migration.Applier {
	tree := &chunkstore.Tree{Root: chunkstore.WrapBytes(earlier.EncodeSnapshot())}
	for _, shard := range earlier.Shards {
		tree.Children = append(tree.Children, chunkstore.WrapBytes(shard.PublicKeys))
	}
	applier, _, err := migration.LoadSnapshot(tree.Root.GetRef(), tree.IndexChunks(ReadNoChunk), operatorKey)
	require.NoError(t, err)
	return applier
}
