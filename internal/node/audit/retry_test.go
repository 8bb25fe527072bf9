package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// unsyncableFile accepts each write, as the page cache of a failed device does.
type unsyncableFile struct{ appendableFile }

func (unsyncableFile) Sync() error { return syscall.EIO }

func openUnsyncable(path string) (appendableFile, error) {
	file, err := openForAppending(path)
	return unsyncableFile{file}, err
}

func TestFailingSyncDeletesAndRepeatsNoChange(t *testing.T) {
	// With the second count, both files are nearly full, so the first attempt rotates.
	for _, durableCount := range []int{100, 8500} {
		synctest.Test(t, func(t *testing.T) {
			const waitingCount = 1500
			config := newConfig(t.TempDir())
			config.MaxFileMiB, config.MaxChangeFileCount = 1, 2
			log := Open(config)
			defer log.Close()
			appendChanges := func(firstIndex, count int) {
				for logIndex := range count {
					log.AppendKeyChanges(uint64(firstIndex+logIndex), testChanges, false)
				}
				log.Flush()
			}
			appendChanges(1, durableCount)
			durable := readFiles(t, config.Directory, "changes*")
			require.Equal(t, durableCount, strings.Count(durable, "\n"))

			log.replaceOpenFile(openUnsyncable)
			appendChanges(durableCount+1, waitingCount)
			for range 20 {
				log.Flush()
			}
			require.True(t, durable == readFiles(t, config.Directory, "changes*"), "the failed attempts have changed the files")

			log.replaceOpenFile(openForAppending)
			log.Flush()
			deletedCount := int(log.GetDeletedCounts()["changes"])
			logIndexes := listLines(t, config.Directory, "changes*", "log_index")
			require.Len(t, logIndexes, durableCount+waitingCount-deletedCount)
			for i, logIndex := range logIndexes {
				require.Equal(t, fmt.Sprint(deletedCount+i+1), logIndex)
			}
			paths, err := filepath.Glob(filepath.Join(config.Directory, "changes*"))
			require.NoError(t, err)
			require.LessOrEqual(t, len(paths), config.MaxChangeFileCount)
		})
	}
}

func TestSignLinesThatCannotBeSyncedDeleteNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newSmallConfig(t)
		log := Open(config)
		defer log.Close()
		appendSignRecords(log, 3000)
		earlier := readFiles(t, config.Directory, "audit*")
		log.replaceOpenFile(openUnsyncable)
		appendSignRecords(log, 9000)
		content := readFiles(t, config.Directory, "audit*")
		require.True(t, strings.HasPrefix(content, earlier), "the earlier lines were deleted")
		require.EqualValues(t, 12000-log.GetDroppedCount(), strings.Count(content, "\n"))
	})
}

func TestRollbackSparesAFileThatAToolHasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(t.TempDir())
		log := Open(config)
		defer log.Close()
		log.AppendKeyChanges(1, testChanges, false)
		log.Flush()
		path := log.keyLines.getPath()
		replacement := strings.Repeat(readFiles(t, config.Directory, ChangeFileName), 3)
		log.keyLines.openFile = func(string) (appendableFile, error) {
			require.NoError(t, os.Rename(path, path+".1"))
			require.NoError(t, os.WriteFile(path, []byte(replacement), 0o600))
			log.keyLines.openFile = openForAppending
			return nil, syscall.EIO
		}
		log.AppendKeyChanges(2, testChanges, false)
		log.Flush()
		log.Flush()
		require.Equal(t, []string{"1", "1", "1", "2"}, listLines(t, config.Directory, ChangeFileName, "log_index"))
	})
}
