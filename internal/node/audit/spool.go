package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// topologySpoolDelay is the time after which unflushed topology lines are spooled. A restart
// compares only the newest topology with the cursor, so it would miss a change that was reversed.
const topologySpoolDelay = time.Second

// spoolContent is the JSON form of the spool. Topology is the result of the topology lines.
type spoolContent struct {
	Lines    []spooledLine      `json:"lines"`
	Topology *topology.Topology `json:"topology"`
}

// spooledLine has one field that is not nil.
type spooledLine struct {
	Key      *keyLine      `json:"key,omitempty"`
	Topology *topologyLine `json:"topology,omitempty"`
}

// spoolPosition identifies the last line of each type. A field is 0 if there is no such line.
type spoolPosition struct{ logIndex, topologyVersion uint64 }

func (c *spoolContent) findEndPosition() (end spoolPosition) {
	for _, line := range c.Lines {
		if line.Key != nil {
			end.logIndex = line.Key.LogIndex
		} else if line.Topology != nil {
			end.topologyVersion = line.Topology.TopologyVersion
		}
	}
	return end
}

// spool is a file with the change lines that wait for a stalled audit disk. A snapshot may then replace their log entries.
type spool struct {
	path     string
	loadOnce sync.Once

	// fileMutex is taken before Log.queueMutex. It guards fileEnd, which is zero without a file.
	fileMutex sync.Mutex
	fileEnd   spoolPosition

	// Log.queueMutex guards the fields below. No snapshot up to coveredIndex waits for another write.
	coveredIndex uint64
	isWriting    bool
}

// awaitSpool reports whether the spool lacks an entry up to logIndex, and if so has it written. It requires queueMutex.
func (l *Log) awaitSpool(logIndex uint64) bool {
	isNeeded := l.spool.path != "" && l.spool.coveredIndex < min(logIndex, l.cursor.logIndex)
	if isNeeded && !l.spool.isWriting {
		l.spool.isWriting = true
		go func() {
			coveredIndex := l.writeSpool()
			l.queueMutex.Lock()
			defer l.queueMutex.Unlock()
			l.spool.coveredIndex, l.spool.isWriting = coveredIndex, false
		}()
	}
	return isNeeded
}

// writeSpool stores the unflushed changes, if there are any, and returns the log index that they end at.
func (l *Log) writeSpool() uint64 {
	l.spool.fileMutex.Lock()
	defer l.spool.fileMutex.Unlock()
	l.queueMutex.Lock()
	flushing, queued, covered := l.flushingLines, l.changeLines, l.cursor
	l.queueMutex.Unlock()
	content := spoolContent{Topology: covered.topology}
	for _, line := range slices.Concat(flushing, queued) {
		switch line := line.(type) {
		case keyLine:
			content.Lines = append(content.Lines, spooledLine{Key: &line})
		case topologyLine:
			content.Lines = append(content.Lines, spooledLine{Topology: &line})
		}
	}
	// A full queue takes no new line.
	if end := content.findEndPosition(); len(content.Lines) > 0 && end != l.spool.fileEnd {
		data, _ := json.Marshal(content) // Lines and topologies always encode.
		if err := vfs.ReplaceFile(l.fileSystem, l.spool.path, data); err != nil {
			l.logger.Error("cannot spool the lines that wait for the audit log; a crash may lose them", "error", errors.Join(err, l.fileSystem.Remove(l.spool.path+vfs.TemporarySuffix)))
		} else {
			l.spool.fileEnd = end
		}
	}
	return covered.logIndex
}

// loadSpool queues the lines that an earlier process has spooled and not flushed.
func (l *Log) loadSpool() {
	l.spool.fileMutex.Lock()
	defer l.spool.fileMutex.Unlock()
	var spooled spoolContent
	data, err := os.ReadFile(l.spool.path)
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.UseNumber()
		err = decoder.Decode(&spooled)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.logger.Error("cannot read the spooled lines of the audit log", "path", l.spool.path, "error", err)
	}
	if err != nil || len(spooled.Lines) == 0 {
		return
	}
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	var lines []any
	recorded := l.cursor.topology
	hasNewerTopology := spooled.Topology != nil && spooled.Topology.ClusterID == recorded.ClusterID && spooled.Topology.Version > recorded.Version
	for _, line := range spooled.Lines {
		if line.Key != nil && line.Key.LogIndex > l.cursor.logIndex {
			lines = append(lines, *line.Key)
		} else if hasNewerTopology && line.Topology != nil && line.Topology.TopologyVersion > recorded.Version {
			lines = append(lines, *line.Topology)
		}
	}
	if hasNewerTopology {
		l.cursor.topology = spooled.Topology
	}
	l.spool.fileEnd = spooled.findEndPosition()
	l.cursor.logIndex = max(l.cursor.logIndex, l.spool.fileEnd.logIndex)
	l.enqueueChanges(lines)
}

// removeSpool removes the file if it has no line after flushed.
func (l *Log) removeSpool(flushed cursor) {
	l.spool.fileMutex.Lock()
	defer l.spool.fileMutex.Unlock()
	end := l.spool.fileEnd
	if end != (spoolPosition{}) && end.logIndex <= flushed.logIndex && end.topologyVersion <= flushed.topology.Version && l.fileSystem.Remove(l.spool.path) == nil {
		l.spool.fileEnd = spoolPosition{}
	}
}
