package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestOrdinaryReplacementKeepsArchivedShares(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	former := node.LocateFormerMachine(host.GetKeystoreDirectory(2), host.GetDataDirectory(2), operator.Manifest.ClusterID, 2)
	keys, err := keystore.Open(vfs.OS{}, former.KeystoreDirectory, keystore.Options{AllowCopyOnWrite: true})
	require.NoError(t, err)
	shards, err := shardstore.Open(vfs.OS{}, filepath.Join(former.DataDirectory, nodestore.ShardDirectoryName), keys, former.Identity)
	require.NoError(t, err)
	require.NoError(t, shards.ArchiveShares(1, &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}))
	require.NoError(t, keys.Close())
	host.CountHeldShards = func(int) (int, bool) { return 1, true }
	orderReplacement(t, operator, host, false)
	confirmReplacements(t, operator)
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)

	keystores := listArchivedKeystores(t, former.KeystoreDirectory)
	archives, err := filepath.Glob(filepath.Join(former.DataDirectory, ArchivePrefix+"*", nodestore.ShardDirectoryName, "archive-*"))
	require.NoError(t, err)
	testenv.ExpectFailure(t, "An ordinary replacement erases archived shares", func(t require.TestingT) {
		require.Len(t, keystores, 1)
		require.Len(t, archives, 1)
	})
}
