package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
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

const missingFilesRemedy = "^put the files back"

func startClusterWithKeys(t *testing.T) (*cluster, []client.Key) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	return c, keys
}

// changeFiles applies change to all nodes at one instant of their processes, and waits until each has noticed it.
func (c *cluster) changeFiles(nodes []int, change func(node int)) {
	c.applyFault(history.ActionPause, nodes...)
	for _, node := range nodes {
		change(node)
	}
	c.applyFault(history.ActionResume, nodes...)
	for _, node := range nodes {
		c.waitForLog(node, "storage failed")
	}
}

// moveDataDirectories copies and removes the data of running nodes, as a move to another volume does.
func (c *cluster) moveDataDirectories(nodes ...int) (images []diskImage) {
	c.changeFiles(nodes, func(node int) {
		images = append(images, c.copyDisk(node))
		require.NoError(c.t, loadgen.ClearDirectory(c.GetDataDirectory(node)))
	})
	return images
}

// removeAllFiles repeats a removal that fails because a running node has just created a file in the directory.
func (c *cluster) removeAllFiles(node int) {
	require.NoError(c.t, os.RemoveAll(c.GetKeystoreDirectory(node)))
	c.waitUntil(func() error { return loadgen.ClearDirectory(c.GetDataDirectory(node)) })
}

// listRescuedFiles takes a pattern relative to a rescue copy.
func (c *cluster) listRescuedFiles(node int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(c.GetConfigPath(node)), "rescue", "*", "*", pattern))
	require.NoError(c.t, err)
	return paths
}

func (c *cluster) waitForRescueCopy(node int, isExpected bool) {
	c.t.Helper()
	c.waitUntil(func() error {
		if paths := c.listRescuedFiles(node, "data/shards/log-copy.db"); len(paths) > 0 != isExpected {
			return fmt.Errorf("node %d has the rescued logs %v", node, paths)
		}
		return nil
	})
}

func TestFilesThatAreMovedToAnotherVolumeStayUsable(t *testing.T) {
	c, keys := startClusterWithKeys(t)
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

func TestGroupSignsAfterARemovalOnFourMembers(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	c.changeFiles([]int{0, 1, 2, 3}, c.removeAllFiles)
	for node := range 4 {
		c.waitForRemedy(node, missingFilesRemedy)
	}
	time.Sleep(eventloop.ReopenInterval)
	c.forceSigners(keys, 0, 1, 2, 3)
	status, err := c.sdk.GetNodeStatus(c.ctx, 0)
	require.NoError(t, err)
	testenv.ExpectLimit(t, "Changes wait for missing files", func(t require.TestingT) { require.Equal(t, client.NodeCurrent, status.State) })
	for _, key := range keys {
		var signature struct{ Signature string }
		c.requireCommand(&signature, "sign", key.ID, "--message-hex", fmt.Sprintf("%064x", 1))
	}

	c.applyFault(history.ActionKill, allNodes...)
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	c.waitForQuorum(0, 1, 2, 3)
	c.refreshKeys(keys, 1)
	c.requireSignatures(keys, 0, 1, 2, 3)
	for node := range 4 {
		require.Empty(t, c.listRescuedFiles(node, "*"))
	}
}

func TestMemberWithoutFilesStopsSigningAtALaterTopology(t *testing.T) {
	t.Parallel()
	for _, commandLine := range []string{"credential revoke other --root 0", "node readmit 4"} {
		t.Run(commandLine, func(t *testing.T) {
			c, keys := startClusterWithKeys(t)
			c.requireCommand(nil, "credential", "add", "other", "--role", "sign", "--out", filepath.Join(t.TempDir(), "other"))
			c.changeFiles([]int{0, 1, 2, 3}, c.removeAllFiles)
			c.requireSignatures(keys)
			// The order is adopted by the other 3 members, and fails for lack of a quorum.
			_, _, _ = c.runCommand(strings.Fields(commandLine)...)
			c.waitUntil(func() error {
				if _, err := c.trySign(c.sdk, keys[0]); client.GetErrorCode(err) != client.CodeNoQuorum {
					return fmt.Errorf("the error code is %q, expected no_quorum", client.GetErrorCode(err))
				}
				return nil
			})
		})
	}
}

func TestGroupResumesWhenFilesReturnToTheirPaths(t *testing.T) {
	t.Parallel()
	for name, returnFiles := range map[string]func(path, renamedPath string) error{
		"renamed back": func(path, renamedPath string) error { return os.Rename(renamedPath, path) },
		"copied back without shard files": func(path, renamedPath string) error {
			shardPaths, _ := filepath.Glob(filepath.Join(renamedPath, "shards", "*.sealed"))
			for _, shardPath := range shardPaths {
				if err := os.Remove(shardPath); err != nil {
					return err
				}
			}
			return os.CopyFS(path, os.DirFS(renamedPath))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, keys := startClusterWithKeys(t)
			c.changeFiles(allNodes, func(node int) {
				require.NoError(t, os.Rename(c.GetDataDirectory(node), c.GetDataDirectory(node)+".old"))
			})
			c.changeFiles(allNodes, func(node int) {
				path := c.GetDataDirectory(node)
				require.NoError(t, os.RemoveAll(path)) // The audit log creates its directory again.
				require.NoError(t, returnFiles(path, path+".old"))
				require.NoError(t, os.RemoveAll(path+".old"))
			})
			c.waitForRecovery()
			for _, node := range allNodes {
				require.Empty(t, c.listRescuedFiles(node, "*"))
			}
			c.applyFault(history.ActionKill, allNodes...)
			c.applyFault(history.ActionStart, allNodes...)
			c.waitForRecovery()
			c.refreshKeys(keys, 1)
			c.requireSignatures(keys)
		})
	}
}

