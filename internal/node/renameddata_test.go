package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestDataDirectoryThatIsRenamedAndThenRemovedIsWrittenBack(t *testing.T) {
	config := &Config{KeystoreDirectory: t.TempDir(), DataDirectory: t.TempDir()}
	files, path := newRetainedFiles(config), filepath.Join(config.DataDirectory, logStoreName)
	defer files.closeFiles()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	files.reopenFiles()

	require.NoError(t, os.Rename(config.DataDirectory, config.DataDirectory+".renamed"))
	require.NoError(t, files.restoreRemovedFiles())
	require.NoError(t, os.RemoveAll(config.DataDirectory+".renamed"))
	require.NoError(t, files.restoreRemovedFiles())
	testenv.ExpectFailure(t, "A data directory that is renamed and then removed is lost", func(t require.TestingT) { require.FileExists(t, path) })
}
