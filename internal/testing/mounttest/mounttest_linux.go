// Package mounttest mounts file systems for tests. Importing it moves the test process, and so its
// children, to a private mount namespace. The kernel releases those mounts even if the test is killed.
package mounttest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// namespaceVariable names the environment variable with the ID of the namespace that enterNamespace created.
	namespaceVariable = "DILMUN_TEST_MOUNT_NAMESPACE"
	namespacePath     = "/proc/thread-self/ns/mnt"
)

// Package initialization is locked to the main thread.
var errNamespace = enterNamespace()

// enterNamespace executes the program again in a new namespace, because unshare moves only the calling thread.
func enterNamespace() error {
	if namespace, err := os.Readlink(namespacePath); err != nil || namespace == os.Getenv(namespaceVariable) {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create a mount namespace: %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("disable mount propagation: %w", err)
	}
	namespace, err := os.Readlink(namespacePath)
	if err = errors.Join(err, os.Setenv(namespaceVariable, namespace)); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return unix.Exec(executable, os.Args, os.Environ())
}

// MountFileSystem runs mount(8) with arguments and directory, and unmounts directory at the end of the test.
// It skips the test if the process may not create a mount namespace.
func MountFileSystem(t testing.TB, directory string, arguments ...string) error {
	t.Helper()
	if errors.Is(errNamespace, os.ErrPermission) {
		t.Skipf("mounting a file system needs CAP_SYS_ADMIN: %v", errNamespace)
	}
	require.NoError(t, errNamespace)
	if output, err := exec.Command("mount", append(arguments, directory)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return nil
}

// MountTmpfs creates directory and mounts a tmpfs of size bytes on it, or skips the test.
func MountTmpfs(t testing.TB, directory string, size int) {
	t.Helper()
	require.NoError(t, os.MkdirAll(directory, 0o700))
	if err := MountFileSystem(t, directory, "-t", "tmpfs", "-o", fmt.Sprintf("size=%d,mode=0700", size), "tmpfs"); err != nil {
		t.Skipf("this environment refuses a tmpfs mount: %v", err)
	}
}
