package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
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
	require.Len(t, keystores, 1)
	require.Len(t, archives, 1)
}

func TestOrdinaryReplacementKeepsOnlyAKeystoreThatMayHaveOtherShares(t *testing.T) {
	for name, test := range map[string]struct {
		heldCount             int
		isFileRemoved, isKept bool
	}{
		"the group holds both shards":       {heldCount: 2},
		"the shard count is unknown":        {},
		"the group lacks the second":        {heldCount: 1, isKept: true},
		"a rescue copy may have an archive": {heldCount: 2, isFileRemoved: true, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			operator, host := createEnrolledCluster(t)
			former := node.LocateFormerMachine(host.GetKeystoreDirectory(2), host.GetDataDirectory(2), operator.Manifest.ClusterID, 2)
			options, shardDirectory := keystore.Options{AllowCopyOnWrite: true}, filepath.Join(former.DataDirectory, nodestore.ShardDirectoryName)
			keys, err := keystore.Open(vfs.OS{}, former.KeystoreDirectory, options)
			require.NoError(t, err)
			shards, err := shardstore.Open(vfs.OS{}, shardDirectory, keys, former.Identity)
			require.NoError(t, err)
			for shard := range uint32(2) {
				require.NoError(t, shards.Save(shard, &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}))
			}
			require.NoError(t, keys.Close())
			if test.isFileRemoved {
				require.NoError(t, os.Remove(filepath.Join(shardDirectory, shardstore.GetFileName(1))))
			}
			host.CountHeldShards = func(int) (int, bool) { return test.heldCount, true }
			orderReplacement(t, operator, host, false)
			confirmReplacements(t, operator)
			_, err = host.InstallManifest(loadSavedManifest(t, operator))
			require.NoError(t, err)

			keystores := listArchivedKeystores(t, former.KeystoreDirectory)
			if !test.isKept {
				require.Empty(t, keystores)
				return
			}
			require.Len(t, keystores, 1)
			keys, err = keystore.Open(vfs.OS{}, filepath.Dir(keystores[0]), options)
			require.NoError(t, err)
			defer keys.Close()
			require.Equal(t, []int{0, 2 - test.heldCount}, []int{keys.CountUsedSlots(0), keys.CountUsedSlots(1)})
		})
	}
}
