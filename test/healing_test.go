package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// The copy cannot open the record, and would obtain the new shares through repair, if its member key were still valid.
func TestCopyFromBeforeKeyRefreshObtainsNoShare(t *testing.T) {
	const node = 3
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)[:1]
	c.waitForEpochs(keys, allNodes...)
	image := c.copyDisk(node)
	c.requireCommand(nil, "key", "refresh", keys[0].ID)

	c.applyFault(history.ActionKill, node)
	require.NoError(t, loadgen.CopyDirectory(c.GetDataDirectory(node), image.dataDirectory))
	require.NoError(t, loadgen.CopyDirectory(c.GetKeystoreDirectory(node), image.keystoreDirectory))
	c.applyFault(history.ActionStart, node)
	c.waitForState(client.NodeFrozen, node)
	require.Equal(t, keys[0].Epoch, c.readShard(node, keys[0]).Epoch)
	c.requireSignatures(keys)

	// A refused node is named, and fails no refresh.
	var refreshed struct {
		UnhealedNodes []int `json:"unhealed_nodes"`
	}
	c.requireCommand(&refreshed, "key", "refresh", keys[0].ID)
	require.Equal(t, []int{node}, refreshed.UnhealedNodes)
}
