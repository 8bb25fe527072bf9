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

// movedKeystoreFixture is a node that has closed its stores after the renaming of oldPath to newPath.
type movedKeystoreFixture struct {
	*node
	keys             keystore.Keystore
	sealingKey       keystore.SealingKey
	oldPath, newPath string
}

// newMovedKeystoreFixture renames name, which is relative to the keystore directory.
func newMovedKeystoreFixture(t *testing.T, name string) movedKeystoreFixture {
	n := &node{config: Config{KeystoreDirectory: t.TempDir(), DataDirectory: t.TempDir(), AllowCopyOnWrite: true}, logger: slog.New(slog.DiscardHandler)}
	n.driver, n.retainedFiles = newDriver(0, n.openRetainingPlane, n.logger), newRetainedFiles(&n.config)
	t.Cleanup(n.retainedFiles.closeFiles)
	_, err := keystore.Create(vfs.OS{}, n.config.KeystoreDirectory)
	require.NoError(t, err)
	n.retainedFiles.reopenFiles()
	f := movedKeystoreFixture{node: n, oldPath: filepath.Join(n.config.KeystoreDirectory, name), newPath: filepath.Join(t.TempDir(), "moved")}
	f.keys, err = n.openKeystore()
	require.NoError(t, err)
	f.sealingKey, err = f.keys.AddSealingKey(0)
	require.NoError(t, err)

	require.NoError(t, os.Rename(f.oldPath, f.newPath))
	require.NoError(t, f.keys.Close())
	for range 2 {
		_, err = n.openRetainingPlane()
		require.ErrorIs(t, err, os.ErrNotExist)
	}
	return f
}

func (f movedKeystoreFixture) requireStoredKeys(t *testing.T, expected ...keystore.SealingKey) {
	f.releaseKeystore()
	keys, err := f.openKeystore()
	require.NoError(t, err)
	defer keys.Close()
	require.ElementsMatch(t, expected, keys.GetSealingKeys(0))
	require.Empty(t, f.keys.GetSealingKeys(0), "the moved keystore's keys stay in memory")
}

func TestMovedKeystoreIsRestoredFromMemoryAfterItsRemoval(t *testing.T) {
	for movedName, fileName := range map[string]string{keystore.FileName: "", ".": keystore.FileName} {
		f := newMovedKeystoreFixture(t, movedName)
		require.NoError(t, os.Truncate(filepath.Join(f.newPath, fileName), 0))
		require.NoError(t, os.RemoveAll(f.newPath))
		_, err := f.openRetainingPlane()
		require.ErrorIs(t, err, errNeedsRestart)
		f.requireStoredKeys(t, f.sealingKey)
	}
}

func TestKeystoreThatIsRenamedBackOpens(t *testing.T) {
	for _, movedName := range []string{keystore.FileName, "."} {
		f := newMovedKeystoreFixture(t, movedName)
		require.NoError(t, os.Rename(f.newPath, f.oldPath))
		f.requireStoredKeys(t, f.sealingKey)
	}
}

func TestMovedKeystoreIsClosedWhenAnotherOpens(t *testing.T) {
	f := newMovedKeystoreFixture(t, ".")
	_, err := keystore.Create(vfs.OS{}, f.oldPath)
	require.NoError(t, err)
	f.requireStoredKeys(t)
	f.config.KeystoreDirectory = f.newPath
	f.requireStoredKeys(t, f.sealingKey)
}
