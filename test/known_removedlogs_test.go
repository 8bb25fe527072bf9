package test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestNodesSignAfterTheirLogsAreRemovedInSequence(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	nodes := listOtherNodes()
	getPath := func(node int, name string) string { return filepath.Join(c.GetDataDirectory(node), name) }
	c.changeFiles(nodes, func(node int) {
		require.NoError(t, os.Remove(getPath(node, nodestore.LogName)))
		// The directory fails each attempt to restore the log, so the second removal precedes the restoration on any host.
		require.NoError(t, os.Mkdir(getPath(node, nodestore.LogName), 0o700))
	})
	c.changeFiles(nodes, func(node int) {
		require.NoError(t, os.Remove(getPath(node, nodestore.LogCopyName)))
		require.NoError(t, os.Remove(getPath(node, nodestore.LogName)))
	})
	// A node that was paused within such an attempt may write no rescue copy.
	c.waitUntil(func() error {
		if !slices.ContainsFunc(nodes, func(node int) bool { return len(c.listRescuedFiles(node, "data/shards/log-copy.db")) > 0 }) {
			return errors.New("no node has a rescue copy")
		}
		return nil
	})
	_, err := c.trySign(c.sdk, keys[0])
	testenv.ExpectFailure(t, "Logs that are removed in sequence stop signing", func(t require.TestingT) { require.NoError(t, err) })
}
