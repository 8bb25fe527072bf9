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

// sumMapsKiB returns the sum of a field of smaps over the mappings whose header line contains name.
func sumMapsKiB(t *testing.T, field, name string) (total int) {
	maps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var isMatch bool
	for line := range strings.Lines(string(maps)) {
		var size int
		if key := strings.Fields(line)[0]; !strings.HasSuffix(key, ":") {
			isMatch = strings.Contains(line, name)
		} else if _, err := fmt.Sscanf(line, field+": %d kB", &size); err == nil && isMatch {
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
		require.LessOrEqual(t, sumMapsKiB(t, "Locked", path), readAheadKiB)
		require.Greater(t, sumMapsKiB(t, "Locked", ""), valueCount*valueSize>>10)
		require.NoError(t, store.Close())
	}
}

func TestReadsLeaveOnlyAPartOfTheFileResident(t *testing.T) {
	const valueCount, valueSize, maxResidentKiB = 64, 1 << 20, 40 << 10
	path := filepath.Join(t.TempDir(), "log.db")
	store, err := kv.OpenBolt(path)
	require.NoError(t, err)
	defer store.Close()
	var writes []kv.Write
	for i := range valueCount {
		writes = append(writes, kv.Write{Key: makeKey(i), Value: make([]byte, valueSize)})
	}
	require.NoError(t, store.Commit(writes))
	require.NoError(t, store.Scan(nil, nil, func(_, _ []byte) bool { return sumMapsKiB(t, "Rss", path) <= maxResidentKiB }))
	for i := range valueCount {
		require.LessOrEqual(t, sumMapsKiB(t, "Rss", path), maxResidentKiB)
		_, err := store.Get(makeKey(i))
		require.NoError(t, err)
	}
}

func TestRangeDeletionsLeaveOnlyAPartOfTheFileResident(t *testing.T) {
	const valueCount, valueSize, stepCount, maxResidentKiB = 3072, 32 << 10, 128, 48 << 10
	path := filepath.Join(t.TempDir(), "log.db")
	store, err := kv.OpenBolt(path)
	require.NoError(t, err)
	defer store.Close()
	var writes []kv.Write
	for i := range valueCount {
		writes = append(writes, kv.Write{Key: makeKey(i), Value: make([]byte, valueSize)})
	}
	require.NoError(t, store.Commit(writes))
	// A member compacts its log in steps too.
	for end := stepCount; end <= valueCount; end += stepCount {
		require.NoError(t, store.Commit([]kv.Write{{Key: makeKey(0), DeleteEnd: makeKey(end)}}))
		require.LessOrEqual(t, sumMapsKiB(t, "Rss", path), maxResidentKiB)
	}
	require.Empty(t, readAll(t, store))
}
