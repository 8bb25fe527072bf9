package test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func (c *cluster) waitForErasureHold(isHeld bool, nodes ...int) {
	c.t.Helper()
	c.waitForStatus(nodes, func(status *client.NodeStatus) error {
		if status.Recovery.IsErasureHeld != isHeld {
			return fmt.Errorf("the erasure hold is %t, expected %t", status.Recovery.IsErasureHeld, isHeld)
		}
		return nil
	})
}

func TestRestoreEndsRevokedSessionsOnceAndKeepsTheErasureHold(t *testing.T) {
	// The interval sets the period of the ticks, one of which reports the conflict.
	c := startCluster(t, localcluster.Options{Settings: topology.Settings{RefreshIntervalMS: 40_000}})
	ownerKey, _ := generateOwner(t)
	key := c.createFixtureKey(keyid.Ed25519, ownerKey)
	c.waitForEpochs([]client.Key{key.Key}, allNodes...)
	c.loseChangeBesideStaleNodes(func() error {
		_, err := c.sdk.RevokeSessions(c.ctx, key.ID, ownerKey)
		return err
	})
	logPath := filepath.Join(c.copyDisk(4).dataDirectory, "log.db")
	c.recoverWithout(3, 4, 5, 6)
	c.waitForQuorum(0, 1, 2, 3)
	c.applyFault(history.ActionStart, 4, 5, 6)
	c.waitForErasureHold(true, 0, 1, 2, 3)
	c.applyFault(history.ActionKill, 4, 5, 6)

	for _, isFirstRun := range []bool{true, false} {
		generation := c.delegateFixtureKey(key).Generation
		var result struct {
			KeyIDs      []string `json:"key_ids"`
			Differences []any    `json:"differences"`
		}
		c.requireCommand(&result, "node", "restore-keys", "4", logPath)
		require.Empty(t, result.KeyIDs)
		require.Equal(t, isFirstRun, len(result.Differences) == 1)
		require.Equal(t, isFirstRun, string(generation) != string(c.delegateFixtureKey(key).Generation))
		c.waitForErasureHold(true, 0, 1, 2, 3)
	}
}
