package nodestore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestRescuedShardFilesStayAsLongAsTheFormerKeystore(t *testing.T) {
	n := newTestNode(t)
	n.removePaths(shardsPath)
	n.rescueFiles()
	formerCopyDirectory := n.copyDirectory
	n.replaceMachine()
	n.EraseFormerKeystores(1, 1, 0)
	require.FileExists(t, filepath.Join(formerCopyDirectory, shardPath))
	n.EraseFormerKeystores(1, 1)
	require.NoDirExists(t, formerCopyDirectory)
}

// A rescue copy has no identity file.
func TestRescuedArchiveKeepsTheFormerKeystore(t *testing.T) {
	n := newTestNode(t)
	require.NoError(t, n.Shards.ArchiveShares(1, &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}))
	heldKey, formerCopyDirectory := n.Keystore.GetSealingKeys(0)[0], n.copyDirectory
	n.removePaths(shardsPath, keystorePath)
	n.rescueFiles()
	n.replaceMachine()
	n.EraseFormerKeystores(1, 1)
	require.True(t, hasKeystore(filepath.Join(formerCopyDirectory, keystorePartName)))
	require.DirExists(t, filepath.Join(formerCopyDirectory, shardsPath))
	require.False(t, containsKey(formerCopyDirectory, heldKey))
}

// The data directory loses its shard files, but the keystore stays, so the rescue copy has none.
func TestArchiveInARescueCopyKeepsTheFormerKeystore(t *testing.T) {
	for _, hasArchive := range []bool{true, false} {
		n := newTestNode(t)
		if hasArchive {
			require.NoError(t, n.Shards.ArchiveShares(1, &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}))
		}
		heldKey, formerCopyDirectory := n.Keystore.GetSealingKeys(0)[0], n.copyDirectory
		n.removePaths(shardsPath)
		n.rescueFiles()
		n.replaceMachine()
		// This is the step of `node install`.
		former := FormerMachine{KeystoreDirectory: n.getPath("keystore/" + archiveName), DataDirectory: n.getPath("data/" + archiveName), Identity: n.config.Identity}
		_, err := former.EraseHeldShares(1)
		require.NoError(t, err)
		require.False(t, containsKey(n.root, heldKey))

		n.EraseFormerKeystores(1, 1)
		require.Equal(t, hasArchive, hasKeystore(former.KeystoreDirectory))
		isRescued, err := shardstore.HasArchiveFiles(vfs.OS{}, filepath.Join(formerCopyDirectory, shardsPath))
		require.NoError(t, err)
		require.Equal(t, hasArchive, isRescued)
	}
}
