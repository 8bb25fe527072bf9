package nodestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The default rescue directory is beside the data directory, so one command can remove both in turn.
func TestRescueCopyThatIsRemovedOrDamagedIsWrittenAgain(t *testing.T) {
	for name, damage := range map[string]func(copyDirectory string) error{
		"removed":            func(directory string) error { return os.RemoveAll(filepath.Dir(directory)) },
		"shard file removed": func(directory string) error { return os.Remove(filepath.Join(directory, shardPath)) },
		"keystore truncated": func(directory string) error { return os.Truncate(filepath.Join(directory, keystorePath), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t)
			n.removePaths(".")
			n.rescueFiles()
			require.NoError(t, damage(n.copyDirectory))
			n.rescueFiles()
			n.restartProcess()
			n.requireEpoch(1)
		})
	}
}

func TestReducedCopyThatIsRemovedIsWrittenAgain(t *testing.T) {
	n := newTestNode(t)
	n.removePaths(".")
	for range 2 {
		require.NoError(t, os.RemoveAll(n.config.RescueDirectory))
		require.NoError(t, n.ReduceRescueCopy(n.RepairFiles()))
	}
	n.restartProcess()
}

func TestIntactRescueCopyIsNotWrittenAgain(t *testing.T) {
	n := newTestNode(t)
	n.removePaths(".")
	n.rescueFiles()
	file, err := os.Open(filepath.Join(n.copyDirectory, keystorePath))
	require.NoError(t, err)
	defer file.Close()
	n.rescueFiles()
	require.NoError(t, vfs.WrapFile(file).CheckLinked())
}
