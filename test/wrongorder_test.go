package test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// declareIntact gives the order that the nodes print.
func (c *cluster) declareIntact(nodes ...int) {
	c.t.Helper()
	arguments := []string{"node", "declare-intact"}
	for _, node := range nodes {
		arguments = append(arguments, intactOrderPattern.FindStringSubmatch(c.waitForRemedy(node, "declare-intact"))[1])
	}
	c.requireCommand(nil, arguments...)
}

// replaceAwaitedNodes gives the orders that waitingNode prints, and starts the new machines.
func (c *cluster) replaceAwaitedNodes(waitingNode int, nodes ...int) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitForRemedy(waitingNode, fmt.Sprintf("nodes %s.*`dilmun node replace %d --abandon-log`", regexp.QuoteMeta(fmt.Sprint(nodes)), node))
		c.requireCommand(nil, "node", "replace", strconv.Itoa(node), "--abandon-log")
	}
	c.applyFault(history.ActionStart, nodes...)
	c.waitForRecovery()
}

// restoreBesideStaleNodes creates a key with nodes 3 to 6, and leaves nodes 0 to 3 running without it.
func (c *cluster) restoreBesideStaleNodes(options client.CreateOptions) client.Key {
	c.t.Helper()
	c.applyFault(history.ActionKill, 0, 1, 2)
	c.applyFault(history.ActionPause, 3)
	image := c.copyDisk(3)
	c.applyFault(history.ActionResume, 3)
	c.waitForQuorum(3, 4, 5, 6)
	key, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, options)
	require.NoError(c.t, err)
	c.applyFault(history.ActionKill, 4, 5, 6)
	c.rebootMachines(3)
	c.restoreDisk(image)
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	return *key
}

func TestWrongDeclareIntactSignsAndGivesNoKeyTwice(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	first := c.restoreBesideStaleNodes(client.CreateOptions{RequestID: "first"})
	c.declareIntact(3)
	time.Sleep(staleQuorumTime)
	second, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{RequestID: "second"})
	require.Error(t, err, "the first key is %s, and the second %+v", first.ID, second)
	c.requireCommand(nil, "sign", keys[0].ID, "--message-hex", fmt.Sprintf("%064x", 1))
	_, err = c.sdk.GetKey(c.ctx, first.ID)
	require.NotEqual(t, client.CodeKeyNotFound, client.GetErrorCode(err))

	c.applyFault(history.ActionStart, 4, 5, 6)
	c.waitForRecovery()
	second, err = c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{RequestID: "second"})
	require.NoError(t, err)
	require.NotEqual(t, first.ID, second.ID)
	c.forceSigners([]client.Key{first, *second}, 0, 1, 2, 3)
}

func TestKeyOfAForkedLogIsImportedWithItsOwnerAndRequestID(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	_, owner, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	encodedOwner, err := client.EncodeOwner(owner.Public())
	require.NoError(t, err)
	options := client.CreateOptions{RequestID: "first", Owner: encodedOwner, OwnerType: client.OwnerEd25519}
	first := c.restoreBesideStaleNodes(options)
	c.replaceAwaitedNodes(3, 4, 5, 6)
	second, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{RequestID: "second"})
	require.NoError(t, err)
	require.NotEqual(t, first.PublicKey, second.PublicKey)
	c.refreshKeys(keys[:1], 1)
	_, err = c.sdk.GetKey(c.ctx, first.ID)
	require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(err))

	findArchive := func(directory, name string) string {
		paths, err := filepath.Glob(filepath.Join(directory, provision.ArchivePrefix+"*", name))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		return paths[0]
	}
	// The group has every shard, so the lost key needs only the former machine's log.
	c.waitUntil(func() error {
		if paths, _ := filepath.Glob(filepath.Join(c.GetKeystoreDirectory(4), provision.ArchivePrefix+"*", keystore.FileName)); len(paths) > 0 {
			return fmt.Errorf("the former keystores %v remain", paths)
		}
		return nil
	})
	logPath := findArchive(c.GetDataDirectory(4), "log.db")
	_, stderr, err := c.runCommand("node", "import-keys", "5", logPath)
	require.Error(t, err)
	require.Contains(t, stderr, "is not a whole log store of node 5")
	for range 2 {
		c.requireCommand(nil, "node", "import-keys", "4", logPath)
	}
	repeated, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, options)
	require.NoError(t, err)
	require.Equal(t, first.ID, repeated.ID)
	_, err = c.signAndVerify(c.sdk, first)
	require.Error(t, err, "the key has lost its owner")
	_, err = c.signWithOptions(c.sdk, first, client.SignOptions{Owner: owner})
	require.NoError(t, err)
	c.requireSignatures(append(keys, *second))
}

