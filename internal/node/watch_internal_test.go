package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatcherNoticesAFileWithTheSameSizeAndModificationTime(t *testing.T) {
	path, reloadCount := filepath.Join(t.TempDir(), "tls.crt"), 0
	watcher := fileWatcher{paths: []string{path}, reload: func(context.Context) error { reloadCount++; return nil }}
	for index, content := range []string{"first", "other"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		for range 2 {
			require.NoError(t, watcher.pollFiles(t.Context()))
			require.Equal(t, index+1, reloadCount)
		}
	}
}
