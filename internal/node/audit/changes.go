package audit

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// The files that hold the fields of a cursor, in JSON.
const (
	logIndexFileName = ".last-log-index"
	topologyFileName = ".last-topology"
)

// cursor is the end of the recorded changes. It is stored after their lines, so a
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
	writeField := func(name string, value any) error {
		data, _ := json.Marshal(value) // A number and a topology always encode.
		return os.WriteFile(filepath.Join(l.directory, name), data, 0o600)
	}
	_, err := os.Stat(filepath.Join(l.directory, topologyFileName))
	if errors.Is(err, fs.ErrNotExist) || next.topology != l.storedCursor.topology {
		err = errors.Join(os.MkdirAll(l.directory, 0o700), writeField(topologyFileName, next.topology))
	}
	if err = errors.Join(err, writeField(logIndexFileName, next.logIndex)); err != nil {
		l.errorLog.Do(func() {
			l.logger.Error("cannot store the cursor of the audit log; a restart may repeat records", "error", err)
		})
		return
	}
	l.storedCursor = next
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
		l.cursor.logIndex = logIndex
		l.enqueueChanges(lines)
	}
}

// AppendTopology queues the differences from the last recorded topology without blocking.
func (l *Log) AppendTopology(next *topology.Topology) {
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
	defer l.queueMutex.Unlock()
	l.cursor.topology = previous
	l.enqueueChanges(lines)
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
