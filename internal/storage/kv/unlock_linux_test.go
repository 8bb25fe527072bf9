package kv_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// countLockedKiB returns the locked memory in the mappings whose header line contains name.
func countLockedKiB(t *testing.T, name string) (total int) {
	maps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var isMatch bool
	for line := range strings.Lines(string(maps)) {
		var size int
		if key := strings.Fields(line)[0]; !strings.HasSuffix(key, ":") {
			isMatch = strings.Contains(line, name)
		} else if _, err := fmt.Sscanf(line, "Locked: %d kB", &size); err == nil && isMatch {
			total += size
		}
	}
	return total
}

func TestFileIsNotLockedIntoMemoryWithTheHeap(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("locking all memory needs root")
	}
	require.NoError(t, unix.Mlockall(unix.MCL_CURRENT|unix.MCL_FUTURE|unix.MCL_ONFAULT))
	defer func() { require.NoError(t, unix.Munlockall()) }()
	const valueCount, valueSize, readAheadKiB = 16, 1 << 20, 2048
	path := filepath.Join(t.TempDir(), "log.db")
	for _, isNew := range []bool{true, false} {
		store, err := kv.OpenBolt(path)
		require.NoError(t, err)
		for i := 0; isNew && i < valueCount; i++ {
			require.NoError(t, store.Commit([]kv.Write{{Key: makeKey(i), Value: make([]byte, valueSize)}}))
		}
		require.Len(t, readAll(t, store), valueCount)
		require.LessOrEqual(t, countLockedKiB(t, path), readAheadKiB)
		require.Greater(t, countLockedKiB(t, ""), valueCount*valueSize>>10)
		require.NoError(t, store.Close())
	}
}
