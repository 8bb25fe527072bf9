package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestRescueCopyIsNotRestoredBelowAMissingBindMount(t *testing.T) {
	n := newTestNode(t)
	n.killProcess()
	source, mountPoint := n.renameAway("keystore"), n.config.KeystoreDirectory
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	if err := mounttest.MountFileSystem(t, mountPoint, "--bind", source); err != nil {
		t.Skipf("this environment refuses a bind mount: %v", err)
	}
	t.Cleanup(n.killProcess)
	n.startProcess()
	require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
	n.rescueFiles()
	n.killProcess()
	files, err := Open(n.config)
	if err == nil {
		require.NoError(t, files.Close())
	}
	// The cleanup of MountFileSystem unmounts it.
	require.NoError(t, unix.Mount(source, mountPoint, "", unix.MS_BIND, ""))
	testenv.ExpectFailure(t, "A missing bind mount gets a second keystore", func(t require.TestingT) { require.ErrorIs(t, err, ErrKeystore) })
}

// The data directory loses its shard files, but the keystore stays, so the rescue copy has none.
func TestArchiveInARescueCopyKeepsTheFormerKeystore(t *testing.T) {
	n := newTestNode(t)
	require.NoError(t, n.Shards.ArchiveShares(1, &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}))
	n.removePaths(shardsPath)
	n.rescueFiles()
	n.replaceMachine()
	n.EraseFormerKeystores(1, 1)
	testenv.ExpectFailure(t, "A replacement erases rescued archives", func(t require.TestingT) { require.True(t, hasKeystore(n.getPath("keystore/"+archiveName))) })
}
