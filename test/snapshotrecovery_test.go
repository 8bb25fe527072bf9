package test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

const walletLabel = "wallet"

// startClusterWithSignedKeys returns once every member's signed snapshot has all keys. The last one has walletLabel.
func startClusterWithSignedKeys(t *testing.T) (*cluster, []client.Key) {
	c, keys := startClusterWithKeys(t)
	c.refreshKeys(keys[:1], 1)
	wallet, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{Label: walletLabel})
	require.NoError(t, err)
	var operatorKey roster.Key
	require.NoError(t, operatorKey.UnmarshalText([]byte(c.loadProfile().OperatorPublicKey)))
	id, scope := c.parseKeyID(*wallet), roster.Scope{ClusterID: c.loadTopology().ClusterID}
	for _, node := range allNodes {
		c.waitUntil(func() error {
			state, err := snapshot.ReadPointedState(nodestore.OpenChunks(c.GetDataDirectory(node)), snapshot.PointerName, scope, operatorKey, nil, nil)
			if err == nil {
				_, err = state.GetShardKeys(id.Shard).FindKey(id)
			}
			return err
		})
	}
	return c, append(keys, *wallet)
}

// recoverFromSnapshots follows the runbook.
func (c *cluster) recoverFromSnapshots(keys []client.Key) {
	c.t.Helper()
	for _, node := range allNodes {
		c.waitForRemedy(node, "`dilmun fleet recover --from-snapshots`")
	}
	c.requireCommand(nil, "fleet", "recover", "--from-snapshots")
	c.waitForRecovery()
	_, err := c.signAndVerify(c.sdk, keys[0])
	require.Equal(c.t, apierror.KeyDisabled, apierror.GetCode(err), "%v", err)
	require.ErrorContains(c.t, err, "resume-signing")
	found, err := c.sdk.FindKey(c.ctx, keyid.Ed25519, walletLabel)
	require.NoError(c.t, err)
	require.Equal(c.t, keys[len(keys)-1].ID, found.ID)

	c.requireCommand(nil, "fleet", "resume-signing", "--group", "0")
	c.refreshKeys(keys[:1], 2)
	c.forceSigners(append(c.createKeys(1), keys...), 0, 1, 5, 6)
}

func TestGroupSignsAfterTheRemovalOfBothLogsOnEveryMember(t *testing.T) {
	c, keys := startClusterWithSignedKeys(t)
	c.applyFault(history.ActionKill, allNodes...)
	for _, node := range allNodes {
		c.removeLogCopy(node)
		require.NoError(t, os.Remove(filepath.Join(c.GetDataDirectory(node), nodestore.LogName)))
	}
	c.applyFault(history.ActionStart, allNodes...)
	c.recoverFromSnapshots(keys)

	// A snapshot is a source for restore-keys too.
	c.applyFault(history.ActionKill, 0)
	c.requireCommand(nil, "node", "restore-keys", "0", filepath.Join(c.GetDataDirectory(0), "shards", "chunks", snapshot.PointerName))
}

// shredDataAndStopNodes leaves only what the running nodes write to their rescue copies.
func (c *cluster) shredDataAndStopNodes() {
	c.changeFiles(allNodes, func(node int) {
		require.NoError(c.t, filepath.WalkDir(c.GetDataDirectory(node), overwriteFile))
		require.NoError(c.t, loadgen.ClearDirectory(c.GetDataDirectory(node)))
	})
	require.NoError(c.t, c.StopNodes(c.ctx))
}

// The rescued logs are overwritten too, as they are on a volume without space for a third log. The key records then come from the nodes' memory.
func TestGroupSignsAfterTheShreddingOfEveryDataDirectory(t *testing.T) {
	c, keys := startClusterWithSignedKeys(t)
	c.shredDataAndStopNodes()
	for _, node := range allNodes {
		for _, name := range []string{nodestore.LogName, nodestore.LogCopyName} {
			paths := c.listRescuedFiles(node, "data/"+name)
			require.Len(t, paths, 1)
			require.NoError(t, filepath.WalkDir(paths[0], overwriteFile))
		}
	}
	c.applyFault(history.ActionStart, allNodes...)
	c.recoverFromSnapshots(keys)
}

func TestShreddingOfEveryDataDirectoryNeedsNoOrder(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	c.shredDataAndStopNodes()
	c.applyFault(history.ActionStart, allNodes...)
	c.waitForRecovery()
	c.requireSignatures(keys)
}

// overwriteFile is an fs.WalkDirFunc that writes zeros over each file, in place.
func overwriteFile(path string, entry fs.DirEntry, err error) error {
	if err != nil || entry.IsDir() {
		return err
	}
	info, err := entry.Info()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(make([]byte, info.Size())); err != nil {
		return fmt.Errorf("overwrite %s: %w", path, err)
	}
	return nil
}
