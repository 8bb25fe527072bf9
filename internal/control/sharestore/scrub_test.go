package sharestore

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

var testShares = bytes.Repeat([]byte{7}, 32)

// openStore returns a share store with one current shard, on real files in dataDirectory.
func openStore(t *testing.T, identity string) (s *Store, dataDirectory string) {
	keystoreDirectory, dataDirectory := t.TempDir(), filepath.Join(t.TempDir(), "data")
	_, err := keystore.Create(vfs.OS{}, keystoreDirectory)
	require.NoError(t, err)
	keys, err := keystore.Open(vfs.OS{}, keystoreDirectory, keystore.Options{AllowCopyOnWrite: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = keys.Close() })
	shards, err := shardstore.Open(vfs.OS{}, filepath.Join(dataDirectory, "shards"), keys, []byte(identity))
	require.NoError(t, err)
	require.NoError(t, shards.Save(0, &shardstore.Shard{Epoch: 1, Shares: testShares}))
	rows, err := kv.OpenBolt(filepath.Join(dataDirectory, "log.db"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = rows.Close() })
	log, err := grouplog.OpenStore(rows, keys, [32]byte{})
	require.NoError(t, err)
	state := &groupstate.State{Shards: []*groupstate.Shard{{Epoch: 1}}}
	return Open(Config{State: state, Log: log, Shards: shards, Ring: keyring.New(), Logger: slog.New(slog.DiscardHandler)}), dataDirectory
}

func closeAfterScrub(s *Store) {
	s.Log.RecordError(s.Log.CheckLinked())
	s.ScrubShard(0)
	s.Close()
}

func requireStoredShares(t *testing.T, s *Store) {
	stored, err := s.Shards.Load(0)
	require.NoError(t, err)
	require.Equal(t, testShares, stored.Shares)
}

// requireHeldShares requires that directory is still absent, and that a rescue copy in its place has the shares.
func requireHeldShares(t *testing.T, s *Store, directory string) {
	require.NoDirExists(t, directory)
	require.NoError(t, s.Shards.WriteFiles(filepath.Join(directory, "shards")))
	requireStoredShares(t, s)
}

func TestSharesOfARemovedDataDirectoryStayInMemory(t *testing.T) {
	for _, closeStore := range []func(*Store){closeAfterScrub, (*Store).Close} {
		s, directory := openStore(t, "own")
		require.NoError(t, os.RemoveAll(directory))
		closeStore(s)
		requireHeldShares(t, s, directory)
	}
}

// A move stands for an unmount.
func TestNothingIsWrittenInPlaceOfAMovedDataDirectory(t *testing.T) {
	s, directory := openStore(t, "own")
	require.NoError(t, os.Rename(directory, directory+".moved"))
	closeAfterScrub(s)
	require.NoDirExists(t, directory)
}

func TestShardFilesOfAnotherNodeAreNotOverwritten(t *testing.T) {
	s, directory := openStore(t, "own")
	other, otherDirectory := openStore(t, "other")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Symlink(otherDirectory, directory))
	closeAfterScrub(s)
	requireStoredShares(t, other)
}

func TestCloseRewritesAShardFileThatWasRemovedAlone(t *testing.T) {
	s, directory := openStore(t, "own")
	require.NoError(t, os.Remove(filepath.Join(directory, "shards", shardstore.GetFileName(0))))
	s.Close()
	requireStoredShares(t, s)
}

func TestRemovalDuringASaveKeepsThePreviousEpoch(t *testing.T) {
	s, directory := openStore(t, "own")
	s.State.Shards[0].Epoch = 2
	s.ObserveRecord(0, true)
	require.NoError(t, os.RemoveAll(directory))
	s.ReplaceShard(0, &shardstore.Shard{Epoch: 2, Shares: make([]byte, 32)})
	require.True(t, s.Log.HasFailed())
	s.Close()
	requireHeldShares(t, s, directory)
}
