package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

// bbolt ends the process if the copy reaches the second log while it opens that file.
func TestNodeReopensNoLogWhileACopyOverwritesTheOther(t *testing.T) {
	c, keys := startClusterWithKeys(t)
	const node = 3
	c.waitUntil(func() error {
		require.NoError(t, os.WriteFile(filepath.Join(c.GetDataDirectory(node), nodestore.LogName), nil, 0o600))
		if !strings.Contains(c.readLog(node), "may still be being copied") {
			return errors.New("the node does not wait for the copy")
		}
		return nil
	})
	c.waitForRecovery()
	c.requireSignatures(keys)
}
