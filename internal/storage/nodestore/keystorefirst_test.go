package nodestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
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

// removeKeystoreAtFirstChunk returns the errors of the attempts to write one chunk.
func (n *testNode) removeKeystoreAtFirstChunk() (errs *[]error) {
	errs = new([]error)
	n.SetChunkCopy(chunkCopyFunc(func(chunks *chunkstore.Store) error {
		n.removePaths("keystore")
		*errs = append(*errs, chunks.WriteChunk(chunkstore.WrapBytes([]byte("chunk"))))
		return (*errs)[len(*errs)-1]
	}))
	return errs
}

func TestKeystoreThatVanishesDuringTheRescueCopyPrecedesItsChunks(t *testing.T) {
	n := newTestNode(t)
	n.removePaths("data")
	errs := n.removeKeystoreAtFirstChunk()
	require.NoError(t, n.WriteRescueCopy(n.RepairFiles()))
	require.Len(t, *errs, 2)
	require.ErrorIs(t, (*errs)[0], vfs.ErrUnlinked)
	n.restartProcess()
	n.requireEpoch(1)
}

func TestKeystoreThatVanishesDuringARepairEndsIt(t *testing.T) {
	n := newTestNode(t)
	errs := n.removeKeystoreAtFirstChunk()
	require.ErrorIs(t, n.RepairFiles().Keystore, vfs.ErrUnlinked)
	require.ErrorIs(t, (*errs)[0], vfs.ErrUnlinked)
	n.removePaths(shardPath)
	loss := n.RepairFiles()
	require.NoFileExists(t, n.getPath(shardPath))
	require.NoError(t, n.WriteRescueCopy(loss))
	n.restartProcess()
	n.requireEpoch(1)
}
