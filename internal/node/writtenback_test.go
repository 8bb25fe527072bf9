package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// movedNode is a stopped node that has written its keystore back to oldDirectory after a move to newDirectory.
type movedNode struct {
	*node
	oldDirectory, newDirectory string
}

// moveKeystore calls afterCopy between the copy and the removal. cause is that of the member's shutdown.
func moveKeystore(t *testing.T, cause error, afterCopy func(storedFiles)) movedNode {
	f := createStoredFiles(t)
	m := movedNode{f.node, f.node.config.KeystoreDirectory, t.TempDir()}
	m.writeBackPath = filepath.Join(t.TempDir(), "record")
	require.NoError(t, os.CopyFS(m.newDirectory, os.DirFS(m.oldDirectory)))
	afterCopy(f)
	require.NoError(t, os.RemoveAll(m.oldDirectory))
	f.closeStores(cause)
	if cause != nil {
		_, err := m.openRetainingPlane()
		require.ErrorIs(t, err, errNeedsRestart)
	}
	f.stopNode()
	m.config.KeystoreDirectory = m.newDirectory
	return m
}

func TestMovedNodeErasesTheKeystoreThatItWroteBack(t *testing.T) {
	for _, cause := range []error{vfs.ErrRemoved, nil} {
		m := moveKeystore(t, cause, func(storedFiles) {})
		record := m.findWrittenBackKeystore()
		require.NotNil(t, record)
		require.NoError(t, m.eraseUnchangedKeystore(record))
		require.NoFileExists(t, filepath.Join(m.oldDirectory, keystore.FileName))
		require.FileExists(t, filepath.Join(m.newDirectory, keystore.FileName))
	}
}

func TestMovedKeystoreIsRecognizedAfterARefreshAndAStop(t *testing.T) {
	for _, isMatched := range []bool{true, false} {
		m := moveKeystore(t, vfs.ErrRemoved, func(storedFiles) {})
		if isMatched {
			m.writtenBackKeystore = m.findWrittenBackKeystore()
		}
		keys, err := m.openKeystore()
		require.NoError(t, err)
		_, err = keys.AddSealingKey(1)
		require.NoError(t, err)
		require.NoError(t, keys.Close())
		m.updateWriteBackRecord()
		require.Equal(t, isMatched, m.findWrittenBackKeystore() != nil)
	}
}

func TestWrittenBackKeystoreWithALaterKeyStays(t *testing.T) {
	for _, shard := range []uint32{0, 1} {
		m := moveKeystore(t, vfs.ErrRemoved, func(f storedFiles) {
			require.NoError(t, f.node.shards.Save(shard, &shardstore.Shard{Epoch: 8}))
		})
		require.Nil(t, m.findWrittenBackKeystore())
	}
}

func TestWrittenBackKeystoreThatIsUsedStays(t *testing.T) {
	t.Run("by this node", func(t *testing.T) {
		m := moveKeystore(t, vfs.ErrRemoved, func(storedFiles) {})
		m.config.KeystoreDirectory = filepath.Join(t.TempDir(), "link")
		require.NoError(t, os.Symlink(m.oldDirectory, m.config.KeystoreDirectory))
		require.Nil(t, m.findWrittenBackKeystore())
	})
	t.Run("by another process", func(t *testing.T) {
		m := moveKeystore(t, vfs.ErrRemoved, func(storedFiles) {})
		record := m.findWrittenBackKeystore()
		keys, err := keystore.Open(vfs.OS{}, m.oldDirectory, keystore.Options{AllowCopyOnWrite: true})
		require.NoError(t, err)
		require.ErrorIs(t, m.eraseUnchangedKeystore(record), vfs.ErrLocked)
		require.NoError(t, keys.Close())

		// A write within the resolution of the file's clock would leave its time unchanged.
		path := filepath.Join(m.oldDirectory, keystore.FileName)
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)))
		require.ErrorContains(t, m.eraseUnchangedKeystore(record), "used or replaced")
		require.FileExists(t, path)
	})
}
