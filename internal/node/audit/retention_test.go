package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// readFiles returns the content of the files in directory that match pattern, in the order of their names.
func readFiles(t *testing.T, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	var content strings.Builder
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		content.Write(data)
	}
	return content.String()
}

// appendSignRecords writes recordCount lines of about 550 bytes.
func appendSignRecords(log *Log, recordCount int) {
	longRecord := testRecord
	longRecord.RequestID = strings.Repeat("r", 10*maxTextSize)
	for range recordCount {
		log.AppendRecord(longRecord)
	}
	log.Flush()
}

func newSmallConfig(t *testing.T) Config {
	config := newConfig(t.TempDir())
	config.MaxFileMiB, config.MaxFileCount = 1, 2
	return config
}

func TestSigningDeletesNoChangeOrOrder(t *testing.T) {
	config := newSmallConfig(t)
	log := Open(config)
	log.AppendTopology(&topology.Signed{Topology: &topology.Topology{ClusterID: "test", Version: 2, Settings: topology.Settings{ShardSize: 8}}})
	log.AppendKeyChanges(5, testChanges, false)
	appendSignRecords(log, 9000)
	log.Close()
	require.Zero(t, strings.Count(readFiles(t, config.Directory, "audit*"), "log_index"))
	content := readFiles(t, config.Directory, "*.jsonl")
	require.Equal(t, 1, strings.Count(content, `"log_index":5,`))
	require.Equal(t, 1, strings.Count(content, "settings.shard_size"))
}

func TestFilesOfEarlierReleasesStayAndDisplaceNoLine(t *testing.T) {
	config := newSmallConfig(t)
	const earlierLine = `{"v":2,"time":"2026-01-01T00:00:00Z","event":"start_recovery"}` + "\n"
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, FileName), []byte(earlierLine), 0o600))
	// The clock was a year ahead when these were rotated.
	for day := range 7 {
		name := fmt.Sprintf("audit-%s.jsonl", time.Now().AddDate(1, 0, day).UTC().Format("2006-01-02T15-04-05.000"))
		require.NoError(t, os.WriteFile(filepath.Join(config.Directory, name), []byte(earlierLine), 0o600))
	}
	log := Open(config)
	defer log.Close()
	appendSignRecords(log, 3000)
	require.Equal(t, 3000, strings.Count(readFiles(t, config.Directory, "audit*"), `"event":"sign"`))
	appendSignRecords(log, 9000)
	require.Equal(t, 8, strings.Count(readFiles(t, config.Directory, "audit*"), earlierLine))
}

func TestDeletedLinesAreCountedAndNumbersNeverRepeat(t *testing.T) {
	config := newSmallConfig(t)
	log := Open(config)
	appendSignRecords(log, 9000)
	log.Close()
	content, deletedCount := readFiles(t, config.Directory, "audit*"), log.GetDeletedCounts()["audit"]
	require.Positive(t, deletedCount)
	require.EqualValues(t, 9000-deletedCount, strings.Count(content, "\n"))
	require.Contains(t, content[:maxHeaderSize], fmt.Sprintf(`"sequence":%d,`, deletedCount+1))

	listNumbers := func() []uint64 {
		numbers, err := log.allLines.listNumbers()
		require.NoError(t, err)
		require.Len(t, numbers, 1)
		return numbers
	}
	// A tool moves the rotated file away.
	number := listNumbers()[0]
	require.NoError(t, os.Remove(log.allLines.getRotatedPath(number)))
	log = Open(config)
	appendSignRecords(log, 2000)
	log.Close()
	require.Greater(t, listNumbers()[0], number)
}

func TestChangesOfKeysDeleteNoOrder(t *testing.T) {
	config := newSmallConfig(t)
	config.MaxChangeFileCount = 2
	log := Open(config)
	log.AppendTopology(&topology.Signed{Topology: &topology.Topology{ClusterID: "test", Version: 2, Settings: topology.Settings{ShardSize: 8}}})
	const changeCount = 20000
	for logIndex := range uint64(changeCount) {
		log.AppendKeyChanges(logIndex+1, testChanges, false)
	}
	log.Close()
	require.Contains(t, readFiles(t, config.Directory, OrderFileName), "settings.shard_size")
	deletedCount := log.GetDeletedCounts()["changes"]
	require.Positive(t, deletedCount)
	require.EqualValues(t, changeCount-deletedCount, strings.Count(readFiles(t, config.Directory, "changes*"), "\n"))
}
