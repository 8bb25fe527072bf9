package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

func (n *testNode) readFile(name string) []byte {
	content, err := os.ReadFile(n.getPath(name))
	require.NoError(n, err)
	return content
}

// overwriteFiles truncates and writes each file in place, as `cp` does.
func (n *testNode) overwriteFiles(content []byte, names ...string) {
	for _, name := range names {
		require.NoError(n, os.WriteFile(n.getPath(name), content, 0o600))
	}
}

// closeFailedLog is the step of a node whose periodic check fails.
func (n *testNode) closeFailedLog() {
	cause := n.store.Commit(nil)
	require.Error(n, cause)
	n.VerifyLogs()
	require.NoError(n, n.CloseLog(n.store, cause))
}

// The copy opens both logs after the node has, and writes their earlier content.
func TestCopyOverTheLogsOfARunningNodeLosesNoCommit(t *testing.T) {
	for name, applyCopy := range map[string]func(n *testNode, earlier []byte){
		"finished": func(n *testNode, earlier []byte) {
			n.overwriteFiles(earlier, logPath, logCopyPath)
			n.closeFailedLog()
		},
		"stalled": func(n *testNode, earlier []byte) {
			n.overwriteFiles(earlier, logPath)
			n.overwriteFiles(earlier[:3*4096], logCopyPath)
			n.closeFailedLog()
		},
		"before a commit": func(n *testNode, earlier []byte) {
			n.overwriteFiles(earlier, logPath, logCopyPath)
			require.Error(n, n.store.Commit([]kv.Write{{Key: counterRowKey, Value: []byte{3}}}))
			n.closeFailedLog()
		},
		"before a stop": func(n *testNode, earlier []byte) {
			n.overwriteFiles(earlier, logPath, logCopyPath)
			require.NoError(n, n.CloseLog(n.store, nil))
		},
		"the second log after the failure": func(n *testNode, earlier []byte) {
			n.overwriteFiles(earlier, logPath)
			n.closeFailedLog()
			require.NoError(n, n.CheckPaths())
			n.overwriteFiles(earlier, logCopyPath)
		},
		"just before the reopening": func(n *testNode, earlier []byte) {
			require.NoError(n, n.CloseLog(n.store, nil))
			n.overwriteFiles(earlier, logPath, logCopyPath)
			_, err := n.OpenStores()
			require.ErrorIs(n, err, kv.ErrOverwritten)
		},
		"beside a removed log": func(n *testNode, earlier []byte) {
			n.removePaths(logPath)
			n.overwriteFiles(earlier, logCopyPath)
			n.closeFailedLog()
		},
		"from a store with more commits": func(n *testNode, _ []byte) {
			other := newTestNode(n.T)
			for range 4 {
				other.advanceEpoch()
			}
			n.overwriteFiles(other.readFile(logPath), logPath, logCopyPath)
			require.Error(n, n.store.Commit([]kv.Write{{Key: counterRowKey, Value: []byte{3}}}))
			n.closeFailedLog()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t)
			earlier := n.readFile(logPath)
			n.advanceEpoch()
			applyCopy(n, earlier)
			require.ErrorIs(t, n.RepairFiles().Data, kv.ErrOverwritten)
			n.rescueFiles()
			n.restartProcess()
			n.requireEpoch(2)
		})
	}
}

// The node has waited on an empty data directory, and the operator copies the right files into it.
func TestCopyOverAnEmptyLogIsKept(t *testing.T) {
	n := newTestNode(t)
	n.killProcess()
	content := n.readFile(logPath)
	n.removePaths(logPath, logCopyPath)
	n.startProcess()
	require.NoError(t, n.store.Commit([]kv.Write{{Key: []byte("topology"), Value: []byte{1}}}))
	n.overwriteFiles(content, logPath, logCopyPath)
	n.closeFailedLog()
	n.rescueFiles()
	n.restartProcess()
	n.requireEpoch(1)
}
