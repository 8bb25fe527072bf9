package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

// A running node restores no log by itself, because a copy may still write to that path. It needs the proof of 4 peers, or a restart.
func TestRunningNodesWithoutLogsRejoinOrWaitForARestart(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	removeLogs := func(node int) {
		for _, name := range []string{nodestore.LogName, nodestore.LogCopyName} {
			require.NoError(t, os.Remove(filepath.Join(c.GetDataDirectory(node), name)))
		}
	}
	c.changeFiles([]int{0}, removeLogs)
	c.waitForLog(0, "continues without its missing files")
	c.waitForRecovery()

	nodes := []int{1, 2, 3, 4}
	c.changeFiles(nodes, removeLogs)
	for _, node := range nodes {
		c.waitForRemedy(node, missingFilesRemedy)
		c.waitForRescueCopy(node, true)
	}
	c.requireSignatures(keys)
	c.applyFault(history.ActionKill, nodes...)
	c.applyFault(history.ActionStart, nodes...)
	c.waitForRecovery()
	c.refreshKeys(keys, 1)
	c.forceSigners(keys, 0, 1, 2, 3)
}
