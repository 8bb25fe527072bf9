package migration_test

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/fixturetest"
)

// pinnedStates holds, by format, the hash of the last state of the fixture. Release 9fe3d9d computed them. Never change one.
var pinnedStates = map[int]string{
	1: "bd2af98db3ed95c2133444b3f72342371b4cb30c09bc09706f59fa51ea4fb1e3",
	2: "e2d80f676984bb5aefcf2668eeb911cd366a164e494ad90ce79a507f1203d592",
	3: "24f8f7294b7ed32fb3264af082a595f808b6de086c36e6e5afce9554d332641b",
	4: "2a92e8b06441768819d838e2b9169762801b54bdf858ab5495bc264cc94182ca",
}

// pinnedConversions holds the root of each converted state.
var pinnedConversions = map[int]string{
	1: "44efaaa7170bbb0d692b272b9eee424116221b9f53349b5c2c0ffb8b227657a7",
	2: "739511a99373bf1612cd7c3887cc96ae1d6ba2d12f61e9d54995d8a363398b44",
	3: "4158279e67b339e3e1ce25f91cda9e3d374b57a023acd55ca79ad22f8e9ca7f7",
	4: "6e6cee249da73abb9d47ab604701c5356ec44bda573cf864104da1dce4a004f6",
}

// pinnedFormat5State is the root of the state after the last entry of the fixture of format 5.
const pinnedFormat5State = "40cf37648adc862d888b1b1609c0cb679158ca71e197d2f44748a1b14df2390c"

// storedLog holds the rows of a log store.
type storedLog map[string][]byte

func (l storedLog) getRow(table byte, number uint64) []byte {
	return l[string(binary.BigEndian.AppendUint64([]byte{table}, number))]
}

// applyEntry applies the entry that follows the applier's state, and reports whether the log has one.
func (l storedLog) applyEntry(t *testing.T, applier *migration.Applier) bool {
	index := applier.State.Index + 1
	if l.getRow('l', index) == nil {
		return false
	}
	var link struct {
		_    struct{} `cbor:",toarray"`
		Term uint64
		Hash [32]byte
		Size uint32
	}
	require.NoError(t, codec.Unmarshal(l.getRow('l', index), &link))
	applier.ApplyEntry(l.getRow('d', index), link.Hash)
	return true
}

// storedGroup holds the logs of a fixture.
type storedGroup struct {
	fixture     *fixturetest.Fixture
	logs        [seat.Count]storedLog
	operatorKey roster.Key
}

func loadGroup(t *testing.T, format int) *storedGroup {
	fixture := fixturetest.Extract(t, fmt.Sprintf("../../../test/testdata/format-%d.tar.zst", format))
	g := &storedGroup{fixture: fixture}
	key, err := inputfile.LoadEd25519Key(filepath.Join(fixture.Directory, "operator.key"))
	require.NoError(t, err)
	g.operatorKey = roster.GetPublicKey(key)
	for node := range g.logs {
		g.logs[node] = storedLog{}
		for _, row := range fixture.ReadLogRows(t, node) {
			g.logs[node][string(row.Key)] = row.Value
		}
	}
	return g
}

func (g *storedGroup) loadSnapshot(t *testing.T, tree *chunkstore.Tree) *migration.Applier {
	applier, _, err := migration.LoadSnapshot(tree.Root.GetRef(), tree.IndexChunks(exchangetest.ReadNoChunk), g.operatorKey)
	require.NoError(t, err)
	return applier
}

func (g *storedGroup) loadStoredSnapshot(t *testing.T, node int) *migration.Applier {
	tree := &chunkstore.Tree{Root: chunkstore.WrapBytes(g.logs[node].getRow('L', 0))}
	for number := uint64(0); g.logs[0].getRow('K', number) != nil; number++ {
		tree.Children = append(tree.Children, chunkstore.WrapBytes(g.logs[0].getRow('K', number)))
	}
	return g.loadSnapshot(t, tree)
}

// replayLog starts from the snapshot of node, and continues its log with that of node 0.
func (g *storedGroup) replayLog(t *testing.T, node int) *migration.Applier {
	applier := g.loadStoredSnapshot(t, node)
	for g.logs[node].applyEntry(t, applier) || g.logs[0].applyEntry(t, applier) {
	}
	return applier
}

// crossBarrier returns the root of the converted state.
func crossBarrier(applier *migration.Applier) chunkstore.Ref {
	applier.ApplyEntry(barrier, [32]byte{})
	return applier.CaptureSnapshot().Root.GetRef()
}

func TestEarlierRulesGiveThePinnedStateOfEachFixture(t *testing.T) {
	for format, expected := range pinnedStates {
		g := loadGroup(t, format)
		for node := range seat.Count {
			require.Equal(t, expected, fmt.Sprintf("%x", g.replayLog(t, node).CaptureSnapshot().Root.GetRef().Hash), "format %d, node %d", format, node)
		}
	}
}

// The lagging member's signed snapshot precedes the entries that it missed, so this pins their rules too.
func TestCurrentRulesGiveThePinnedStateOfFormat5(t *testing.T) {
	g := loadGroup(t, 5)
	for node := range seat.Count {
		chunks := nodestore.OpenChunks(g.fixture.GetDataDirectory(node))
		pointer, err := snapshot.ReadPointer(chunks, snapshot.PointerName)
		require.NoError(t, err)
		applier, _, err := migration.LoadSnapshot(pointer.Summary.GetRoot(), chunks.ReadChunk, g.operatorKey)
		require.NoError(t, err)
		require.Equal(t, pointer.Summary.GetRoot(), applier.CaptureSnapshot().Root.GetRef(), "node %d", node)
		for g.logs[node].applyEntry(t, applier) || g.logs[0].applyEntry(t, applier) {
		}
		require.Equal(t, pinnedFormat5State, fmt.Sprintf("%x", applier.CaptureSnapshot().Root.GetRef().Hash), "node %d", node)
	}
}

// A member reaches the barrier from its own snapshot, or from one that it took at any later entry.
func TestAllMembersConvertAFixtureToOneState(t *testing.T) {
	for format := range pinnedStates {
		g := loadGroup(t, format)
		converted := g.replayLog(t, 0)
		expected := crossBarrier(converted)
		assert.Equal(t, pinnedConversions[format], fmt.Sprintf("%x", expected.Hash), "format %d", format)
		require.True(t, g.loadSnapshot(t, converted.CaptureSnapshot()).State.HasCurrentFormat())
		for node := range seat.Count {
			require.Equal(t, expected, crossBarrier(g.replayLog(t, node)), "format %d, node %d", format, node)
		}
		lagging := g.logs[fixturetest.LaggingNode]
		restarted := g.loadStoredSnapshot(t, fixturetest.LaggingNode)
		for lagging.applyEntry(t, restarted) || g.logs[0].applyEntry(t, restarted) {
			restarted = g.loadSnapshot(t, restarted.CaptureSnapshot())
		}
		require.Equal(t, expected, crossBarrier(restarted), "format %d", format)
	}
}
