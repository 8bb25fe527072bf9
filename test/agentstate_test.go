package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestAgentUsesTheFirstStateDirectoryOfItsUnit(t *testing.T) {
	c := createCluster(t, localcluster.Options{})
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "agent")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	first := filepath.Join(directory, "first")
	agent := exec.CommandContext(c.ctx, executable, "agent", "--profile", c.GetProfilePath(), "--socket", filepath.Join(directory, "socket"))
	agent.Env = append(os.Environ(), "STATE_DIRECTORY="+first+":"+filepath.Join(directory, "second"))
	output, err := agent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, agent.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, agent.Process.Signal(syscall.SIGTERM))
	require.NoError(t, agent.Wait())
	stored, err := filepath.Glob(filepath.Join(first, "topology-*.json"))
	require.NoError(t, err)
	require.Len(t, stored, 1)
}
