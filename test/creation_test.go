package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestRetriedCreationGivesSameKeys(t *testing.T) {
	const keyCount = 3
	options := client.CreateOptions{RequestID: "wallet-17"}
	c := startCluster(t, localcluster.Options{})
	nodes := c.listNodesFromLeader()
	initial, err := c.sdk.GetNodeStatus(c.ctx, nodes[0])
	require.NoError(t, err)

	// The leader receives the request while it has no quorum, and the client stops waiting for the reply.
	c.applyFault(history.ActionPause, nodes[3:]...)
	ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	_, err = c.sdk.WithNode(nodes[0]).CreateKeys(ctx, client.BIP340, keyCount, options)
	require.Error(t, err)
	c.applyFault(history.ActionResume, nodes[3:]...)
	c.waitForRecovery()

	var keys []client.Key
	// requireSameKeys retries through all nodes at once, and then through the SDK's own routing.
	requireSameKeys := func() {
		results := make([][]client.Key, len(allNodes))
		var retries errgroup.Group
		for _, node := range allNodes {
			retries.Go(func() (err error) {
				results[node], err = c.sdk.WithNode(node).CreateKeys(c.ctx, client.BIP340, keyCount, options)
				return err
			})
		}
		require.NoError(t, retries.Wait())
		confirmed, err := c.sdk.CreateKeys(c.ctx, client.BIP340, keyCount, options)
		require.NoError(t, err)
		if keys == nil {
			keys = confirmed
		}
		for _, result := range append(results, confirmed) {
			require.Len(t, result, keyCount)
			for i, key := range result {
				require.Equal(t, keys[i].ID, key.ID)
			}
		}
		_, err = c.sdk.CreateKeys(c.ctx, client.BIP340, keyCount+1, options)
		require.Equal(t, client.CodeConflict, client.GetErrorCode(err), err)
		_, err = c.sdk.CreateKeys(c.ctx, client.Ed25519, keyCount, options)
		require.Equal(t, client.CodeConflict, client.GetErrorCode(err), err)
	}
	requireSameKeys()

	c.refreshKeys(keys, 1)
	c.applyFault(history.ActionKill, allNodes...)
	c.applyFault(history.ActionWipeDisk, nodes[0])
	c.applyFault(history.ActionStart, allNodes...)
	c.waitForRecovery()
	requireSameKeys()
	c.requireSignatures(keys)
	c.waitForStatus(allNodes, func(status *client.NodeStatus) error {
		if expected := initial.KeyCount + keyCount; status.KeyCount != expected {
			return fmt.Errorf("the group has %d keys, expected %d", status.KeyCount, expected)
		}
		return nil
	})
}
