package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/testing/processtest"
)

// restoreArchive moves the entries of the one archive in directory back in place of the present ones.
func (c *cluster) restoreArchive(directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, provision.ArchivePrefix+"*", "*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths, directory)
	for _, path := range paths {
		target := filepath.Join(directory, filepath.Base(path))
		require.NoError(c.t, os.RemoveAll(target))
		require.NoError(c.t, os.Rename(path, target))
	}
}

func TestWithdrawalReversesAReplacementThatSkippedTheShareCheck(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	// The former machine's member key is no longer the one in its request.
	c.refreshKeys(keys[:1], 1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, 3, 4, 5, 6)
	c.removeShardFiles(4, 5, 6)
	c.requireCommand(nil, "node", "declare-lost", "3")
	c.requireCommand(nil, "node", "replace", "3", "--force")

	for range 2 {
		c.requireCommand(nil, "node", "replace", "3", "--withdraw")
	}
	for _, directory := range []string{c.GetKeystoreDirectory(3), c.GetDataDirectory(3), c.GetNodeDirectory(3)} {
		c.restoreArchive(directory)
	}
	require.True(t, c.loadTopology().GetMember(3).Lost)
	c.requireCommand(nil, "node", "readmit", "3")
	c.applyFault(history.ActionStart, 3)
	c.waitForRecovery()
	c.forceSigners(keys, 3, 4, 5, 6)
}

// copyMachine saves the files of a stopped node. It returns the path of its request, and a function that puts the files back.
func (c *cluster) copyMachine(node int) (requestPath string, restoreMachine func()) {
	directories, copies := []string{c.GetNodeDirectory(node), c.GetKeystoreDirectory(node)}, []string{c.t.TempDir(), c.t.TempDir()}
	for i, directory := range directories {
		require.NoError(c.t, exec.Command("cp", "-a", directory+"/.", copies[i]).Run())
	}
	return filepath.Join(copies[0], "request.json"), func() {
		for i, directory := range directories {
			require.NoError(c.t, os.RemoveAll(directory))
			require.NoError(c.t, exec.Command("cp", "-a", copies[i], directory).Run())
		}
	}
}

func (c *cluster) removeShardFiles(nodes ...int) {
	c.applyFault(history.ActionKill, nodes...)
	for _, node := range nodes {
		processtest.RemoveShardFiles(c.t, c.GetDataDirectory(node))
	}
	c.applyFault(history.ActionStart, nodes...)
	c.waitForState(client.NodeRepairing, nodes...)
}

// The seat has 3 machines in turn, and only the first has the fourth share.
func TestEachFormerMachineCanGetItsSeatBack(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.refreshKeys(keys[:1], 1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, 3)
	requestPath, restoreMachine := c.copyMachine(3)
	c.removeShardFiles(4, 5, 6)
	for range 2 {
		c.requireCommand(nil, "node", "declare-lost", "3")
		c.requireCommand(nil, "node", "replace", "3", "--force")
	}
	c.requireCommand(nil, "node", "replace", "3", "--withdraw")
	for range 2 {
		c.requireCommand(nil, "node", "replace", "3", "--request", requestPath)
	}
	require.EqualValues(t, 4, c.loadTopology().GetMember(3).Replacement.Serial)
	require.True(t, c.loadTopology().GetMember(3).Lost)
	restoreMachine()
	c.requireCommand(nil, "node", "readmit", "3")
	c.applyFault(history.ActionStart, 3)
	c.waitForRecovery()
	c.forceSigners(keys, 3, 4, 5, 6)
}

// A plain replacement is complete, and its new machine is the fourth holder, when an operator reverses it by mistake.
func TestReversalThatDisplacesTheFourthShareCanBeUndone(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.requireCommand(nil, "node", "replace", "3")
	c.applyFault(history.ActionStart, 3)
	c.waitForRecovery()
	c.refreshKeys(keys[:1], 1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, 4, 5, 6)
	_, stderr, err := c.runCommand("node", "replace", "3", "--withdraw")
	require.Error(t, err)
	require.Contains(t, stderr, "does not need a former machine's shares")

	c.applyFault(history.ActionKill, 3)
	c.removeShardFiles(4, 5, 6)
	c.requireCommand(nil, "node", "replace", "3", "--withdraw")
	c.requireCommand(nil, "node", "replace", "3", "--withdraw", "--request", filepath.Join(c.GetNodeDirectory(3), "request.json"))
	c.requireCommand(nil, "node", "readmit", "3")
	c.applyFault(history.ActionStart, 3)
	c.waitForRecovery()
	c.forceSigners(keys, 3, 4, 5, 6)
}
