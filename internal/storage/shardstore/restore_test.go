package shardstore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestDamagedFileIsRestoredOnAFullDisk(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	require.NoError(t, vfs.ReplaceFile(fileSystem, store.getPath(0), make([]byte, len(readFile(t, fileSystem, store.getPath(0))))))
	fileSystem.SetFull(true)
	require.NoError(t, store.RestoreFile(0))
	fileSystem.CutPower()
	require.EqualValues(t, 1, loadEpoch(t, reopenStore(t, fileSystem), 0))
}

func TestRemovedFileIsRestoredAfterAFullDiskHasClosedTheStore(t *testing.T) {
	fileSystem, closed := createMemoryStore(t)
	require.NoError(t, fileSystem.Remove(closed.getPath(0)))
	fileSystem.SetFull(true)
	require.ErrorIs(t, closed.RestoreFile(0), syscall.ENOSPC)
	fileSystem.SetFull(false)
	store := reopenStore(t, fileSystem)
	require.NoError(t, store.RetainFiles(closed))
	require.NoError(t, store.RestoreFile(0))
	require.EqualValues(t, 1, loadEpoch(t, store, 0))
}

func TestDamagedFileIsRestoredWithTheRemovedOnes(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	require.NoError(t, vfs.ReplaceFile(fileSystem, store.getPath(0), []byte("damaged")))
	require.NoError(t, store.RestoreLostFiles(func() error { return nil }))
	require.EqualValues(t, 1, loadEpoch(t, reopenStore(t, fileSystem), 0))
}
