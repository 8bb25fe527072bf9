package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestKeystoreThatIsRenamedAndThenRemovedIsWrittenBack(t *testing.T) {
	var config Config
	config.KeystoreDirectory, config.DataDirectory = t.TempDir(), t.TempDir()
	_, err := keystore.Create(vfs.OS{}, config.KeystoreDirectory)
	require.NoError(t, err)
	files, path := newRetainedFiles(&config), filepath.Join(config.KeystoreDirectory, keystore.FileName)
	defer files.closeFiles()
	files.reopenFiles()

	require.NoError(t, os.Rename(path, path+".renamed"))
	require.NoError(t, files.restoreRemovedFiles())
	require.NoError(t, os.Remove(path+".renamed"))
	require.NoError(t, files.restoreRemovedFiles())
	require.FileExists(t, path)
}
