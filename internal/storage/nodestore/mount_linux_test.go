package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

// remountDirectory moves the files of a stopped node's directory to a new tmpfs at the same path.
func (n *testNode) remountDirectory(name string, size int) {
	source := n.renameAway(name)
	require.NoError(n, os.Mkdir(n.getPath(name), 0o700))
	mounttest.MountTmpfs(n.T, n.getPath(name), size)
	require.NoError(n, os.CopyFS(n.getPath(name), os.DirFS(source)))
	n.Cleanup(n.killProcess)
}

func TestDamagedLogIsRestoredOnAFullVolume(t *testing.T) {
	const volumeSize = 8 << 20
	n := newTestNode(t)
	n.killProcess()
	n.remountDirectory("data", volumeSize)
	n.startProcess()
	require.ErrorIs(t, os.WriteFile(n.getPath("data/filler"), make([]byte, volumeSize), 0o600), unix.ENOSPC)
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
	const volumeSize = 1 << 20
	n := newTestNode(t)
	n.killProcess()
	n.remountDirectory("keystore", volumeSize)
	n.startProcess()
	require.NoError(t, unix.Unmount(n.config.KeystoreDirectory, unix.MNT_DETACH))
	n.rescueFiles()
	n.killProcess()
	files := listFiles(n.root)
	_, err := Open(n.config)
	require.ErrorIs(t, err, ErrKeystore)
	require.Equal(t, files, listFiles(n.root))

	// The cleanup of remountDirectory unmounts this volume.
	require.NoError(t, unix.Mount("tmpfs", n.config.KeystoreDirectory, "tmpfs", 0, ""))
	n.startProcess()
	n.requireEpoch(1)
}

func TestRescueCopyStaysUntilTheReturnedFilesAreRepaired(t *testing.T) {
	const volumeSize = 8 << 20
	n := newTestNode(t)
	n.killProcess()
	n.remountDirectory("data", volumeSize)
	n.startProcess()
	movedPath := n.getPath("data/moved")
	require.NoError(t, os.Rename(n.getPath(shardsPath), movedPath))
	n.rescueFiles()
	require.NoError(t, os.Rename(movedPath, n.getPath(shardsPath)))
	n.removePaths(shardPath)
	require.ErrorIs(t, os.WriteFile(n.getPath("data/filler"), make([]byte, volumeSize), 0o600), unix.ENOSPC)
	require.NoError(t, n.CheckPaths())
	require.ErrorIs(t, n.EraseRedundantCopy(n.RepairFiles()), unix.ENOSPC)

	n.killProcess()
	n.removePaths("data/filler")
	n.startProcess()
	n.requireEpoch(1)
}
