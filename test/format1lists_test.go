package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestRequestIDOfFormat1ConflictsWithASmallerCount(t *testing.T) {
	directory, _ := extractFixture(t, "testdata/creations/format-1.tar.zst")
	c := startCluster(t, localcluster.Options{Directory: directory})
	c.waitUntil(func() error { _, err := c.createKeyIDs(c.sdk, "bulk-a", 33); return err })
	for _, count := range []int{16, 32} {
		c.requireCreationConflict(client.Ed25519, count, client.CreateOptions{RequestID: "bulk-a"})
	}
	keys, err := c.sdk.CreateKeys(c.ctx, client.Ed25519, 16, client.CreateOptions{RequestID: "bulk-a", Group: new(0)})
	require.NoError(t, err)
	require.Subset(t, c.readStoredKeyIDs("bulk-a"), listKeyIDs(keys))
}

func TestRestartedGroupNeedsNoOtherGroupOfFormat1(t *testing.T) {
	directory, _ := extractFixture(t, "testdata/creations/format-1.tar.zst")
	c := startCluster(t, localcluster.Options{Directory: directory})
	getListPath := func(node int) string {
		return filepath.Join(c.GetDataDirectory(node), "format-1", "group-1-home-0.list")
	}
	for _, node := range allNodes {
		c.waitUntil(func() error { _, err := os.Stat(getListPath(node)); return err })
	}
	c.applyFault(history.ActionKill, c.listNodes()...)
	// A member must not take a damaged list for an empty one.
	require.NoError(t, os.Truncate(getListPath(0), 32))
	c.applyFault(history.ActionStart, c.listNodes()[:seat.Count]...)
	c.waitForRecovery()
	c.requireKeyIDs(c.sdk, c.listRequestIDs(0, 1)[0], 1)
}
