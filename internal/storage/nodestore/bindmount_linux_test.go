package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

// loseBindMount starts the stopped node with source at its keystore directory, and kills it after it has lost that mount.
func (n *testNode) loseBindMount(source string, removeFiles func()) {
	mountPoint := n.config.KeystoreDirectory
	if err := mounttest.MountFileSystem(n.T, mountPoint, "--bind", source); err != nil {
		n.Skipf("this environment refuses a bind mount: %v", err)
	}
	// The cleanup of MountFileSystem needs a mount.
	n.Cleanup(func() { require.NoError(n, unix.Mount(source, mountPoint, "", unix.MS_BIND, "")) })
	n.Cleanup(n.killProcess)
	n.startProcess()
	require.NoError(n, unix.Unmount(mountPoint, unix.MNT_DETACH))
	removeFiles()
	n.rescueFiles()
	n.killProcess()
}

func TestRescueCopyIsNotRestoredBelowAMissingBindMount(t *testing.T) {
	n := newTestNode(t)
	n.killProcess()
	source := n.renameAway("keystore")
	require.NoError(t, os.Mkdir(n.config.KeystoreDirectory, 0o700))
	n.loseBindMount(source, func() {})
	_, err := Open(n.config)
	require.ErrorIs(t, err, ErrKeystore)
	require.False(t, hasKeystore(n.config.KeystoreDirectory))

	require.NoError(t, unix.Mount(source, n.config.KeystoreDirectory, "", unix.MS_BIND, ""))
	n.startProcess()
	n.requireEpoch(1)
	n.killProcess()
	require.NoError(t, unix.Unmount(n.config.KeystoreDirectory, 0))
}

// systemd mounts each directory of ReadWritePaths= on itself.
func TestRescueCopyIsRestoredOutsideTheSandbox(t *testing.T) {
	n := newTestNode(t)
	n.killProcess()
	n.loseBindMount(n.config.KeystoreDirectory, func() { n.removePaths(keystorePath) })
	n.startProcess()
	n.requireEpoch(1)
}
