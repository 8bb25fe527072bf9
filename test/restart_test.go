package test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestStaleMemberReturnsIntoSigningSet(t *testing.T) {
	t.Parallel()
	const stale = 6
	for _, missedEpochCount := range []int{1, 18, 42} {
		t.Run(fmt.Sprintf("epochs=%d", missedEpochCount), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			keys := c.createKeys(2)
			c.waitForEpochs(keys, allNodes...)
			var catchUp outage
			stopLoad := c.startLoadWithOutage(slices.Clone(keys), &catchUp)
			c.applyFault(history.ActionKill, stale)
			c.refreshKeys(keys, missedEpochCount)

			// As soon as the stale member listens, no request can succeed without it.
			c.applyFault(history.ActionStart, stale)
			catchUp.start = time.Now()
			c.applyFault(history.ActionPause, 0, 1, 2)
			for _, key := range keys {
				// As a coordinator it may refuse, but must not use its earlier epoch.
				_, _ = c.trySign(c.sdk.WithNode(stale), key)
			}
			// With the race detector the signature checks of a long catch-up outlast a request's timeout.
			if testenv.HasRaceDetector() && missedEpochCount > 1 {
				c.waitForState(client.NodeCurrent, stale)
				catchUp.end = time.Now()
			}
			c.requireSignatures(keys, 3, 4, 5, stale)
			stopLoad()
		})
	}
}

// In each case 3 members are stale, and a fourth returns to their epoch through
// its disk while the members with the saved refresh are down. A signature would
// be from an earlier epoch.
func TestRolledBackMemberDoesNotCompleteStaleQuorum(t *testing.T) {
	t.Parallel()
	const node = 3
	for name, rollBack := range map[string]func(c *cluster, image diskImage) error{
		"empty directory": func(c *cluster, _ diskImage) error { return loadgen.ClearDirectory(c.GetDataDirectory(node)) },
		"old directory": func(c *cluster, image diskImage) error {
			return loadgen.CopyDirectory(c.GetDataDirectory(node), image.dataDirectory)
		},
		"old directory and keystore": func(c *cluster, image diskImage) error {
			c.restoreDisk(image)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			keys := c.createKeys(1)
			c.waitForEpochs(keys, allNodes...)
			c.applyFault(history.ActionKill, 4, 5, 6)
			image := c.copyDisk(node)
			c.refreshKeys(keys, 2)

			c.applyFault(history.ActionKill, 0, 1, 2, node)
			require.NoError(t, rollBack(c, image))
			c.applyFault(history.ActionStart, node, 4, 5, 6)
			for _, key := range keys {
				c.requireRefusal(key)
			}
			status, err := c.sdk.GetNodeStatus(c.ctx, node)
			require.NoError(t, err)
			require.NotEmpty(t, status.WaitingFor)

			c.applyFault(history.ActionStart, 0, 1, 2)
			if name == "old directory and keystore" {
				c.replaceRefusedNode(node, client.NodeFrozen)
			}
			c.waitForRecovery()
			c.forceSigners(keys, node, 4, 5, 6)
			c.refreshKeys(keys, 1)
			c.waitForEpochs(keys, allNodes...)
			c.forceSigners(keys, node, 0, 1, 6)
		})
	}
}

func TestRestoredKeystoreBesideCurrentDirectory(t *testing.T) {
	const node = 3
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	image := c.copyDisk(node)
	c.refreshKeys(keys, 2)
	c.waitForEpochs(keys, allNodes...)
	stopLoad := c.startLoad(slices.Clone(keys))
	c.applyFault(history.ActionKill, node)
	require.NoError(t, loadgen.CopyDirectory(c.GetKeystoreDirectory(node), image.keystoreDirectory))
	c.applyFault(history.ActionStart, node)
	c.replaceRefusedNode(node, client.NodeRejoining)
	c.waitForEpochs(keys, node)
	c.waitForRecovery()
	c.forceSigners(keys, node, 4, 5, 6)
	stopLoad()
}

// Without a requested refresh the member key stays valid, so the node needs no order.
func TestRestoredKeystoreWithTheCurrentMemberKeyRejoinsByItself(t *testing.T) {
	const node = 3
	c := startCluster(t, localcluster.Options{})
	c.waitForEpochs(c.createKeys(1), allNodes...)
	image := c.copyDisk(node)
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	stopLoad := c.startLoad(slices.Clone(keys))
	c.applyFault(history.ActionKill, node)
	require.NoError(t, loadgen.CopyDirectory(c.GetKeystoreDirectory(node), image.keystoreDirectory))
	c.applyFault(history.ActionStart, node)
	c.waitForRecovery()
	c.waitForLog(node, "rejoined the group")
	c.forceSigners(keys, node, 4, 5, 6)
	stopLoad()
}

// replaceRefusedNode requires that a keystore from before a requested refresh is refused, as any other copy is.
func (c *cluster) replaceRefusedNode(node int, expected client.NodeState) {
	c.t.Helper()
	c.waitForStatus([]int{node}, func(status *client.NodeStatus) error {
		if status.State != expected || !strings.Contains(status.Remedy, "node replace") {
			return fmt.Errorf("the state is %s with the remedy %q, expected %s and node replace", status.State, status.Remedy, expected)
		}
		return nil
	})
	c.applyFault(history.ActionKill, node)
	c.requireCommand(nil, "node", "replace", strconv.Itoa(node))
	c.requireCommand(nil, "cluster", "start-node", "--dir", c.GetDirectory(), strconv.Itoa(node))
}

func TestNodeRefusesDirectoryOfAnotherNode(t *testing.T) {
	const node, other = 3, 4
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, node, other)
	require.NoError(t, loadgen.CopyDirectory(c.GetDataDirectory(node), c.GetDataDirectory(other)))
	c.applyFault(history.ActionStart, other)

	// The command reports the exit, unless the node listens before it opens its directory.
	_, _, _ = c.runCommand("cluster", "start-node", "--dir", c.GetDirectory(), strconv.Itoa(node))
	c.waitUntil(func() error {
		if c.IsRunning(node) {
			return fmt.Errorf("node %d runs with the directory of node %d", node, other)
		}
		return nil
	})
	require.Contains(t, c.readLog(node), "belongs to another node")
	c.refreshKeys(keys, 1)

	// The remedy in the error message is an empty directory.
	c.applyFault(history.ActionWipeDisk, node)
	c.applyFault(history.ActionStart, node)
	c.waitForRecovery()
	c.forceSigners(keys, node, other, 5, 6)
}
