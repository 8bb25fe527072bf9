package nodestore

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// The caller reports invalid content if a damaged key has hidden a row.
func TestInvalidContentDiscardsOnlyTheDamagedLog(t *testing.T) {
	n := newTestNode(t)
	for range 3 {
		content, err := os.ReadFile(n.getPath(logPath))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(n.getPath(logPath), bytes.ReplaceAll(content, counterRowKey, []byte("bounter")), 0o600))
		require.NoError(t, n.CloseLog(n.store, kv.ErrCorrupt))
		n.openStores()
		n.requireEpoch(1)
		require.NoFileExists(t, n.getPath(logCopyPath+".corrupt"))
	}
}

func TestOneUnexplainedErrorDiscardsNoLog(t *testing.T) {
	n := newTestNode(t)
	require.NoError(t, n.CloseLog(n.store, kv.ErrCorrupt))
	n.openStores()
	n.requireEpoch(1)
}
