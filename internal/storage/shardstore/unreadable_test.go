package shardstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// A crash within Save has left two keys, and the device cannot read one block at the next start.
func TestUnreadableBlockAfterAnInterruptedSaveLosesNoShare(t *testing.T) {
	const firstShardBlock = 6
	original, _ := createMemoryStore(t)
	keystorePath := keystoreDirectory + "/" + keystore.FileName
	for _, bad := range []struct {
		path       string
		blockIndex int
	}{{keystorePath, firstShardBlock}, {keystorePath, firstShardBlock + 1}, {dataDirectory + "/" + GetFileName(0), 1}} {
		for step, isSaved := 0, false; !isSaved; step++ {
			fileSystem := original.Clone()
			store := reopenStore(t, fileSystem)
			fileSystem.ScheduleKill(step)
			isSaved = store.Save(0, makeShard(0, 2)) == nil
			require.NoError(t, fileSystem.MarkUnreadable(bad.path, bad.blockIndex))
			store = reopenStore(t, fileSystem)
			if _, err := store.Load(0); err != nil {
				require.ErrorIs(t, err, vfs.ErrUnreadable)
			}
			fileSystem.ClearUnreadable()
			epoch := loadEpoch(t, store, 0)
			require.True(t, epoch == 2 || epoch == 1 && !isSaved, "%v at step %d: epoch %d", bad, step, epoch)
			require.Equal(t, 1, store.keys.CountUsedSlots(0), "%v at step %d: the other key is erased", bad, step)
		}
	}
}

func TestUnreadableDirectoryIsNotAdopted(t *testing.T) {
	fileSystem, _ := createMemoryStore(t)
	for _, name := range []string{identityFileName, GetFileName(0), GetFileName(1)} {
		require.NoError(t, fileSystem.MarkUnreadable(dataDirectory+"/"+name, 0))
	}
	fileSystem.Restart()
	_, err := openStore(fileSystem, "")
	require.ErrorIs(t, err, vfs.ErrUnreadable)
}
