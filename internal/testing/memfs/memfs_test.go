package memfs_test

import (
	"bytes"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

const filePath = "/data/file"

var (
	oldData = bytes.Repeat([]byte{1}, 3*vfs.BlockSize)
	newData = bytes.Repeat([]byte{2}, vfs.BlockSize)
)

// createOverwrittenFile stores oldData and overwrites its second block without a sync.
func createOverwrittenFile(t *testing.T, seed uint64) (*memfs.FS, vfs.File) {
	fileSystem := memfs.New(seed)
	require.NoError(t, fileSystem.MakeDirectory("/data"))
	require.NoError(t, vfs.ReplaceFile(fileSystem, filePath, oldData))
	file, err := fileSystem.OpenFile(filePath)
	require.NoError(t, err)
	_, err = file.WriteAt(newData, vfs.BlockSize)
	require.NoError(t, err)
	return fileSystem, file
}

func readSecondBlock(t *testing.T, fileSystem *memfs.FS) []byte {
	data, err := vfs.ReadFile(fileSystem, filePath, 1<<20)
	require.NoError(t, err)
	require.Equal(t, oldData[:vfs.BlockSize], data[:vfs.BlockSize])
	require.Equal(t, oldData[2*vfs.BlockSize:], data[2*vfs.BlockSize:])
	return data[vfs.BlockSize : 2*vfs.BlockSize]
}

func cyclePower(fileSystem *memfs.FS) {
	fileSystem.CutPower()
	fileSystem.Restart()
}

func TestPowerLossKeepsLosesOrTearsOnlyUnsyncedBlocks(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(50) {
		fileSystem, _ := createOverwrittenFile(t, seed)
		replay := fileSystem.Clone()
		cyclePower(fileSystem)
		cyclePower(replay)
		block := readSecondBlock(t, fileSystem)
		require.Equal(t, block, readSecondBlock(t, replay), "seed %d does not replay", seed)
		switch oldCount, newCount := bytes.Count(block, []byte{1}), bytes.Count(block, []byte{2}); vfs.BlockSize {
		case oldCount:
			outcomes["lost"] = true
		case newCount:
			outcomes["kept"] = true
		case oldCount + newCount:
			outcomes["mixed"] = true
		default:
			outcomes["random"] = true
		}
	}
	require.Len(t, outcomes, 4)
}

func TestPowerLossCanLoseUnsyncedRename(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(20) {
		fileSystem, _ := createOverwrittenFile(t, seed)
		require.NoError(t, fileSystem.Rename(filePath, "/data/renamed"))
		cyclePower(fileSystem)
		names, err := fileSystem.ListDirectory("/data")
		require.NoError(t, err)
		require.Len(t, names, 1)
		outcomes[names[0]] = true
	}
	require.Len(t, outcomes, 2)
}

func TestFailedSyncLosesWritesThatReadsStillReturn(t *testing.T) {
	lostCount := 0
	for seed := range uint64(20) {
		fileSystem, file := createOverwrittenFile(t, seed)
		fileSystem.ScheduleError(0, syscall.EIO)
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.NoError(t, file.Sync())
		require.Equal(t, newData, readSecondBlock(t, fileSystem))
		require.NoError(t, vfs.Reload(file))
		reloaded := readSecondBlock(t, fileSystem)
		cyclePower(fileSystem)
		require.Equal(t, reloaded, readSecondBlock(t, fileSystem))
		if !bytes.Equal(reloaded, newData) {
			lostCount++
		}
	}
	require.Positive(t, lostCount)
}

func TestKillKeepsCacheAndInvalidatesHandles(t *testing.T) {
	fileSystem, file := createOverwrittenFile(t, 1)
	_, err := fileSystem.Lock("/data")
	require.NoError(t, err)
	fileSystem.ScheduleKill(0)
	require.ErrorIs(t, file.Sync(), memfs.ErrKilled)
	fileSystem.Restart()
	require.ErrorIs(t, file.Sync(), fs.ErrClosed)
	require.Equal(t, newData, readSecondBlock(t, fileSystem))
	_, err = fileSystem.Lock("/data")
	require.NoError(t, err)
}

func TestFullDiskAllowsOnlyOverwrites(t *testing.T) {
	fileSystem, file := createOverwrittenFile(t, 1)
	fileSystem.SetFull(true)
	_, err := file.WriteAt(newData, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(newData, int64(len(oldData)))
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = fileSystem.CreateFile("/data/second")
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestRestoredDirectoryIsDurable(t *testing.T) {
	fileSystem, _ := createOverwrittenFile(t, 1)
	snapshot := fileSystem.Clone()
	fileSystem.RemoveDirectory("/data")
	_, err := fileSystem.OpenFile(filePath)
	require.ErrorIs(t, err, fs.ErrNotExist)

	fileSystem.RestoreDirectory(snapshot, "/data")
	cyclePower(fileSystem)
	require.Equal(t, newData, readSecondBlock(t, fileSystem))
}

func TestWriteHistoryKeepsReplacedData(t *testing.T) {
	fileSystem := memfs.New(1)
	fileSystem.RecordWrites()
	require.NoError(t, vfs.ReplaceFile(fileSystem, "/file", oldData))
	require.NoError(t, vfs.ReplaceFile(fileSystem, "/file", newData))
	require.Equal(t, []memfs.WriteRecord{{Path: "/file.tmp", Data: oldData}, {Path: "/file.tmp", Data: newData}}, fileSystem.GetWriteHistory())
}
