package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The copy opens both logs after the node has, and writes their earlier content.
func TestCopyOverTheLogsOfARunningNodeLosesNoCommit(t *testing.T) {
	n := newTestNode(t)
	earlier := map[string][]byte{}
	for _, name := range logNames {
		content, err := os.ReadFile(n.getDataPath(name))
		require.NoError(t, err)
		earlier[n.getDataPath(name)] = content
	}
	n.advanceEpoch()
	for path, content := range earlier {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	n.restartProcess()
	value, err := n.store.Get(counterRowKey)
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A copy can overwrite the logs of a running node", func(t require.TestingT) { require.Equal(t, []byte{2}, value) })
}
