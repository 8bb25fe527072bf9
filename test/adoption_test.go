package test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

var adoptionOrderPattern = regexp.MustCompile("`dilmun node adopt-state ([0-9]+:[0-9a-f]{64}) ([0-9]+:[0-9a-f]{16})`")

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
	var state string
	var starts []string
	for _, node := range lost[:3] {
		match := adoptionOrderPattern.FindStringSubmatch(c.waitForRemedy(node, `adopt the state of nodes \[6\]`))
		state, starts = match[1], append(starts, match[2])
	}
	c.waitForRemedy(5, "adopt-state")
	c.requireRefusal(keys[0])
	for wrongState, expected := range map[string]string{"1" + state: "does not wait for an order", "7:abc": "is not INDEX:DIGEST"} {
		_, stderr, err := c.runCommand("node", "adopt-state", wrongState, starts[0])
		require.Error(t, err)
		require.Contains(t, stderr, expected)
	}

	for range 2 {
		c.requireCommand(nil, append([]string{"node", "adopt-state", state}, starts...)...)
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
