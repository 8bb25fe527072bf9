package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/eventloop"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// moveDataDirectories copies and removes the data of running nodes, as a move to another volume does.
func (c *cluster) moveDataDirectories(nodes ...int) (images []diskImage) {
	c.applyFault(history.ActionPause, nodes...)
	for _, node := range nodes {
		images = append(images, c.copyDisk(node))
		require.NoError(c.t, loadgen.ClearDirectory(c.GetDataDirectory(node)))
	}
	c.applyFault(history.ActionResume, nodes...)
	for _, node := range nodes {
		c.waitForLog(node, "storage failed")
	}
	return images
}

func TestFilesThatAreMovedToAnotherVolumeStayUsable(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	images := c.moveDataDirectories(0, 1, 2)
	for node := range 3 {
		c.waitForLog(node, "reopened the stores")
	}
	c.waitForRecovery()
	images = append(images, c.moveDataDirectories(3)...)
	time.Sleep(2 * eventloop.ReopenInterval)
	c.refreshKeys(keys, 1)

	// The nodes continue with the moved data, and with the keystores that stayed.
	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	for node := range images {
		images[node].keystoreDirectory = c.copyDisk(node).keystoreDirectory
		c.restoreDisk(images[node])
	}
	_, err := c.openShard(images[3], keys[0])
	require.NoError(t, err)
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	c.waitForEpochs(keys, allNodes...)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 3)
}

func TestGroupResumesAfterARemovalOnFourMembers(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.moveDataDirectories(0, 1, 2, 3)
	for node := range 4 {
		c.waitForRemedy(node, "^if you moved the files")
	}
	time.Sleep(eventloop.ReopenInterval)
	var state client.NodeState
	c.waitForStatus([]int{0}, func(status *client.NodeStatus) error {
		state = status.State
		return nil
	})
	testenv.ExpectFailure(t, "Nodes wait for a restart after a removal of their files", func(t require.TestingT) { require.NotEqual(t, client.NodeStorageFailed, state) })

	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 3)
}

func TestMoveLeavesNoEarlierShareOnTheOldVolume(t *testing.T) {
	require.False(t, hasEarlierShareAfterMove(t, false))
}

func TestMoveLeavesNoEarlierShareOnAnUnmountedVolume(t *testing.T) {
	hasEarlierShare := hasEarlierShareAfterMove(t, true)
	testenv.ExpectFailure(t, "Moving a running node's files leaves earlier shares", func(t require.TestingT) { require.False(t, hasEarlierShare) })
}

// hasEarlierShareAfterMove moves the files of a running node, restarts it, refreshes a key, and opens the old volume.
func hasEarlierShareAfterMove(t *testing.T, isUnmounted bool) bool {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	// Without 4 current peers, node 0 waits for its restart.
	c.applyFault(history.ActionKill, 1, 2, 3)
	former := diskImage{0, c.GetDataDirectory(0), c.GetKeystoreDirectory(0)}
	formerKeystorePath := filepath.Join(former.keystoreDirectory, keystore.FileName)
	c.applyFault(history.ActionPause, 0)
	moved := c.copyDisk(0)
	require.NoError(t, os.Remove(formerKeystorePath))
	require.NoError(t, loadgen.ClearDirectory(former.dataDirectory))
	c.applyFault(history.ActionResume, 0)
	c.waitForRemedy(0, "^if you moved the files.*shred the keystore")
	c.applyFault(history.ActionKill, 0)
	if isUnmounted {
		require.NoError(t, os.Rename(former.keystoreDirectory, former.keystoreDirectory+".unmounted"))
		former.keystoreDirectory += ".unmounted"
		formerKeystorePath = filepath.Join(former.keystoreDirectory, keystore.FileName)
	}

	config := c.readFile(c.GetConfigPath(0))
	for name, directory := range map[string]string{"data_directory": moved.dataDirectory, "keystore_directory": moved.keystoreDirectory} {
		config = regexp.MustCompile("(?m)^"+name+" = .*").ReplaceAllLiteral(config, fmt.Appendf(nil, "%s = %q", name, directory))
	}
	require.NoError(t, os.WriteFile(c.GetConfigPath(0), config, 0o600))
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	c.waitForRecovery()
	c.refreshKeys(keys, 1)
	c.waitForEpochs(keys, allNodes...)
	c.waitForLog(0, "the keystore that was written back before a move")
	c.applyFault(history.ActionKill, 0)

	if _, err := os.Stat(formerKeystorePath); err == nil {
		_, err = c.openShard(former, keys[0])
		return err == nil
	}
	return false
}
