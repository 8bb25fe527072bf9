package test

import (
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
	c.waitUntil(func() error { _, err := c.createKeyIDs(c.sdk, c.listRequestIDs(0, 2)[1], 1); return err })
	c.applyFault(history.ActionKill, c.listNodes()...)
	c.applyFault(history.ActionStart, c.listNodes()[:seat.Count]...)
	c.waitForRecovery()
	c.requireKeyIDs(c.sdk, c.listRequestIDs(0, 1)[0], 1)
}
