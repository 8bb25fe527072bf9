package agent_test

import (
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/agent"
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
	first.(*net.UnixListener).SetUnlinkOnClose(false)
	require.NoError(t, first.Close())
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
