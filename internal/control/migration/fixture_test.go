package migration_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/fixturetest"
)

// pinnedStates holds, by format, the hash of the last state of the fixture. Release 9fe3d9d computed them. Never change one.
var pinnedStates = map[int]string{
	1: "bd2af98db3ed95c2133444b3f72342371b4cb30c09bc09706f59fa51ea4fb1e3",
	2: "e2d80f676984bb5aefcf2668eeb911cd366a164e494ad90ce79a507f1203d592",
	3: "24f8f7294b7ed32fb3264af082a595f808b6de086c36e6e5afce9554d332641b",
	4: "2a92e8b06441768819d838e2b9169762801b54bdf858ab5495bc264cc94182ca",
}

// storedLog holds the rows of a log store of the formats 1 to 4.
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
	logs        [seat.Count]storedLog
	operatorKey roster.Key
}

func loadGroup(t *testing.T, format int) *storedGroup {
	fixture, g := fixturetest.Extract(t, fmt.Sprintf("../../../test/testdata/format-%d.tar.zst", format)), &storedGroup{}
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

func (g *storedGroup) decodeSnapshot(t *testing.T, snapshot []byte) *migration.Applier {
	applier, err := migration.DecodeSnapshot(snapshot, g.operatorKey)
	require.NoError(t, err)
	for number := range applier.State.Shards {
		require.NoError(t, applier.SetPublicKeys(number, g.logs[0].getRow('K', uint64(number))))
	}
	return applier
}

// replayLog starts from the snapshot of node, and continues its log with that of node 0.
func (g *storedGroup) replayLog(t *testing.T, node int) *migration.Applier {
	applier := g.decodeSnapshot(t, g.logs[node].getRow('L', 0))
	for g.logs[node].applyEntry(t, applier) || g.logs[0].applyEntry(t, applier) {
	}
	return applier
}

func crossBarrier(applier *migration.Applier) []byte {
	applier.ApplyEntry(barrier, [32]byte{})
	return applier.EncodeSnapshot()
}

func TestEarlierRulesGiveThePinnedStateOfEachFixture(t *testing.T) {
	for format, expected := range pinnedStates {
		g := loadGroup(t, format)
		for node := range seat.Count {
			require.Equal(t, expected, fmt.Sprintf("%x", sha256.Sum256(g.replayLog(t, node).EncodeSnapshot())), "format %d, node %d", format, node)
		}
	}
}

// A member reaches the barrier from its own snapshot, or from one that it took at any later entry.
func TestAllMembersConvertAFixtureToOneState(t *testing.T) {
	for format := range pinnedStates {
		g := loadGroup(t, format)
		expected := crossBarrier(g.replayLog(t, 0))
		require.True(t, g.decodeSnapshot(t, expected).State.HasCurrentFormat())
		for node := range seat.Count {
			require.Equal(t, expected, crossBarrier(g.replayLog(t, node)), "format %d, node %d", format, node)
		}
		lagging := g.logs[fixturetest.LaggingNode]
		restarted := g.decodeSnapshot(t, lagging.getRow('L', 0))
		for lagging.applyEntry(t, restarted) || g.logs[0].applyEntry(t, restarted) {
			restarted = g.decodeSnapshot(t, restarted.EncodeSnapshot())
		}
		require.Equal(t, expected, crossBarrier(restarted), "format %d", format)
	}
}
