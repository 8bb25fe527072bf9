package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
)

func TestConfiguredWitnessDirectoryIsUsedOrRefused(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "dilmun-test-")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	config, logger := Config{Node: 3, WitnessDirectory: directory}, slog.New(slog.DiscardHandler)
	witness, err := config.openWitness("a", logger)
	require.NoError(t, err)
	require.NoError(t, witness.StoreTag(1))
	require.NoError(t, witness.(*startup.FileWitness).Close())
	require.FileExists(t, filepath.Join(directory, startup.GetWitnessName("a", 3)))

	require.NoError(t, os.Chmod(directory, 0o777))
	_, err = config.openWitness("a", logger)
	require.ErrorContains(t, err, "cannot use witness_directory")
}
