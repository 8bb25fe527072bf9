package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// readCounterAfterCopy returns the counter in the log after a copy of the first epoch's log over both files.
func (n *testNode) readCounterAfterCopy() []byte {
	earlier := n.readFile(logPath)
	n.advanceEpoch()
	n.overwriteFiles(earlier, logPath, logCopyPath)
	n.closeFailedLog()
	require.NoError(n, n.WriteRescueCopy(n.RepairFiles()))
	n.restartProcess()
	value, err := n.store.Get(counterRowKey)
	require.NoError(n, err)
	return value
}

func TestCopyOverTheLogsOnASmallVolumeLosesNoCommit(t *testing.T) {
	require.Equal(t, []byte{2}, newNodeWithVolume(t, "data").readCounterAfterCopy())
}

func TestCopyOverTheLogsBesideASmallRescueVolumeLosesNoCommit(t *testing.T) {
	n := newNodeWithVolume(t, "data")
	n.killProcess()
	require.NoError(t, os.MkdirAll(n.config.RescueDirectory, 0o700))
	mounttest.MountTmpfs(t, n.config.RescueDirectory, volumeSize)
	n.Cleanup(n.killProcess)
	n.startProcess()
	value := n.readCounterAfterCopy()
	testenv.ExpectFailure(t, "Nearly full volumes have no third log", func(t require.TestingT) { require.Equal(t, []byte{2}, value) })
}
