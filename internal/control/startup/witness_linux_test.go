package startup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func createTmpfsDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "dilmun-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func openWitness(t *testing.T, directory, clusterID string, node int) *FileWitness {
	witness, err := OpenFileWitness(directory, clusterID, node)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, witness.Close()) })
	return witness
}

func TestFileWitnessHoldsATagForOneNodeAndBoot(t *testing.T) {
	directory := filepath.Join(createTmpfsDirectory(t), "witness")
	witness := openWitness(t, directory, "../a", 1)
	require.Zero(t, witness.LoadTag())
	require.NoError(t, witness.StoreTag(5))
	require.NoError(t, witness.StoreTag(6))
	reopened := openWitness(t, directory, "../a", 1)
	require.EqualValues(t, 6, reopened.LoadTag())
	reopened.machineBootID = "another boot"
	require.Zero(t, reopened.LoadTag())

	content, err := os.ReadFile(filepath.Join(directory, witness.name))
	require.NoError(t, err)
	for _, other := range []*FileWitness{openWitness(t, directory, "../a", 2), openWitness(t, directory, "b", 1)} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, other.name), content, 0o600))
		require.Zero(t, other.LoadTag())
	}
	for length := range content {
		require.NoError(t, os.WriteFile(filepath.Join(directory, witness.name), content[:length], 0o600))
		require.Zero(t, witness.LoadTag())
	}
}

func TestFileWitnessContinuesWithoutItsFileOrDirectory(t *testing.T) {
	directory := createTmpfsDirectory(t)
	witness := openWitness(t, directory, "a", 1)
	require.NoError(t, witness.StoreTag(5))
	require.NoError(t, os.Remove(filepath.Join(directory, witness.name)))
	require.NoError(t, witness.StoreTag(6))
	require.EqualValues(t, 6, witness.LoadTag())
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, witness.StoreTag(7))
	require.Zero(t, witness.LoadTag())
}

func TestFileWitnessRefusesADirectoryThatOthersCanWriteOrRestore(t *testing.T) {
	directory := createTmpfsDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o777))
	_, err := OpenFileWitness(directory, "a", 1)
	require.ErrorContains(t, err, "no write permission for other users")

	directory = t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o700))
	file, err := os.Open(directory)
	require.NoError(t, err)
	defer file.Close()
	if isVolatile, _ := isOnTmpfs(file); isVolatile {
		t.Skip("the temporary directory is on tmpfs")
	}
	_, err = OpenFileWitness(directory, "a", 1)
	require.ErrorContains(t, err, "not on tmpfs")
}
