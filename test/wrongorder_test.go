package test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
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

// recoverWithout gives the order that waitingNode prints, and requires that it abandons exactly nodes.
func (c *cluster) recoverWithout(waitingNode int, nodes ...int) {
	c.t.Helper()
	c.waitForRemedy(waitingNode, regexp.QuoteMeta(fmt.Sprint("nodes ", nodes))+".*`dilmun fleet recover`")
	var result struct {
		AbandonedNodes []int `json:"abandoned_nodes"`
	}
	c.requireCommand(&result, "fleet", "recover")
	require.Equal(c.t, nodes, result.AbandonedNodes)
}

// replaceAwaitedNodes recovers the group without nodes, replaces them, and starts the new machines.
func (c *cluster) replaceAwaitedNodes(waitingNode int, nodes ...int) {
	c.t.Helper()
	c.recoverWithout(waitingNode, nodes...)
	for _, node := range nodes {
		c.requireCommand(nil, "node", "replace", strconv.Itoa(node))
	}
	c.applyFault(history.ActionStart, nodes...)
	c.waitForRecovery()
}

// restoreBesideStaleNodes creates a key with nodes 3 to 6, and leaves nodes 0 to 3 running without it.
func (c *cluster) restoreBesideStaleNodes(options client.CreateOptions) client.Key {
	c.t.Helper()
	var key *client.Key
	c.loseChangeBesideStaleNodes(func() (err error) {
		key, err = c.sdk.CreateKey(c.ctx, keyid.Ed25519, options)
		return err
	})
	return *key
}

// loseChangeBesideStaleNodes is restoreBesideStaleNodes for any change.
func (c *cluster) loseChangeBesideStaleNodes(change func() error) {
	c.t.Helper()
	c.applyFault(history.ActionKill, 0, 1, 2)
	image := c.copyDisk(3)
	c.waitForQuorum(3, 4, 5, 6)
	require.NoError(c.t, change())
	c.applyFault(history.ActionKill, 4, 5, 6)
	c.rebootMachines(3)
	c.restoreDisk(image)
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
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

func TestKeyOfAForkedLogIsRestoredWithItsOwnerAndRequestID(t *testing.T) {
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
	_, stderr, err := c.runCommand("node", "restore-keys", "5", logPath)
	require.Error(t, err)
	require.Contains(t, stderr, "is not a whole log store or snapshot of node 5")
	for _, command := range []string{"restore-keys", "import-keys"} {
		c.requireCommand(nil, "node", command, "4", logPath)
	}
	_, err = c.signWithOptions(c.sdk, first, client.SignOptions{Owner: owner})
	require.Equal(t, client.CodeKeyDisabled, client.GetErrorCode(err))
	c.requireCommand(nil, "key", "enable", first.ID)
	repeated, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, options)
	require.NoError(t, err)
	require.Equal(t, first.ID, repeated.ID)
	_, err = c.signAndVerify(c.sdk, first)
	require.Error(t, err, "the key has lost its owner")
	_, err = c.signWithOptions(c.sdk, first, client.SignOptions{Owner: owner})
	require.NoError(t, err)
	c.requireSignatures(append(keys, *second))
}

func TestRecoveryKeepsTheShardOfAnAbsentLog(t *testing.T) {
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
		require.NoError(t, os.RemoveAll(filepath.Join(c.GetDataDirectory(node), "shards", "chunks", snapshot.PointerName)))
	}
	c.applyFault(history.ActionStart, 0, 1, 2, 3, 4, 5)
	for _, node := range lost {
		c.waitForRemedy(node, "`dilmun fleet recover`")
	}
	c.recoverWithout(2, 6)
	c.waitForQuorum(0, 1, 2, 3, 4, 5)
	c.requireSignatures(keys)

	// Node 6 returns with the lost branch.
	c.applyFault(history.ActionStart, 6)
	c.waitForRemedy(6, "A forked log")
	c.requireCommand(nil, "node", "replace", "6")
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
	for node := range 4 {
		c.waitForRemedy(node, "if they are lost for good")
	}
	_, stderr, err := c.runCommand("fleet", "recover")
	require.Error(t, err)
	require.Contains(t, stderr, "nodes [0 1 2 3] have no shard files")
	c.requireCommand(nil, "fleet", "recover", "--allow-no-shares")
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
