package keystore

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestRemovedKeystoreIsCopiedAndZeroed(t *testing.T) {
	directory, options := filepath.Join(t.TempDir(), "keystore"), Options{AllowCopyOnWrite: true}
	_, err := Create(vfs.OS{}, directory)
	require.NoError(t, err)
	store, err := Open(vfs.OS{}, directory, options)
	require.NoError(t, err)
	key := addSealingKey(t, store, 40)
	original, err := os.Open(filepath.Join(directory, FileName))
	require.NoError(t, err)
	defer original.Close()

	require.NoError(t, os.RemoveAll(directory))
	require.ErrorIs(t, store.ScrubRecords(nil), vfs.ErrUnlinked)
	require.NoError(t, store.EraseRemovedFile())
	require.NoError(t, store.WriteCopy(directory, true))
	require.ErrorIs(t, store.WriteCopy(directory, true), os.ErrExist)
	require.NoError(t, store.Close())

	store, err = Open(vfs.OS{}, directory, options)
	require.NoError(t, err)
	defer store.Close()
	require.Equal(t, []SealingKey{key}, store.GetSealingKeys(40))
	content, err := io.ReadAll(original)
	require.NoError(t, err)
	require.False(t, containsKeyPart(content, key[:]))
}

// renameFailer leaves the temporary file of a copy behind.
type renameFailer struct{ vfs.OS }

func (renameFailer) Rename(string, string) error { return os.ErrPermission }

func (renameFailer) Remove(string) error { return nil }

func TestFailedCopyLeavesNoKey(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	_, err := Create(vfs.OS{}, directory)
	require.NoError(t, err)
	store, err := Open(renameFailer{}, directory, Options{AllowCopyOnWrite: true})
	require.NoError(t, err)
	defer store.Close()
	key := addSealingKey(t, store, 0)
	require.ErrorIs(t, store.WriteCopy(copyDirectory, true), os.ErrPermission)

	content, err := os.ReadFile(filepath.Join(copyDirectory, FileName+vfs.TemporarySuffix))
	require.NoError(t, err)
	require.NotEmpty(t, content)
	require.False(t, containsKeyPart(content, key[:]))
}

// `shred -u` overwrites, truncates and removes a file.
func TestKeystoreThatWasDamagedAndRemovedIsCopiedFromMemory(t *testing.T) {
	for name, content := range map[string][]byte{"truncated": nil, "overwritten": bytes.Repeat([]byte{0xa5}, 50*recordSize)} {
		t.Run(name, func(t *testing.T) {
			directory, options := t.TempDir(), Options{AllowCopyOnWrite: true}
			publicKey, err := Create(vfs.OS{}, directory)
			require.NoError(t, err)
			store, err := Open(vfs.OS{}, directory, options)
			require.NoError(t, err)
			key := addSealingKey(t, store, 40)
			require.NoError(t, store.SetCounter(7))

			path := filepath.Join(directory, FileName)
			require.NoError(t, os.WriteFile(path, content, 0o600))
			require.NoError(t, os.Remove(path))
			require.ErrorIs(t, store.ScrubRecords([]uint32{40}), vfs.ErrRemoved)
			copyDirectory := t.TempDir()
			require.NoError(t, errors.Join(store.WriteCopy(copyDirectory, true), store.Close()))

			store, err = Open(vfs.OS{}, copyDirectory, options)
			require.NoError(t, err)
			defer store.Close()
			memberKey, _ := store.GetMemberKeys()
			require.Equal(t, publicKey, memberKey.Public())
			require.Equal(t, []SealingKey{key}, store.GetSealingKeys(40))
			require.EqualValues(t, 7, store.GetCounter())
		})
	}
}

// removingFile removes path before each write.
type removingFile struct {
	vfs.File
	path string
}

func (f removingFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := os.RemoveAll(f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func TestRemovalDuringARepairLosesNoKey(t *testing.T) {
	directory, options := t.TempDir(), Options{AllowCopyOnWrite: true}
	_, err := Create(vfs.OS{}, directory)
	require.NoError(t, err)
	store, err := Open(vfs.OS{}, directory, options)
	require.NoError(t, err)
	counterKey, path, opened := store.GetCounterKey(), filepath.Join(directory, FileName), store.(*fileKeystore)
	opened.file = removingFile{opened.file, path}

	original, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	require.NoError(t, err)
	defer original.Close()
	require.ErrorIs(t, store.ScrubRecords(nil), vfs.ErrRemoved)
	opened.file = opened.file.(removingFile).File
	require.NoError(t, original.Truncate(0))
	copyDirectory := t.TempDir()
	require.NoError(t, errors.Join(store.WriteCopy(copyDirectory, true), store.Close()))

	store, err = Open(vfs.OS{}, copyDirectory, options)
	require.NoError(t, err)
	defer store.Close()
	require.Equal(t, counterKey, store.GetCounterKey())
}

func TestAreRecordsIntactReportsDamageAndWritesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "keystore")
	_, err := Create(vfs.OS{}, directory)
	require.NoError(t, err)
	store, err := Open(vfs.OS{}, directory, Options{AllowCopyOnWrite: true})
	require.NoError(t, err)
	addSealingKey(t, store, 40)
	shards := []uint32{40, 41}
	require.True(t, store.AreRecordsIntact(shards))

	require.NoError(t, os.Truncate(filepath.Join(directory, FileName), getSlotOffset(firstShardRecord+40, 0)))
	require.True(t, store.AreRecordsIntact(nil))
	for range 2 {
		require.False(t, store.AreRecordsIntact(shards))
	}
	require.NoError(t, store.ScrubRecords(shards))
	require.True(t, store.AreRecordsIntact(shards))
	require.NoError(t, store.Close())
	require.False(t, store.AreRecordsIntact(nil))
}
