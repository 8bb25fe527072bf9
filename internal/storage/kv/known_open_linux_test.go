package kv_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func readPeakResidentKiB(t *testing.T) (size int) {
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &size)
	require.NoError(t, err)
	return size
}

// The values are smaller than a page, so every page of the file belongs to the tree.
func TestOpeningMakesOnlyAPartOfTheFileResident(t *testing.T) {
	const valueCount, valueSize, maxResidentKiB = 32 << 10, 1500, 40 << 10
	path := filepath.Join(t.TempDir(), "log.db")
	store, err := kv.OpenBolt(path)
	require.NoError(t, err)
	var writes []kv.Write
	for i := range valueCount {
		writes = append(writes, kv.Write{Key: fmt.Appendf(nil, "%08d", i), Value: make([]byte, valueSize)})
	}
	require.NoError(t, store.Commit(writes))
	require.NoError(t, store.Close())

	debug.FreeOSMemory()
	// The value 5 resets the peak to the present size.
	if err := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0); err != nil {
		t.Skipf("cannot reset the peak resident size: %v", err)
	}
	before := readPeakResidentKiB(t)
	store, err = kv.OpenBolt(path)
	require.NoError(t, err)
	defer store.Close()
	growthKiB := readPeakResidentKiB(t) - before
	testenv.ExpectFailure(t, "A start maps its whole log", func(t require.TestingT) { require.LessOrEqual(t, growthKiB, maxResidentKiB) })
}
