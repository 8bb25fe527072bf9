package simulator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/fixturetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

// LoadGroup returns the stopped nodes of a fixture, at the time at which it was written.
// The checker is disabled, because it has not seen their history.
func LoadGroup(t *testing.T, fixture *fixturetest.Fixture, seed uint64) *Group {
	g := NewGroup(t, Options{Seed: seed, DisableChecker: true})
	g.startTime, g.credentialID = fixture.WrittenAt, "admin"
	var err error
	g.OperatorKey, err = inputfile.LoadEd25519Key(filepath.Join(fixture.Directory, "operator.key"))
	g.requireNoError(err)
	g.CredentialKey, err = inputfile.LoadEd25519Key(filepath.Join(fixture.Directory, "admin.key"))
	g.requireNoError(err)
	document, err := os.ReadFile(filepath.Join(fixture.Directory, "topology.json"))
	g.requireNoError(err)
	g.Topology, err = topology.Parse(document, roster.GetPublicKey(g.OperatorKey))
	g.requireNoError(err)
	for index, node := range g.Nodes {
		identity := codec.ComputeDigest("shard-store", g.Topology.ClusterID, 0, index)
		node.Disk, node.shardIdentity = memfs.New(g.Random.Uint64()), identity[:]
		node.copyFiles(filepath.Join(fixture.Directory, "keystores", fmt.Sprint(index), "*"), KeystoreDirectory)
		node.copyFiles(filepath.Join(fixture.GetDataDirectory(index), "shards", "shard*"), ShardDirectory)
		node.copyFiles(filepath.Join(fixture.GetDataDirectory(index), "shards", chunkstore.DirectoryName, "*"), ChunkDirectory)
		store, err := memkv.Open(node.Disk, LogStorePath)
		g.requireNoError(err)
		g.requireNoError(store.Commit(fixture.ReadLogRows(t, index)))
		g.requireNoError(store.Close())
	}
	return g
}

// copyFiles durably stores the real files that match pattern in a directory of n.Disk.
func (n *Node) copyFiles(pattern, directory string) {
	g := n.group
	paths, err := filepath.Glob(pattern)
	g.requireNoError(err)
	if len(paths) == 0 {
		return
	}
	g.requireNoError(n.Disk.MakeDirectory(directory))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		g.requireNoError(err)
		file, err := n.Disk.CreateFile(filepath.Join(directory, filepath.Base(path)))
		g.requireNoError(err)
		_, err = file.WriteAt(content, 0)
		g.requireNoError(errors.Join(err, file.Sync(), file.Close()))
	}
	g.requireNoError(n.Disk.SyncDirectory(directory))
}