func TestAdoptionAndDeclareIntactKeepTheShardOfAnAbsentLog(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys, lost := c.createKeys(1), []int{2, 3, 4, 5}
	c.waitForEpochs(keys, allNodes...)
	// The refresh that follows a repair replaces no member key.
	c.applyFault(history.ActionKill, 0, 1, 6)
	require.NoError(t, os.Remove(filepath.Join(c.GetDataDirectory(6), "shards", shardstore.GetFileName(c.parseKeyID(keys[0]).Shard))))
	c.applyFault(history.ActionStart, 6)
	c.waitUntil(func() error {
		key, err := c.sdk.GetKey(c.ctx, keys[0].ID)
		if err == nil && key.Epoch == keys[0].Epoch {
			err = fmt.Errorf("key %s is still at epoch %d", key.ID, key.Epoch)
		}
		return err
	})
	c.waitForEpochs(keys, 2, 3, 4, 5, 6)
	c.applyFault(history.ActionKill, 2, 3, 4, 5, 6)
	for _, node := range lost {
		c.removeLogCopy(node)
		require.NoError(t, os.Remove(filepath.Join(c.GetDataDirectory(node), "log.db")))
	}
	c.applyFault(history.ActionStart, 0, 1, 2, 3, 4, 5)
	arguments := []string{"node", "adopt-state", ""}
	for _, node := range lost {
		match := adoptionOrderPattern.FindStringSubmatch(c.waitForRemedy(node, `adopt the state of nodes \[0 1\]`))
		arguments = append(arguments, match[2])
		arguments[2] = match[1]
	}
	// No quorum can confirm the order without node 6.
	_, stderr, _ := c.runCommand(arguments...)
	require.Contains(t, stderr, "The order is saved")
	c.declareIntact(lost...)
	time.Sleep(staleQuorumTime)

	c.applyFault(history.ActionStart, 6)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 3)
}

func TestReplacementEndsTheWaitForAnErasedNode(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.rebootMachines(allNodes...)
	c.applyFault(history.ActionWipeDisk, 0)
	require.NoError(t, os.Remove(filepath.Join(c.GetKeystoreDirectory(0), keystore.FileName)))
	c.applyFault(history.ActionStart, listOtherNodes(0)...)
	c.waitForState(client.NodeUnproven, listOtherNodes(0)...)
	c.replaceAwaitedNodes(1, 0)
	c.forceSigners(append(keys, c.createKeys(1)...), 0, 1, 2, 3)
}

func TestReplacementsEndTheWaitForThreeRestoredKeystores(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	keystores := map[string][]byte{}
	for node := range 3 {
		path := filepath.Join(c.GetKeystoreDirectory(node), keystore.FileName)
		keystores[path] = c.readFile(path)
	}
	c.refreshKeys(keys, 1)
	c.waitForEpochs(keys, allNodes...)
	c.rebootMachines(0, 1, 2, 3)
	for path, content := range keystores {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	c.replaceAwaitedNodes(3, 0, 1, 2)
	c.forceSigners(keys, 0, 1, 2, 3)
}

func TestGroupThatLostFourVolumesResumesOnlyByAnExplicitOrder(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.waitForEpochs(c.createKeys(1), allNodes...)
	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	c.applyFault(history.ActionWipeDisk, 0, 1, 2, 3)
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	_, arguments, _ := strings.Cut(c.waitForRemedy(0, "the arguments "), "the arguments ")
	order := append([]string{"node", "adopt-state"}, strings.Fields(arguments)...)
	_, stderr, err := c.runCommand(order...)
	require.Error(t, err)
	require.Contains(t, stderr, "does not wait for an order")
	c.requireCommand(nil, append(order, "--allow-no-shares")...)
	c.waitUntil(func() error {
		_, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{})
		return err
	})
}

func TestReplacementAwaitsASeatWhoseEarlierLogWasAbandoned(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	for _, lostNodes := range [][]int{{1}, {0, 1}} {
		c.waitForEpochs(keys, allNodes...)
		c.rebootMachines(allNodes...)
		c.applyFault(history.ActionStart, listOtherNodes(lostNodes...)...)
		c.replaceAwaitedNodes(2, lostNodes...)
	}
	c.forceSigners(keys, 0, 1, 2, 3)
}
