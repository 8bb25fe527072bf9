package kv_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

var oneWrite = []kv.Write{{Key: makeKey(1), Value: []byte{1}}}

func openWrittenBolt(t *testing.T) (store kv.Store, path string) {
	path = filepath.Join(t.TempDir(), "data", "log.db")
	store, err := kv.OpenBolt(path)
	require.NoError(t, err)
	require.NoError(t, store.Commit(oneWrite))
	return store, path
}

func TestCommitFailsOnceThePathNamesNoOrAnotherFile(t *testing.T) {
	for name, unlink := range map[string]func(path string) error{
		"file removed":      os.Remove,
		"directory removed": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"file moved":        func(path string) error { return os.Rename(path, path+".moved") },
		"file replaced":     func(path string) error { return vfs.ReplaceFile(vfs.OS{}, path, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			store, path := openWrittenBolt(t)
			require.NoError(t, unlink(path))
			require.ErrorIs(t, store.Commit(nil), vfs.ErrUnlinked)
			require.ErrorIs(t, store.Commit(oneWrite), vfs.ErrUnlinked)
			require.NoError(t, store.Close())
		})
	}
}

func TestDamagedMetaPagesOfAnOpenFileBlockNoCall(t *testing.T) {
	for _, size := range []int{0, 2 * vfs.BlockSize} {
		for _, isReadFirst := range []bool{false, true} {
			store, path := openWrittenBolt(t)
			require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
			results := make(chan error, 3)
			go func() {
				if isReadFirst {
					_, _ = store.Get(makeKey(1))
				}
				results <- store.Commit(oneWrite)
				_, err := store.Get(makeKey(1))
				results <- err
				results <- store.Close()
			}()
			for _, expected := range []error{kv.ErrCorrupt, kv.ErrCorrupt, nil} {
				select {
				case err := <-results:
					require.ErrorIs(t, err, expected)
				case <-time.After(20 * time.Second):
					t.Fatal("a call of the store blocks")
				}
			}
			_, err := kv.MoveCorruptBolt(path)
			require.NoError(t, err)
		}
	}
}
