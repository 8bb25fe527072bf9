package shardstore

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

func saveSecondEpoch(fileSystem *memfs.FS) {
	if store, err := openStore(fileSystem, ""); err == nil {
		_ = store.Save(0, makeShard(0, 2))
	}
}

// verifyRecovery checks that store has shard at acknowledgedEpoch or the next epoch,
// that this state survives a power loss, and that no other epoch is readable.
func verifyRecovery(t *testing.T, fileSystem *memfs.FS, store *Store, shard uint32, acknowledgedEpoch uint64, description any) uint64 {
	epoch := loadEpoch(t, store, shard)
	require.Contains(t, []uint64{acknowledgedEpoch, acknowledgedEpoch + 1}, epoch, description)
	if epoch > 0 {
		require.Equal(t, []uint64{epoch}, findEpochsInHistory(t, fileSystem, shard), description)
	}
	device := fileSystem.Clone()
	device.CutPower()
	store = reopenStore(t, device)
	require.Equal(t, epoch, loadEpoch(t, store, shard), description)
	require.EqualValues(t, 1, loadEpoch(t, store, 1), description)
	return epoch
}

// The workload creates shard 2 and replaces it twice, so that each keystore slot
// is allocated, erased and reused.
func TestSaveSurvivesEveryFault(t *testing.T) {
	original, _ := createMemoryStore(t)
	var acknowledgedEpoch uint64
	rolledForwardCount := 0
	runCount := original.ExploreFaults(8, func(fileSystem *memfs.FS) {
		acknowledgedEpoch = 0
		store, err := openStore(fileSystem, "")
		for err == nil && acknowledgedEpoch < 3 {
			if err = store.Save(2, makeShard(2, acknowledgedEpoch+1)); err == nil {
				acknowledgedEpoch++
			}
		}
	}, func(fileSystem *memfs.FS, fault memfs.FaultCase) {
		fileSystem.SetFull(fault.Fault == memfs.DiskFull)
		store := reopenStore(t, fileSystem)
		epoch := verifyRecovery(t, fileSystem, store, 2, acknowledgedEpoch, fault)
		rolledForwardCount += int(epoch - acknowledgedEpoch)
		fileSystem.SetFull(false)
		require.NoError(t, store.Save(2, makeShard(2, 5)), fault)
		require.Equal(t, []uint64{5}, findEpochsInHistory(t, fileSystem, 2), fault)
	})
	t.Logf("%d runs, %d rolled forward", runCount, rolledForwardCount)
	require.Greater(t, rolledForwardCount, runCount/10)
}

func TestRecoverySurvivesEverySecondFault(t *testing.T) {
	original, _ := createMemoryStore(t)
	runCount := 0
	original.ExploreFaults(2, saveSecondEpoch, func(interrupted *memfs.FS, firstFault memfs.FaultCase) {
		// ENOSPC takes the same path as EIO.
		if firstFault.Fault == memfs.DiskFull || interrupted.GetOperationCount(memfs.Write) == 0 {
			return
		}
		runCount += interrupted.ExploreFaults(1, func(fileSystem *memfs.FS) {
			_, _ = openStore(fileSystem, "")
		}, func(fileSystem *memfs.FS, secondFault memfs.FaultCase) {
			verifyRecovery(t, fileSystem, reopenStore(t, fileSystem), 0, 1, firstFault.String()+", then "+secondFault.String())
		})
	})
	t.Logf("%d runs", runCount)
	require.Greater(t, runCount, 1000)
}

func TestStoreRecoversFromErrorsWithoutReopen(t *testing.T) {
	original, _ := createMemoryStore(t)
	failedCount := 0
	for seed := range uint64(6) {
		for step := range 9 {
			for retryStep := 0; ; retryStep++ {
				fileSystem := original.Clone()
				fileSystem.SetSeed(seed)
				store := reopenStore(t, fileSystem)
				fileSystem.ScheduleError(step, syscall.EIO)
				require.ErrorIs(t, store.Save(0, makeShard(0, 2)), syscall.EIO)
				fileSystem.ScheduleError(retryStep, syscall.EIO)
				err := store.Save(0, makeShard(0, 2))
				if err == nil {
					require.Equal(t, []uint64{2}, findEpochsInHistory(t, fileSystem, 0))
					break
				}
				require.True(t, errors.Is(err, syscall.EIO) && !errors.Is(err, ErrCorrupt), err)
				verifyRecovery(t, fileSystem, store, 0, 1, []any{seed, step, retryStep})
				failedCount++
			}
		}
	}
	require.Greater(t, failedCount, 500)
}

func TestFirstOpenSurvivesEveryFault(t *testing.T) {
	original, _ := createMemoryStore(t)
	original.RemoveDirectory(dataDirectory)
	original.ExploreFaults(4, func(fileSystem *memfs.FS) {
		_, _ = openStore(fileSystem, "")
	}, func(fileSystem *memfs.FS, fault memfs.FaultCase) {
		require.Empty(t, listShards(t, reopenStore(t, fileSystem)), fault)
		fileSystem.CutPower()
		fileSystem.Restart()
		_, err := Open(fileSystem, dataDirectory, nil, []byte("another identity"))
		require.ErrorIs(t, err, ErrIdentityMismatch, fault)
	})
}
