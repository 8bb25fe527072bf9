package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/eventloop"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

func TestFilesThatAreRemovedDuringAStorageFailureAreRescued(t *testing.T) {
	const node = 3
	c := createCluster(t, localcluster.Options{})
	directory := c.GetDataDirectory(node)
	mounttest.MountTmpfs(t, directory, 64<<20)
	c.startAll()
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)

	fillerPath := filepath.Join(directory, "filler")
	fillDisk := func() { require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, 64<<20), 0o600), unix.ENOSPC) }
	fillDisk()
	c.refreshKeys(keys, 1)
	c.waitForState(client.NodeStorageFailed, node)

	// The disk is still full at the next attempt to open the stores.
	c.applyFault(history.ActionPause, node)
	for _, path := range []string{c.GetKeystoreDirectory(node), filepath.Join(directory, "shards"), filepath.Join(directory, "log.db")} {
		require.NoError(t, os.RemoveAll(path))
	}
	fillDisk()
	c.applyFault(history.ActionResume, node)
	time.Sleep(eventloop.ReopenInterval)

	require.NoError(t, os.Remove(fillerPath))
	c.waitForRemedy(node, missingFilesRemedy)
	c.applyFault(history.ActionKill, 0, 1, 2)
	require.NoError(t, c.StopNode(c.ctx, node))
	c.applyFault(history.ActionStart, 0, 1, 2, node)
	c.waitForEpochs(keys, allNodes...)
	c.waitForRecovery()
	status, err := c.sdk.GetNodeStatus(c.ctx, node)
	require.NoError(t, err)
	require.Zero(t, status.Counters.RepairedShards)
	c.forceSigners(keys, node, 4, 5, 6)
}
