package groupstate

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func drawPlacement(random *rand.Rand) *Placement {
	placement := &Placement{Outcome: Outcome{Index: random.Uint64() >> random.IntN(64)}, BatchSize: random.Uint32(), NextGroup: uint16(random.Uint32())}
	binary.BigEndian.PutUint64(placement.Outcome.BodyDigest[8:], random.Uint64())
	for field, value := range reflect.ValueOf(placement).Elem().Fields() {
		if field.Type.Kind() == reflect.Bool {
			value.SetBool(random.IntN(2) == 0)
		}
	}
	for range random.IntN(3) {
		placement.Outcome.Slots = append(placement.Outcome.Slots, SlotRange{Shard: random.Uint32(), FirstSlot: uint16(random.Uint32()), Count: uint16(random.Uint32())})
	}
	return placement
}

func TestNameTableMatchesAMap(t *testing.T) {
	require.Equal(t, 7, reflect.TypeFor[Placement]().NumField(), "encodeBody must cover a new field of Placement")
	const keyCount = 20_000
	buildKey := func(number int) (key RequestKey) {
		binary.BigEndian.PutUint32(key[12:], uint32(number))
		return key
	}
	random, expected, state := rand.New(rand.NewPCG(1, 2)), map[RequestKey]*Placement{}, New(roster.Scope{}, roster.Roster{}, roster.Key{})
	for step := range 2 * keyCount {
		key, placement := buildKey(random.IntN(keyCount)), drawPlacement(random)
		if expected[key] = placement; random.IntN(5) == 0 {
			delete(expected, key)
		}
		state.SetPlacement(key, expected[key])
		if step%5000 == 0 {
			state.CaptureSnapshot()
		}
	}
	tree := state.CaptureSnapshot()
	loaded, _, err := LoadSnapshot(tree.Root.Encode(), tree.IndexChunks(nil), roster.Key{})
	require.NoError(t, err)
	require.Greater(t, len(loaded.Placements.segments), 2)
	require.Equal(t, state.Placements.getSize(), loaded.Placements.getSize())
	for _, table := range []*NameTable{&state.Placements, &loaded.Placements} {
		for number := range keyCount {
			require.Equal(t, expected[buildKey(number)], table.Find(buildKey(number)))
		}
		require.Equal(t, expected, maps.Collect(table.Filter(func(*Placement) bool { return true })))
	}
}

func TestTruncatedNameSegmentDoesNotLoad(t *testing.T) {
	var table NameTable
	table.appendRecord(RequestKey{1}, &Placement{Outcome: Outcome{Slots: []SlotRange{{Shard: 300, Count: 1}}}})
	for size := 1; size < len(table.segments[0].data); size++ {
		_, err := countNameRecords(table.segments[0].data[:size])
		require.ErrorContains(t, err, "truncated")
	}
}

// Two keys can have one hash, and an index has no other part of a key.
func TestNameIndexSeparatesKeysWithOneHash(t *testing.T) {
	var table indexTable
	table.resize(2)
	findEntry := func(expected namePosition) *indexEntry {
		return table.probe(1<<32-1, func(position namePosition) bool { return position == expected })
	}
	for position := range namePosition(2) {
		require.Zero(t, findEntry(position).hash)
		*findEntry(position) = indexEntry{1<<32 - 1, position}
	}
	table.resize(10)
	require.Equal(t, indexEntry{1<<32 - 1, 0}, *findEntry(0))
	require.Equal(t, indexEntry{1<<32 - 1, 1}, *findEntry(1))
}
