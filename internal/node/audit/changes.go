package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The files that hold the fields of a cursor, in JSON.
const (
	logIndexFileName = ".last-log-index"
	topologyFileName = ".last-topology"
)

// cursor is the end of the recorded changes. It is stored after the sync of their lines, so a
// process that restarts records the changes that a crash lost, and repeats few others.
type cursor struct {
	logIndex uint64
	topology *topology.Topology
}

// loadCursor starts at initial for a directory without a valid cursor of that cluster.
func loadCursor(directory string, initial *topology.Topology) (c cursor, isStored bool) {
	readField := func(name string, value any) bool {
		data, err := os.ReadFile(filepath.Join(directory, name))
		return err == nil && json.Unmarshal(data, value) == nil
	}
	if !readField(topologyFileName, &c.topology) || c.topology == nil || c.topology.ClusterID != initial.ClusterID {
		return cursor{topology: initial}, false
	}
	readField(logIndexFileName, &c.logIndex)
	return c, true
}

// storeCursor requires fileMutex.
func (l *Log) storeCursor(next cursor) {
	topologyPath := filepath.Join(l.directory, topologyFileName)
	_, err := os.Stat(topologyPath)
	if errors.Is(err, fs.ErrNotExist) || next.topology != l.storedCursor.topology {
		data, _ := json.Marshal(next.topology) // A topology always encodes.
		err = errors.Join(l.fileSystem.MakeDirectory(l.directory), vfs.ReplaceFile(l.fileSystem, topologyPath, data))
	}
	if err = errors.Join(err, l.storeLogIndex(next.logIndex)); err != nil {
		l.errorLog.Do(func() {
			l.logger.Error("cannot store the cursor of the audit log; a restart may repeat records", "error", err)
		})
		return
	}
	l.storedCursor = next
}

// storeLogIndex overwrites a number of fixed width, which takes one sync and never leaves the file empty.
func (l *Log) storeLogIndex(logIndex uint64) error {
	path, data := filepath.Join(l.directory, logIndexFileName), fmt.Appendf(nil, "%20d", logIndex)
	file, err := l.fileSystem.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return vfs.ReplaceFile(l.fileSystem, path, data)
	} else if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

// AppendKeyChanges queues the changes of one log entry without blocking. It
// skips an entry that a starting member replays, unless the log lacks it.
func (l *Log) AppendKeyChanges(logIndex uint64, changes []groupstate.KeyChange, isReplay bool) {
	var lines []any
	for _, change := range changes {
		lines = appendKeyLines(lines, logIndex, change)
	}
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if !isReplay || logIndex > l.cursor.logIndex {
		// The index can decrease after a recovery order.
		l.cursor.logIndex, l.spool.coveredIndex = logIndex, min(l.spool.coveredIndex, logIndex-1)
		if l.firstQueued.logIndex == 0 {
			l.firstQueued = unsyncedEntry{logIndex, time.Now()}
		}
		l.enqueueChanges(lines)
	}
}

// AppendTopology queues the differences from the last recorded topology without waiting for the audit disk.
// A process calls it before AppendKeyChanges, once it has locked the node's stores.
func (l *Log) AppendTopology(next *topology.Topology) {
	l.spool.loadOnce.Do(l.loadSpool)
	// Only the control plane's goroutine changes the cursor, and signing must not wait for the comparison.
	l.queueMutex.Lock()
	previous := l.cursor.topology
	l.queueMutex.Unlock()
	var lines []any
	if next.Version >= previous.Version {
		for _, difference := range topology.ListDifferences(previous, next) {
			lines = append(lines, topologyLine{newHeader(eventChangeTopology, time.Now()), next.Version, difference})
		}
		previous = next
	}
	l.queueMutex.Lock()
	hasUnflushedChange := slices.ContainsFunc(l.flushingLines, isTopologyLine) || slices.ContainsFunc(l.changeLines, isTopologyLine)
	l.cursor.topology = previous
	l.enqueueChanges(lines)
	l.queueMutex.Unlock()
	if len(lines) == 0 || l.spool.path == "" {
		return
	}
	if hasUnflushedChange {
		// The member stores next after this call, and a restart could then no longer derive the earlier change.
		l.writeSpool()
	} else {
		time.AfterFunc(topologySpoolDelay, func() { l.writeSpool() })
	}
}

func isTopologyLine(line any) bool {
	_, isTopology := line.(topologyLine)
	return isTopology
}

// enqueueChanges requires queueMutex.
func (l *Log) enqueueChanges(lines []any) {
	if l.isClosed || len(l.changeLines) >= maxQueuedChanges {
		l.droppedCount.Add(uint64(len(lines)))
		return
	}
	l.changeLines = append(l.changeLines, lines...)
	l.scheduleFlush()
}
