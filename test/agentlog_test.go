package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// The agent logs that its seed does not answer.
func TestAgentOutlastsTheReaderOfItsLog(t *testing.T) {
	c := createCluster(t, localcluster.Options{})
	profile, err := client.LoadProfile(c.GetProfilePath())
	require.NoError(t, err)
	profile.TopologyFile, profile.Seeds = "", []client.Seed{{Node: 0, Address: c.GetAddresses(0).API}}
	encoded, err := json.Marshal(profile)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "profile.json"), encoded, 0o600))

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	command := exec.CommandContext(c.ctx, executable, "agent", "--json", "--profile", "profile.json", "--socket", "socket")
	command.Dir, command.Stderr = directory, writer
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	require.NoError(t, json.NewDecoder(output).Decode(new(map[string]string)))
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}
