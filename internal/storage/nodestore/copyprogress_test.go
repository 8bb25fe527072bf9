package nodestore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyIsFinishedOnceItHasEachLogAndStopsChanging(t *testing.T) {
	n := newTestNode(t)
	require.NoError(t, os.CopyFS(n.config.DataDirectory, os.DirFS(n.renameAway("data"))))
	var now time.Duration
	requireIdleTime := func(expected time.Duration) {
		t.Helper()
		require.False(t, n.IsCopyFinished(now))
		require.False(t, n.IsCopyFinished(now+expected-1))
		now += expected
		require.True(t, n.IsCopyFinished(now))
	}
	requireIdleTime(copyIdleTime)
	require.NoError(t, os.WriteFile(n.getDataPath("audit"), nil, 0o600))
	require.True(t, n.IsCopyFinished(now))
	for _, path := range []string{n.getDataPath(LogName), n.getDataPath(LogCopyName), filepath.Join(n.config.KeystoreDirectory, "keystore")} {
		require.NoError(t, os.Truncate(path, 1))
		requireIdleTime(copyIdleTime)
	}
	require.False(t, n.AwaitsLog())
	for _, name := range logNames {
		require.NoError(t, os.Remove(n.getDataPath(name)))
		require.True(t, n.AwaitsLog())
	}
}
