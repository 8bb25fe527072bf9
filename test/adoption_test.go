package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestOrderRecoversAGroupWithOneSurvivingLog(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	first, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{RequestID: "first"})
	require.NoError(t, err)
	keys := append(c.createKeys(1), *first)
	c.refreshKeys(keys[:1], 1)
	c.waitForEpochs(keys, allNodes...)

	lost := listOtherNodes(6)
	c.applyFault(history.ActionKill, lost...)
	for _, node := range lost {
		c.removeLogCopy(node)
		if path := filepath.Join(c.GetDataDirectory(node), "log.db"); node < 5 {
			require.NoError(t, os.Remove(path))
		} else {
			require.NoError(t, os.WriteFile(path, make([]byte, 1<<16), 0o600))
		}
	}
	c.applyFault(history.ActionStart, lost...)
	for _, node := range lost {
		c.waitForRemedy(node, "`dilmun fleet recover`")
	}
	c.requireRefusal(keys[0])
	for range 2 {
		c.requireCommand(nil, "fleet", "recover")
	}
	c.waitForRecovery()
	repeated, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{RequestID: "first"})
	require.NoError(t, err)
	require.Equal(t, first.ID, repeated.ID)
	second, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{RequestID: "second"})
	require.NoError(t, err)
	require.NotEqual(t, c.parseKeyID(*first).Shard, c.parseKeyID(*second).Shard)
	c.refreshKeys(keys[:1], 1)
	c.forceSigners(append(keys, *second), 0, 1, 4, 5)
}
