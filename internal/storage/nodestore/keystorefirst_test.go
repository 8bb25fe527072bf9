package nodestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// A file in place of the data part ends the copy at its first shard file, as a kill does.
func TestLostKeystoreIsRescuedBeforeTheIntactShardFiles(t *testing.T) {
	n := newTestNode(t)
	n.removePaths("keystore")
	dataPart := filepath.Join(n.copyDirectory, dataPartName)
	require.NoError(t, os.MkdirAll(n.copyDirectory, 0o700))
	require.NoError(t, os.WriteFile(dataPart, nil, 0o600))
	require.NoError(t, n.CloseLog(n.store, nil))
	require.Error(t, n.WriteRescueCopy(n.RepairFiles()))
	require.NoError(t, os.Remove(dataPart))
	n.restartProcess()
	n.requireEpoch(1)
}

type chunkCopyFunc func(*chunkstore.Store) error

func (f chunkCopyFunc) RestoreFiles(chunks *chunkstore.Store) error { return f(chunks) }

func TestSharesAreRescuedBeforeTheChunks(t *testing.T) {
	n := newTestNode(t)
	n.removePaths(".")
	var earlierFiles []string
	n.SetChunkCopy(chunkCopyFunc(func(*chunkstore.Store) error {
		earlierFiles = listFiles(n.copyDirectory)
		return nil
	}))
	n.rescueFiles()
	require.Subset(t, earlierFiles, []string{filepath.Join(n.copyDirectory, keystorePath), filepath.Join(n.copyDirectory, shardPath)})
}
