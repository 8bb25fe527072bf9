package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRestartBesideAnUnwritableCursorRepeatsNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, store := newConfig(t.TempDir()), newStore(t)
		require.NoError(t, os.MkdirAll(filepath.Join(config.Directory, logIndexFileName), 0o700))
		for _, isReplay := range []bool{false, true} {
			started := startProcess(t, Open(config), store)
			started.AppendKeyChanges(5, testChanges, isReplay)
			started.storeSnapshot()
			started.Close()
		}
		for _, name := range []string{ChangeFileName, FileName} {
			require.Equal(t, []string{"1 5"}, listLines(t, config.Directory, name, "sequence", "log_index"))
		}
	})
}

// The first change is in a rotated file, and a crash has cut the line of the second.
func TestRestartAppendsOnlyTheChangesThatTheFilesLack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, store := newConfig(t.TempDir()), newStore(t)
		require.NoError(t, os.MkdirAll(filepath.Join(config.Directory, logIndexFileName), 0o700))
		first := startProcess(t, Open(config), store)
		first.AppendKeyChanges(5, testChanges, false)
		first.Flush()
		require.NoError(t, first.keyLines.rotateFile())
		first.AppendKeyChanges(6, testChanges, false)
		first.storeSnapshot()
		first.Close()
		require.NoError(t, os.Truncate(first.keyLines.getPath(), 20))

		startProcess(t, Open(config), store).Close()
		current, err := os.ReadFile(first.keyLines.getPath())
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(current), "\n"))
		require.Contains(t, string(current), `"log_index":6`)
		require.Equal(t, []string{"1 5", "2 6"}, listLines(t, config.Directory, FileName, "sequence", "log_index"))
	})
}
