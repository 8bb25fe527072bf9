package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

const volumeSize = 8 << 20

// newNodeWithVolume returns a running node whose directory name is a tmpfs of volumeSize bytes.
func newNodeWithVolume(t *testing.T, name string) *testNode {
	n := newTestNode(t)
	n.killProcess()
	source := n.renameAway(name)
	require.NoError(n, os.Mkdir(n.getPath(name), 0o700))
	mounttest.MountTmpfs(n.T, n.getPath(name), volumeSize)
	require.NoError(n, os.CopyFS(n.getPath(name), os.DirFS(source)))
	n.Cleanup(n.killProcess)
	n.startProcess()
	return n
}

func (n *testNode) fillDataVolume() {
	require.ErrorIs(n, os.WriteFile(n.getPath("data/filler"), make([]byte, volumeSize), 0o600), unix.ENOSPC)
}

func TestDamagedLogIsRestoredOnAFullVolume(t *testing.T) {
	n := newNodeWithVolume(t, "data")
	n.fillDataVolume()
	for _, name := range []string{logPath, logCopyPath} {
		file, err := os.OpenFile(n.getPath(name), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Write(make([]byte, 8192))
		require.NoError(t, err)
		require.NoError(t, n.CloseLog(n.store, nil))
		n.openStores()
		n.requireEpoch(1)
	}
}

func TestRescueCopyIsNotRestoredBelowAnEmptyMountPoint(t *testing.T) {
	n := newNodeWithVolume(t, "keystore")
	require.NoError(t, unix.Unmount(n.config.KeystoreDirectory, unix.MNT_DETACH))
	n.rescueFiles()
	n.killProcess()
	files := listFiles(n.root)
	_, err := Open(n.config)
	require.ErrorIs(t, err, ErrKeystore)
	require.Equal(t, files, listFiles(n.root))

	// The cleanup of newNodeWithVolume unmounts this volume.
	require.NoError(t, unix.Mount("tmpfs", n.config.KeystoreDirectory, "tmpfs", 0, ""))
	n.startProcess()
	n.requireEpoch(1)
}

func TestRescueCopyStaysUntilTheReturnedFilesAreRepaired(t *testing.T) {
	n := newNodeWithVolume(t, "data")
	movedPath := n.getPath("data/moved")
	require.NoError(t, os.Rename(n.getPath(shardsPath), movedPath))
	n.rescueFiles()
	require.NoError(t, os.Rename(movedPath, n.getPath(shardsPath)))
	n.removePaths(shardPath)
	n.fillDataVolume()
	require.NoError(t, n.CheckPaths())
	require.ErrorIs(t, n.EraseRedundantCopy(n.RepairFiles()), unix.ENOSPC)

	n.killProcess()
	n.removePaths("data/filler")
	n.startProcess()
	n.requireEpoch(1)
}
