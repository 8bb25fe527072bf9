package nodestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestCopyOverTheLogsOnASmallVolumeLosesNoCommit(t *testing.T) {
	n := newNodeWithVolume(t, "data")
	earlier := n.readFile(logPath)
	n.advanceEpoch()
	n.overwriteFiles(earlier, logPath, logCopyPath)
	n.closeFailedLog()
	require.NoError(t, n.WriteRescueCopy(n.RepairFiles()))
	n.restartProcess()
	value, err := n.store.Get(counterRowKey)
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A nearly full volume has no third log", func(t require.TestingT) { require.Equal(t, []byte{2}, value) })
}
