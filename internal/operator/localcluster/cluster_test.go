package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// The tests of cmd/dilmun run this package with real nodes.

func TestRecycledPIDIsNeverSignalled(t *testing.T) {
	cluster, err := CreateCluster(Options{Directory: t.TempDir()})
	require.NoError(t, err)
	unrelated := exec.Command("sleep", "600")
	require.NoError(t, unrelated.Start())
	t.Cleanup(func() { _ = unrelated.Process.Kill() })
	require.NoError(t, os.WriteFile(cluster.getPIDPath(0), fmt.Appendln(nil, unrelated.Process.Pid), 0o600))

	require.False(t, cluster.IsRunning(0))
	require.ErrorIs(t, cluster.PauseNode(0), ErrNotRunning)
	require.NoError(t, cluster.KillNode(t.Context(), 0))
	require.NoError(t, cluster.StopNodes(t.Context()))

	require.NoError(t, unrelated.Process.Signal(syscall.SIGUSR1))
	require.EqualError(t, unrelated.Wait(), "signal: user defined signal 1")
}

func TestStartNodeReportsAnExitWithTheLog(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\necho cannot open the keystore >&2\n"), 0o700))
	cluster, err := CreateCluster(Options{Directory: t.TempDir(), Executable: executable})
	require.NoError(t, err)
	require.ErrorContains(t, cluster.StartNode(t.Context(), 3), "node.log ends with:\ncannot open the keystore")
	require.False(t, cluster.IsRunning(3))
	require.ErrorContains(t, cluster.StartNode(t.Context(), 7), "expected 0 to 6")
}

func TestCreateKeepsWhatTheOptionsOmit(t *testing.T) {
	directory := t.TempDir()
	first, err := CreateCluster(Options{Directory: directory, Settings: topology.Settings{ShardSize: 16, RefreshIntervalMS: 5000}})
	require.NoError(t, err)
	grown, err := CreateCluster(Options{Directory: directory, NodeCount: 14, Settings: topology.Settings{RefreshIntervalMS: 9000}})
	require.NoError(t, err)
	require.Equal(t, first.manifest.Nodes, grown.manifest.Nodes[:7])

	reopened, err := CreateCluster(Options{Directory: directory})
	require.NoError(t, err)
	signed, err := reopened.manifest.GetTopology()
	require.NoError(t, err)
	require.Equal(t, 14, signed.GetNodeCount())
	require.Equal(t, 16, signed.Settings.ShardSize)
	require.EqualValues(t, 9000, signed.Settings.RefreshIntervalMS)

	_, err = CreateCluster(Options{Directory: directory, NodeCount: 7})
	require.ErrorContains(t, err, "cannot shrink")
	require.NoError(t, os.Remove(filepath.Join(directory, markerName)))
	_, err = CreateCluster(Options{Directory: directory})
	require.ErrorContains(t, err, "operator directory of a fleet")
}

func TestAddressesAreDistinctAndBelowTheEphemeralRange(t *testing.T) {
	placements, err := AllocateAddresses(1001)
	require.NoError(t, err)
	addresses, hosts := map[string]bool{}, map[string]bool{}
	for _, placement := range placements {
		require.Less(t, placement.Port+2, 16000)
		listeners := placement.GetAddresses()
		addresses[listeners.Peer], addresses[listeners.API], addresses[listeners.Metrics], hosts[listeners.Host] = true, true, true, true
	}
	require.Len(t, addresses, 3003)
	if runtime.GOOS == "linux" {
		require.Len(t, hosts, 1001)
	}
}
