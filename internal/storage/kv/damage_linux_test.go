package kv_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// failCommitOnDamagedFile zeroes a leaf page of an open file, and then commits beyond RLIMIT_FSIZE.
func failCommitOnDamagedFile(t *testing.T, path string) {
	store, err := kv.OpenBolt(path)
	require.NoError(t, err)
	var writes []kv.Write
	for index := range 100 {
		writes = append(writes, kv.Write{Key: fmt.Appendf(nil, "key-%02d", index), Value: make([]byte, 200)})
	}
	require.NoError(t, store.Commit(writes))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	pageOffset := bytes.LastIndex(content, append([]byte("key-03"), 0, 0)) / vfs.BlockSize * vfs.BlockSize
	require.Positive(t, pageOffset)
	clear(content[pageOffset:][:vfs.BlockSize])
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{}))
	require.Error(t, store.Commit(writes[99:]))
	// A goroutine of bbolt releases Commit while it panics, so the process must not exit at once.
	time.Sleep(2 * time.Second)
}

// runInChildProcess confines a resource limit or a crash of test.
func runInChildProcess(t *testing.T, test func(t *testing.T, path string)) {
	const pathVariable = "DILMUN_TEST_DAMAGED_STORE"
	if path := os.Getenv(pathVariable); path != "" {
		test(t, path)
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pathVariable+"="+filepath.Join(t.TempDir(), "log.db"))
	output, err := child.CombinedOutput()
	require.NotContains(t, string(output), "--- FAIL")
	require.NoError(t, err, "%s", output)
}

func TestFailedCommitOnADamagedFileEndsNoProcess(t *testing.T) {
	runInChildProcess(t, failCommitOnDamagedFile)
}

func TestFailedFirstCommitReturnsAnError(t *testing.T) {
	runInChildProcess(t, func(t *testing.T, path string) {
		const initialSize = 4 * vfs.BlockSize
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: initialSize, Max: initialSize}))
		_, err := kv.OpenBolt(path)
		require.ErrorContains(t, err, unix.EFBIG.Error())
	})
}
