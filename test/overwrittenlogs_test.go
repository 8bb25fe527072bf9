package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

func TestNodesSignAfterTheirLogsAreRemovedInSequence(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	nodes := listOtherNodes()
	getPath := func(node int, name string) string { return filepath.Join(c.GetDataDirectory(node), name) }
	c.changeFiles(nodes, func(node int) {
		require.NoError(t, os.Remove(getPath(node, nodestore.LogName)))
		// The directory fails each attempt to restore the log, so the second removal precedes the restoration on any host.
		require.NoError(t, os.Mkdir(getPath(node, nodestore.LogName), 0o700))
	})
	c.changeFiles(nodes, func(node int) {
		require.NoError(t, os.Remove(getPath(node, nodestore.LogCopyName)))
		require.NoError(t, os.Remove(getPath(node, nodestore.LogName)))
	})
	c.waitForRecovery()
	c.requireSignatures(keys)
}

// No log of another member has the keys that are created after the backup.
func TestBackupThatIsCopiedOverRunningNodesLosesNoKey(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	logNames, backups := []string{nodestore.LogName, nodestore.LogCopyName}, map[string][]byte{}
	c.applyFault(history.ActionPause, allNodes...)
	for _, node := range allNodes {
		for _, name := range logNames {
			path := filepath.Join(c.GetDataDirectory(node), name)
			backups[path] = c.readFile(path)
		}
	}
	c.applyFault(history.ActionResume, allNodes...)
	c.waitForRecovery()
	keys = append(keys, c.createKeys(1)...)
	c.changeFiles(allNodes, func(node int) {
		for _, name := range logNames {
			path := filepath.Join(c.GetDataDirectory(node), name)
			require.NoError(t, os.WriteFile(path, backups[path], 0o600))
		}
	})
	c.waitForRecovery()
	c.requireSignatures(keys)
}
