package nodestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

// The merge would take the rescued shard file for an outdated one, and erase it.
func TestRescueCopyIsNotMergedWithAnUnreadableSealingKey(t *testing.T) {
	const firstShardBlock = 6
	n, disk := newTestNode(t), memfs.New(1)
	n.removePaths("data")
	n.rescueFiles()
	content, err := vfs.ReadFile(vfs.OS{}, n.getPath(keystorePath), 1<<20)
	require.NoError(t, err)
	require.NoError(t, disk.MakeDirectory("/keystore"))
	require.NoError(t, vfs.ReplaceFile(disk, "/"+keystorePath, content))
	require.NoError(t, disk.MarkUnreadable("/"+keystorePath, firstShardBlock))
	present, err := keystore.Open(disk, "/keystore", keystore.Options{})
	require.NoError(t, err)
	_, err = n.config.openLaterKeystore(present)
	require.ErrorIs(t, err, vfs.ErrUnreadable)
}
