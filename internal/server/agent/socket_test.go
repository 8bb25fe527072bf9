package agent_test

import (
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/server/agent"
)

func TestSocketIsOpenOnlyToItsUserAndGroup(t *testing.T) {
	for groupID, expected := range map[int]fs.FileMode{agent.NoGroup: 0o600, os.Getegid(): 0o660} {
		path := filepath.Join(t.TempDir(), "d", "s")
		listener, err := agent.Listen(path, groupID)
		require.NoError(t, err)
		for path, expected := range map[string]fs.FileMode{path: expected, filepath.Dir(path): 0o711} {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), path)
		}
		require.NoError(t, listener.Close())
		require.NoFileExists(t, path)
	}
}

func TestListenReplacesOnlyAStaleSocket(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "d")
	path := filepath.Join(directory, "s")
	requireFailure := func(path, expected string) {
		_, err := agent.Listen(path, agent.NoGroup)
		require.ErrorContains(t, err, expected)
	}
	first, err := agent.Listen(path, agent.NoGroup)
	require.NoError(t, err)
	requireFailure(path, "another process serves")
	require.NoError(t, first.Close())
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	stale.SetUnlinkOnClose(false)
	require.NoError(t, stale.Close())
	second, err := agent.Listen(path, agent.NoGroup)
	require.NoError(t, err)
	require.NoError(t, second.Close())

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	requireFailure(path, "is not a socket")
	require.FileExists(t, path)
	requireFailure(path+strings.Repeat("x", 108), "expected at most")
	require.NoError(t, os.Chmod(directory, 0o777|fs.ModeSticky))
	requireFailure(path+"2", "other users could replace")
}

func TestCloseLeavesTheSocketOfASuccessor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "d", "s")
	first, err := agent.Listen(path, agent.NoGroup)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	second, err := agent.Listen(path, agent.NoGroup)
	require.NoError(t, err)
	defer second.Close()
	require.NoError(t, first.Close())
	require.FileExists(t, path)
}

func TestListenTakesAGRPCTarget(t *testing.T) {
	path := filepath.Join(t.TempDir(), "d", "s")
	t.Chdir(filepath.Dir(filepath.Dir(path)))
	for _, target := range []string{"unix://" + path, "unix:" + path, "unix:d/s"} {
		listener, err := agent.Listen(target, agent.NoGroup)
		require.NoError(t, err)
		require.FileExists(t, path, target)
		require.NoError(t, listener.Close())
	}
	_, err := agent.Listen("unix://run/s", agent.NoGroup)
	require.ErrorContains(t, err, "three slashes")
}

// Any user can rename the socket's directory inside a writable ancestor without the sticky bit.
func TestWritableAncestorIsRefused(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	require.NoError(t, os.MkdirAll("w/d", 0o700))
	require.NoError(t, os.Mkdir("safe", 0o700))
	for link, target := range map[string]string{"into": "w/d", "w/out": root + "/safe", "through": "w/out"} {
		require.NoError(t, os.Symlink(target, link))
	}
	for _, path := range []string{"w/d/s", "w/d/e/s", "into/s", "w/out/s", "through/s"} {
		require.NoError(t, os.Chmod("w", 0o777))
		_, err := agent.Listen(path, agent.NoGroup)
		require.ErrorContains(t, err, "/w has the mode 777", path)
		require.NoError(t, os.Chmod("w", 0o777|fs.ModeSticky))
		listener, err := agent.Listen(path, agent.NoGroup)
		require.NoError(t, err, path)
		require.NoError(t, listener.Close())
	}
}
