package nodestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A file in place of the data part ends the copy at its first shard file, as a kill does.
func TestLostKeystoreIsRescuedBeforeTheIntactShardFiles(t *testing.T) {
	n := newTestNode(t)
	n.removePaths("keystore")
	dataPart := filepath.Join(n.copyDirectory, dataPartName)
	require.NoError(t, os.MkdirAll(n.copyDirectory, 0o700))
	require.NoError(t, os.WriteFile(dataPart, nil, 0o600))
	require.NoError(t, n.CloseLog(n.store, nil))
	require.Error(t, n.WriteRescueCopy(n.RepairFiles()))
	require.NoError(t, os.Remove(dataPart))
	n.restartProcess()
	n.requireEpoch(1)
}
