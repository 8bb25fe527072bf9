package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestNodeLocksItsTLSKeyUntilItExits(t *testing.T) {
	c := provisionCluster(t)
	defer c.client.Close()
	c.startNode(1)
	c.waitForMetric(1, `serving.*`)
	_, err := vfs.OS{}.Lock(c.configs[1].TLS.KeyFile)
	require.ErrorIs(t, err, vfs.ErrLocked)
	c.stopNode[1]()
	lock, err := vfs.OS{}.Lock(c.configs[1].TLS.KeyFile)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}
