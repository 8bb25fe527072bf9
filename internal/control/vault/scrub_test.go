package vault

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

// openVault returns a vault with one current shard, on real files in dataDirectory.
func openVault(t *testing.T, identity string) (v *Vault, dataDirectory string) {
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

func closeAfterScrub(v *Vault) {
	v.Log.RecordError(v.Log.CheckLinked())
	v.ScrubShard(0)
	v.Close()
}

func requireStoredShares(t *testing.T, v *Vault) {
	stored, err := v.Shards.Load(0)
	require.NoError(t, err)
	require.Equal(t, testShares, stored.Shares)
}

// requireHeldShares requires that directory is still absent, and that a rescue copy in its place has the shares.
func requireHeldShares(t *testing.T, v *Vault, directory string) {
	require.NoDirExists(t, directory)
	require.NoError(t, v.Shards.WriteFiles(filepath.Join(directory, "shards")))
	requireStoredShares(t, v)
}

func TestSharesOfARemovedDataDirectoryStayInMemory(t *testing.T) {
	for _, closeVault := range []func(*Vault){closeAfterScrub, (*Vault).Close} {
		v, directory := openVault(t, "own")
		require.NoError(t, os.RemoveAll(directory))
		closeVault(v)
		requireHeldShares(t, v, directory)
	}
}

// A move stands for an unmount.
func TestNothingIsWrittenInPlaceOfAMovedDataDirectory(t *testing.T) {
	v, directory := openVault(t, "own")
	require.NoError(t, os.Rename(directory, directory+".moved"))
	closeAfterScrub(v)
	require.NoDirExists(t, directory)
}

func TestShardFilesOfAnotherNodeAreNotOverwritten(t *testing.T) {
	v, directory := openVault(t, "own")
	other, otherDirectory := openVault(t, "other")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Symlink(otherDirectory, directory))
	closeAfterScrub(v)
	requireStoredShares(t, other)
}

func TestCloseRewritesAShardFileThatWasRemovedAlone(t *testing.T) {
	v, directory := openVault(t, "own")
	require.NoError(t, os.Remove(filepath.Join(directory, "shards", shardstore.GetFileName(0))))
	v.Close()
	requireStoredShares(t, v)
}

func TestRemovalDuringASaveKeepsThePreviousEpoch(t *testing.T) {
	v, directory := openVault(t, "own")
	v.State.Shards[0].Epoch = 2
	v.ObserveRecord(0, true)
	require.NoError(t, os.RemoveAll(directory))
	v.ReplaceShard(0, &shardstore.Shard{Epoch: 2, Shares: make([]byte, 32)})
	require.True(t, v.Log.HasFailed())
	v.Close()
	requireHeldShares(t, v, directory)
}
