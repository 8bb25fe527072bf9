package processtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// RemoveShardFiles removes the files in a stopped node's shard directory, and keeps the subdirectory with its snapshots.
// A node without them starts no repair unless a peer still has the same snapshot, or a quorum certifies its rejoin.
func RemoveShardFiles(t *testing.T, dataDirectory string) {
	t.Helper()
	directory := filepath.Join(dataDirectory, "shards")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if !entry.IsDir() {
			require.NoError(t, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
}
