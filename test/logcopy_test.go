package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// removeLogCopy leaves log.db as the stopped node's only log.
func (c *cluster) removeLogCopy(node int) {
	require.NoError(c.t, os.Remove(filepath.Join(c.GetDataDirectory(node), "shards", "log-copy.db")))
}

// The other 3 members lack a refresh and 4 member keys, so no order could continue from their logs.
func TestGroupRecoversWithoutAnOrderFromTheLossOfEveryLogFile(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, 4, 5, 6)
	c.waitForQuorum(0, 1, 2, 3)
	c.refreshKeys(keys[:1], 1)
	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	for _, node := range allNodes {
		if path := filepath.Join(c.GetDataDirectory(node), "log.db"); node%2 == 0 {
			require.NoError(t, os.Remove(path))
		} else {
			require.NoError(t, os.WriteFile(path, make([]byte, 1<<16), 0o600))
		}
	}
	c.applyFault(history.ActionStart, allNodes...)
	c.waitForRecovery()
	c.forceSigners(append(keys, c.createKeys(1)...), 0, 1, 5, 6)
}

// The directory also holds the snapshots and the copy of the log.
func TestMemberWithoutItsShardDirectoryIsRepaired(t *testing.T) {
	const node = 3
	c, keys := startClusterWithKeys(t)
	c.applyFault(history.ActionKill, node)
	require.NoError(t, os.RemoveAll(filepath.Join(c.GetDataDirectory(node), "shards")))
	c.applyFault(history.ActionStart, node)
	c.waitForRecovery()
	c.forceSigners(keys, node, 4, 5, 6)
}
