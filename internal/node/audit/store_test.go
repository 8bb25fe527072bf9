package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

// process is a Log with its member's log store.
type process struct {
	*Log
	t     *testing.T
	store kv.Store
}

func newStore(t *testing.T) kv.Store {
	store, err := memkv.Open(memfs.New(1), "/log.db")
	require.NoError(t, err)
	return store
}

func startProcess(t *testing.T, log *Log, store kv.Store) process {
	wrapped, err := log.WrapStore(store)
	require.NoError(t, err)
	return process{log, t, wrapped}
}

// startStalledProcess returns a process whose audit disk does not answer until the test ends.
func startStalledProcess(t *testing.T, config Config, store kv.Store) process {
	ended := make(chan struct{})
	log := openWithWriter(config, func([]byte) (int, error) {
		<-ended
		return 0, syscall.EIO
	})
	t.Cleanup(log.Close)
	t.Cleanup(func() { close(ended) })
	return startProcess(t, log, store)
}

// storeSnapshot stands for a commit after which a restart cannot derive the earlier changes.
func (p process) storeSnapshot() {
	require.NoError(p.t, p.store.Commit([]kv.Write{{Key: []byte("snapshot"), Value: []byte{1}}}))
}

func countRows(t *testing.T, store kv.Store) (rowCount int) {
	require.NoError(t, store.Scan(buildRowKey(0), buildRowKey(math.MaxUint64), func(_, _ []byte) bool { rowCount++; return true }))
	return rowCount
}

// listLines returns the given fields of each line of a file, joined by spaces.
func listLines(t *testing.T, directory, pattern string, fields ...string) (lines []string) {
	for line := range strings.Lines(readFiles(t, directory, pattern)) {
		var record map[string]json.RawMessage
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		var values []string
		for _, field := range fields {
			if record[field] != nil {
				values = append(values, strings.Trim(string(record[field]), `"`))
			}
		}
		lines = append(lines, strings.Join(values, " "))
	}
	return lines
}

func newTopology(version uint64, shardSize int) *topology.Topology {
	return &topology.Topology{ClusterID: "test", Version: version, Settings: topology.Settings{ShardSize: shardSize}}
}

func TestChangeSurvivesACrashWhileTheAuditDiskStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, store := newConfig(t.TempDir()), newStore(t)
		stalled := startStalledProcess(t, config, store)
		for _, logIndex := range []uint64{5, 6} {
			stalled.AppendKeyChanges(logIndex, testChanges, false)
			time.Sleep(time.Minute)
			stalled.storeSnapshot()
		}
		require.Equal(t, 2*time.Minute, stalled.GetChangeDelay())

		// The second start follows a crash before the deletion of the rows.
		var restarted process
		for range 2 {
			restarted = startProcess(t, Open(config), store)
			restarted.AppendKeyChanges(6, testChanges, true)
			restarted.AppendKeyChanges(7, testChanges, true)
			restarted.Close()
			for _, name := range []string{FileName, ChangeFileName} {
				require.Equal(t, []string{"1 5", "2 6", "3 7"}, listLines(t, config.Directory, name, "sequence", "log_index"))
			}
		}
		require.Equal(t, 2, countRows(t, store))
		restarted.storeSnapshot()
		require.Zero(t, countRows(t, store))
	})
}

func TestReversedTopologyChangeSurvivesACrash(t *testing.T) {
	for _, stallTime := range []time.Duration{0, time.Minute} {
		for _, isReversalCommitted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				config, store := newConfig(t.TempDir()), newStore(t)
				stalled := startStalledProcess(t, config, store)
				stalled.AppendTopology(&topology.Signed{Topology: newTopology(2, 77)})
				time.Sleep(stallTime)
				// This commit stores the reversal, before or after the log learns of it.
				if isReversalCommitted {
					stalled.AppendTopology(&topology.Signed{Topology: newTopology(3, 0)})
				}
				stalled.storeSnapshot()

				for range 2 {
					restarted := startProcess(t, Open(config), store)
					restarted.AppendTopology(&topology.Signed{Topology: newTopology(3, 0)})
					restarted.Close()
					require.Equal(t, []string{"2 77", "3 0"}, listLines(t, config.Directory, OrderFileName, "topology_version", "new"))
				}
			})
		}
	}
}

func TestReopenedStoreGetsEachWaitingChangeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, store := newConfig(t.TempDir()), newStore(t)
		stalled := startStalledProcess(t, config, store)
		stalled.AppendKeyChanges(5, testChanges, false)
		stalled.storeSnapshot()
		stalled.AppendKeyChanges(6, testChanges, false)
		// The node reopens its store, and then replaces it with an empty one.
		for _, store = range []kv.Store{store, newStore(t)} {
			startProcess(t, stalled.Log, store).storeSnapshot()
			require.Equal(t, 2, countRows(t, store))
		}
		startProcess(t, Open(config), store).Close()
		require.Equal(t, []string{"5", "6"}, listLines(t, config.Directory, ChangeFileName, "log_index"))
	})
}

func TestChangeIsWrittenOnceWhenAFullDiskHasSpaceAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(t.TempDir())
		log := Open(config)
		defer log.Close()
		var hasSpace atomic.Bool
		log.allLines.openFile = func(path string) (appendableFile, error) {
			if !hasSpace.Load() {
				return nil, errors.Join(syscall.ENOSPC, os.WriteFile(path, []byte(`{"v":2,"ti`), 0o600))
			}
			return openForAppending(path)
		}
		log.AppendKeyChanges(5, testChanges, false)
		time.Sleep(time.Minute)
		hasSpace.Store(true)
		time.Sleep(time.Second)
		require.Equal(t, []string{"5", "5"}, listLines(t, config.Directory, "*.jsonl", "log_index"))
		require.Zero(t, log.GetDroppedCount()+uint64(log.GetChangeDelay()))
	})
}

func TestMissingChangesAreMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, store := newConfig(t.TempDir()), newStore(t)
		stalled := startStalledProcess(t, config, store)
		stalled.AppendRejoin(4)
		stalled.queuedChangeCount = maxQueuedChanges
		stalled.AppendKeyChanges(5, testChanges, false)
		stalled.AppendKeyChanges(6, []groupstate.KeyChange{testChanges[0], testChanges[0]}, false)
		stalled.AppendTopology(&topology.Signed{Topology: newTopology(2, 77)})
		stalled.storeSnapshot()
		require.EqualValues(t, 3, stalled.GetDroppedCount())

		startProcess(t, Open(config), store).Close()
		require.Equal(t, []string{"1 skip_changes rejoin 4", "2 skip_changes full_queue 5", "6 change_topology"},
			listLines(t, config.Directory, FileName, "sequence", "event", "cause", "log_index"))
	})
}

func TestSpoolAndCursorOfAnEarlierReleaseAreRead(t *testing.T) {
	config := newConfig(t.TempDir())
	config.SpoolPath = filepath.Join(t.TempDir(), "audit-spool.json")
	encodeTopology := func(value *topology.Topology) []byte {
		data, err := json.Marshal(value)
		require.NoError(t, err)
		return data
	}
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, topologyFileName), encodeTopology(config.Topology), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, logIndexFileName), fmt.Appendf(nil, "%20d", 4), 0o600))
	const start = `"v":2,"time":"2026-01-01T00:00:00Z","event":`
	spool := fmt.Appendf(nil, `{"lines":[{"key":{%[1]s"enable_key","log_index":4}},{"key":{%[1]s"disable_key","log_index":5}},`+
		`{"topology":{%[1]s"change_topology","topology_version":2,"field":"settings.shard_size","old":0,"new":77}}],"topology":%s}`, start, encodeTopology(newTopology(2, 77)))
	// The second start follows a power cut that has undone the removal of the spool.
	for range 2 {
		require.NoError(t, os.WriteFile(config.SpoolPath, spool, 0o600))
		started := startProcess(t, Open(config), newStore(t))
		started.AppendTopology(&topology.Signed{Topology: newTopology(2, 77)})
		started.AppendKeyChanges(5, testChanges, true)
		started.Close()
		require.Equal(t, []string{"disable_key 5", "change_topology 77"}, listLines(t, config.Directory, FileName, "event", "log_index", "new"))
		require.NoFileExists(t, config.SpoolPath)
	}
}
