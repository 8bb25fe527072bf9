package node

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMissingDataDirectoryOnTmpfsIsRefused(t *testing.T) {
	config := &Config{KeystoreDirectory: "/proc", DataDirectory: "/dev/shm/dilmun-missing-parent/data"}
	require.NoDirExists(t, config.DataDirectory)
	require.ErrorContains(t, checkMachine(config, fstest.MapFS{}), config.DataDirectory+" is on tmpfs")
}

func TestReopeningRefusesADataDirectoryOnTmpfs(t *testing.T) {
	n := &node{config: Config{KeystoreDirectory: "/", DataDirectory: "/dev/shm/dilmun-missing/data"}}
	_, err := n.openControlPlane()
	require.ErrorContains(t, err, n.config.DataDirectory+" is on tmpfs")
}
