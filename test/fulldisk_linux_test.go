package test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

func TestFullDiskStopsAcknowledgementsAndLosesNothing(t *testing.T) {
	const node, diskSize = 3, 64 << 20
	c := createCluster(t, localcluster.Options{})
	directory := c.GetDataDirectory(node)
	mounttest.MountTmpfs(t, directory, diskSize)
	c.startAll()
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)

	fillerPath := filepath.Join(directory, "filler")
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, diskSize), 0o600), unix.ENOSPC)
	c.refreshKeys(keys, 2)
	keys = append(keys, c.createKeys(1)...)
	c.requireSignatures(keys)
	c.waitForLog(node, unix.ENOSPC.Error())

	// The node would be the fourth member of this refresh, and cannot store it.
	c.applyFault(history.ActionPause, 4, 5, 6)
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	_, err := c.sdk.RefreshKey(ctx, keys[0].ID)
	require.Error(t, err)
	c.applyFault(history.ActionResume, 4, 5, 6)

	// Free space is enough: the node needs neither a restart nor a repair.
	require.NoError(t, os.Remove(fillerPath))
	c.waitForEpochs(keys, allNodes...)
	c.waitForRecovery()
	c.refreshKeys(keys, 1)
	c.forceSigners(keys, node, 4, 5, 6)
	status, err := c.sdk.GetNodeStatus(c.ctx, node)
	require.NoError(t, err)
	require.Zero(t, status.Counters.RepairedShards)
}
