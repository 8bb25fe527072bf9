package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

// `cp` would overwrite the logs of a node that has resumed from its rescue copy.
func TestNodesWaitForTheLogsOfAnUnfinishedCopy(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	c.changeFiles(allNodes, func(node int) {
		require.NoError(t, os.Rename(c.GetDataDirectory(node), c.GetDataDirectory(node)+".old"))
	})
	copyBack := func(node int, name string) {
		content, err := os.ReadFile(filepath.Join(c.GetDataDirectory(node)+".old", name))
		require.NoError(t, err)
		path := filepath.Join(c.GetDataDirectory(node), name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoFileExists(t, path)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	for _, node := range allNodes {
		copyBack(node, "shards/shards.identity")
	}
	for _, node := range allNodes {
		c.waitForLog(node, "may still be being copied")
		c.waitForRescueCopy(node, true)
		copyBack(node, nodestore.LogName)
		copyBack(node, nodestore.LogCopyName)
	}
	c.waitForRecovery()
	c.requireSignatures(keys)
}