func TestStopRightAfterARemovalOnAllMembersLosesNoKey(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	for _, node := range allNodes {
		c.removeAllFiles(node)
	}
	require.NoError(t, c.StopNodes(c.ctx))
	c.applyFault(history.ActionStart, allNodes...)
	c.waitForRecovery()
	c.requireSignatures(keys)
}

// removeFilesWithoutRescue removes the files of all nodes while no rescue copy can be written, and returns the function that ends this fault.
func (c *cluster) removeFilesWithoutRescue() (repairRescueDirectories func()) {
	getPath := func(node int) string { return filepath.Join(filepath.Dir(c.GetConfigPath(node)), "rescue") }
	c.changeFiles(allNodes, func(node int) {
		require.NoError(c.t, os.RemoveAll(getPath(node)))
		require.NoError(c.t, os.WriteFile(getPath(node), nil, 0o600))
		c.removeAllFiles(node)
	})
	return func() {
		for _, node := range allNodes {
			require.NoError(c.t, os.Remove(getPath(node)))
		}
	}
}

func TestRemedyNamesNoRestartWithoutARescueCopy(t *testing.T) {
	c, _ := startClusterWithKeys(t)
	repairRescueDirectories := c.removeFilesWithoutRescue()
	require.Regexp(t, "^do not stop the node", c.waitForRemedy(0, "rescue_directory"))
	repairRescueDirectories()
	c.waitForRemedy(0, missingFilesRemedy)
}

func TestStopWaitsForTheRescueCopy(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	repairRescueDirectories := c.removeFilesWithoutRescue()
	stopErrors := make(chan error, 1)
	go func() { stopErrors <- c.StopNodes(c.ctx) }()
	for _, node := range allNodes {
		c.waitForLog(node, "cannot update the rescue copy")
	}
	repairRescueDirectories()
	require.NoError(t, <-stopErrors)
	for _, node := range allNodes {
		require.NotEmpty(t, c.listRescuedFiles(node, "keystore/*"))
	}
	c.applyFault(history.ActionStart, allNodes...)
	c.waitForRecovery()
	c.requireSignatures(keys)
}

func TestRescueCopyHasSharesOnlyWhileFewerThanFourPeersHoldThem(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	c.changeFiles([]int{0}, c.removeAllFiles)
	c.waitForRescueCopy(0, false)
	require.Empty(t, c.listRescuedFiles(0, "keystore/*"))
	c.applyFault(history.ActionKill, 1, 2, 3)
	c.waitForRescueCopy(0, true)
	c.applyFault(history.ActionStart, 1, 2, 3)
	c.waitForRescueCopy(0, false)

	// The member key suffices to rejoin without an order.
	c.applyFault(history.ActionKill, 0)
	c.applyFault(history.ActionStart, 0)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 3)
}

func TestMoveLeavesNoEarlierShare(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	// Without 4 peers, node 0 keeps its rescue copy.
	c.applyFault(history.ActionKill, 1, 2, 3)
	former := c.readShard(0, keys[0])
	var moved diskImage
	c.changeFiles([]int{0}, func(node int) {
		moved = c.copyDisk(node)
		c.removeAllFiles(node)
	})
	c.waitForRemedy(0, missingFilesRemedy)
	c.waitForRescueCopy(0, true)
	c.applyFault(history.ActionKill, 0)
	// The old volume may now be unmounted.
	require.NoFileExists(t, filepath.Join(c.GetKeystoreDirectory(0), keystore.FileName))
	require.NoDirExists(t, filepath.Join(c.GetDataDirectory(0), "shards"))

	config := c.readFile(c.GetConfigPath(0))
	for name, directory := range map[string]string{"data_directory": moved.dataDirectory, "keystore_directory": moved.keystoreDirectory} {
		config = regexp.MustCompile("(?m)^"+name+" = .*").ReplaceAllLiteral(config, fmt.Appendf(nil, "%s = %q", name, directory))
	}
	require.NoError(t, os.WriteFile(c.GetConfigPath(0), config, 0o600))
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	c.waitForRecovery()
	require.Empty(t, c.listRescuedFiles(0, "*"))
	c.refreshKeys(keys, 1)
	c.waitForEpochs(keys, allNodes...)
	c.waitForRecovery()
	require.NotContains(t, string(c.readFile(filepath.Join(moved.keystoreDirectory, keystore.FileName))), string(former.sealingKeys[0][:]))
}
