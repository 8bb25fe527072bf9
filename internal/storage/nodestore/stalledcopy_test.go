package nodestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A stalled copy still has each log open. Its file is valid once only unused pages are missing.
func TestStalledCopyCannotWriteToTheRestoredLogs(t *testing.T) {
	n := newTestNode(t)
	movedDirectory := n.renameAway("data")
	n.rescueFiles()
	require.NoError(t, os.CopyFS(n.config.DataDirectory, os.DirFS(movedDirectory)))
	var targets [len(logNames)]*os.File
	for i, name := range logNames {
		target, err := os.OpenFile(n.getDataPath(name), os.O_WRONLY, 0)
		require.NoError(t, err)
		targets[i] = target
	}
	n.restartProcess()
	n.advanceEpoch()
	for i, name := range logNames {
		content, err := os.ReadFile(filepath.Join(movedDirectory, name))
		require.NoError(t, err)
		_, err = targets[i].Write(content)
		require.NoError(t, err)
		require.NoError(t, targets[i].Close())
	}
	n.restartProcess()
	n.requireEpoch(2)
}

func TestLogIsAwaitedOnlyIfNoHeldOneIsAtItsPath(t *testing.T) {
	n := newTestNode(t)
	n.removePaths(logPath)
	require.False(t, n.AwaitsLog())
	n.removePaths(logCopyPath)
	require.True(t, n.AwaitsLog())
}
