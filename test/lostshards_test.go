package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

// The former machine of node 3 has the fourth share of every key.
func TestFormerMachineReturnsAfterItsShardsWereDeclaredLost(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, 3)
	c.removeShardFiles(4, 5, 6)
	c.requireCommand(nil, "node", "declare-lost", "3")
	c.requireCommand(nil, "node", "replace", "3", "--force")
	c.applyFault(history.ActionStart, 3)
	c.waitForState(client.NodeRepairing, 3, 4, 5, 6)
	c.requireCommand(nil, "fleet", "declare-shards-lost", "--group", "0")
	c.waitForState(client.NodeCurrent, allNodes...)
	c.waitForLog(3, "the keystore of a former machine")
	paths, err := filepath.Glob(filepath.Join(c.GetKeystoreDirectory(3), provision.ArchivePrefix+"*", keystore.FileName))
	require.NoError(t, err)
	require.Len(t, paths, 1)

	c.requireCommand(nil, "node", "replace", "3", "--withdraw")
	c.applyFault(history.ActionKill, 3)
	for _, directory := range []string{c.GetKeystoreDirectory(3), c.GetDataDirectory(3), c.GetNodeDirectory(3)} {
		c.restoreArchive(directory)
	}
	c.requireCommand(nil, "node", "readmit", "3")
	c.applyFault(history.ActionStart, 3)
	c.waitForRecovery()
	c.refreshKeys(keys[:1], 1)
	c.waitForEpochs(keys[:1], allNodes...)
	c.forceSigners(keys[:1], 3, 4, 5, 6)
}
