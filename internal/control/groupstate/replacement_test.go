package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestReplacementPublishesTheLastEpochOfTheFormerMachine(t *testing.T) {
	f := newFixture(t, testScope)
	order := f.buildTopology(func(group *topology.Group) {
		group.Members[6].Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	})
	// The former machine can open the record of the same entry.
	entry := groupstate.Entry{Format: groupstate.EntryFormat, Record: f.RequireRecord(f.State.GetSubject(0), quorum), Commands: []groupstate.Command{order}}
	effects := f.State.ApplyEntry(codec.Marshal(entry), [32]byte{})
	require.Empty(t, effects.Errors)
	for number := range f.State.Shards {
		require.Contains(t, effects.ChangedShards, uint32(number))
	}
	require.Equal(t, keyring.Replacements{Serials: [seat.Count]uint64{6: 1}, Epochs: [seat.Count]uint64{6: 2}}, f.State.GetShardKeys(0).Replacements)
}
