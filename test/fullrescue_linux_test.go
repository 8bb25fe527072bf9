package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

func TestNodeWithOverwrittenLogsRejoinsBesideAFullRescueVolume(t *testing.T) {
	const node, volumeSize = 3, 4096
	c := createCluster(t, localcluster.Options{})
	mounttest.MountTmpfs(t, filepath.Join(filepath.Dir(c.GetConfigPath(node)), "rescue"), volumeSize)
	c.startAll()
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.changeFiles([]int{node}, func(node int) {
		for _, name := range []string{nodestore.LogName, nodestore.LogCopyName} {
			require.NoError(t, os.WriteFile(filepath.Join(c.GetDataDirectory(node), name), nil, 0o600))
		}
	})
	c.waitForLog(node, "continues without its missing files")
	c.waitForRecovery()
	c.forceSigners(keys, node, 4, 5, 6)
}
