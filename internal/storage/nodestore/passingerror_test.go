package nodestore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// A truncation causes the same fault in the memory map as a read error.
func TestRepeatedPassingFaultInBothLogsDiscardsNeither(t *testing.T) {
	n := newTestNode(t)
	for range 3 {
		contents := map[string][]byte{}
		for _, path := range []string{n.getPath(logPath), n.getPath(logCopyPath)} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = content
			require.NoError(t, os.Truncate(path, 0))
		}
		cause := n.store.Commit([]kv.Write{{Key: counterRowKey, Value: []byte{9}}})
		require.ErrorIs(t, cause, kv.ErrCorrupt)
		for path, content := range contents {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		require.NoError(t, n.CloseLog(n.store, cause))
		n.openStores()
		n.requireEpoch(1)
	}
}
