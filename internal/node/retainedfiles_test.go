package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestRetainedKeystoreCannotBeErased(t *testing.T) {
	config := &Config{KeystoreDirectory: t.TempDir(), DataDirectory: t.TempDir()}
	_, err := keystore.Create(vfs.OS{}, config.KeystoreDirectory)
	require.NoError(t, err)
	files := newRetainedFiles(config)
	for range 2 {
		files.reopenFiles()
		require.ErrorIs(t, keystore.EraseFile(config.KeystoreDirectory), vfs.ErrLocked)
	}
	files.closeFiles()
	require.NoError(t, keystore.EraseFile(config.KeystoreDirectory))
}

func TestSealingKeyThatIsDamagedDuringAStorageFailureIsRewritten(t *testing.T) {
	n := &node{config: Config{KeystoreDirectory: t.TempDir(), DataDirectory: t.TempDir(), AllowCopyOnWrite: true}, logger: slog.New(slog.DiscardHandler)}
	_, err := keystore.Create(vfs.OS{}, n.config.KeystoreDirectory)
	require.NoError(t, err)
	keys, err := n.openKeystore()
	require.NoError(t, err)
	expected, err := keys.AddSealingKey(0)
	require.NoError(t, err)
	require.NoError(t, keys.Close())

	// Each attempt fails to write the removed log back, as on a full disk.
	logPath := filepath.Join(n.config.DataDirectory, logStoreName)
	require.NoError(t, os.WriteFile(logPath, nil, 0o600))
	n.retainedFiles = newRetainedFiles(&n.config)
	defer n.retainedFiles.closeFiles()
	n.retainedFiles.reopenFiles()
	require.NoError(t, os.Remove(logPath))
	lock, err := vfs.OS{}.Lock(n.config.DataDirectory)
	require.NoError(t, err)
	defer lock.Close()
	for range 2 {
		_, err = n.openRetainingPlane()
		require.ErrorContains(t, err, "cannot write back")
		const firstShardOffset = 6 * vfs.BlockSize
		require.NoError(t, os.Truncate(filepath.Join(n.config.KeystoreDirectory, keystore.FileName), firstShardOffset))
	}
	n.releaseKeystore()

	keys, err = n.openKeystore()
	require.NoError(t, err)
	defer keys.Close()
	require.Equal(t, []keystore.SealingKey{expected}, keys.GetSealingKeys(0))
}
