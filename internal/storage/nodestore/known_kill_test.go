package nodestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The process ends before it has written its shadow to the rescue copy.
func TestKillAfterACopyOverTheLogsLosesNoCommit(t *testing.T) {
	n := newTestNode(t)
	earlier := n.readFile(logPath)
	n.advanceEpoch()
	n.overwriteFiles(earlier, logPath, logCopyPath)
	n.restartProcess()
	value, err := n.store.Get(counterRowKey)
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A crash during a copy over the logs loses them", func(t require.TestingT) { require.Equal(t, []byte{2}, value) })
}
