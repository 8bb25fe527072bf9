package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// spoolContent is the JSON form of the file in which release 9fe3d9d kept the changes that waited for the audit disk.
type spoolContent struct {
	// Lines has one field in each element that is not nil.
	Lines []struct {
		Key      *keyLine      `json:"key"`
		Topology *topologyLine `json:"topology"`
	} `json:"lines"`
	// Topology is the result of the topology lines.
	Topology *topology.Topology `json:"topology"`
}

// loadSpool queues the lines of a spool that the cursor does not include.
func (l *Log) loadSpool() {
	data, err := os.ReadFile(l.spoolPath)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var spooled spoolContent
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.UseNumber()
		err = decoder.Decode(&spooled)
	}
	if err != nil {
		l.logger.Error("cannot read the spooled lines of the audit log", "path", l.spoolPath, "error", err)
		return
	}
	recorded := l.getCursor()
	logIndex := recorded.logIndex
	var keyLines, topologyLines []changeLine
	for _, line := range spooled.Lines {
		if line.Key != nil && line.Key.LogIndex > recorded.logIndex {
			keyLines, logIndex = append(keyLines, line.Key), line.Key.LogIndex
		} else if line.Topology != nil && line.Topology.Change.Version > recorded.topology.Version {
			topologyLines = append(topologyLines, line.Topology)
		}
	}
	l.enqueueChanges(keyLines, logIndex, nil)
	if len(topologyLines) > 0 && spooled.Topology != nil && spooled.Topology.ClusterID == recorded.topology.ClusterID {
		l.enqueueChanges(topologyLines, logIndex, spooled.Topology)
	}
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	l.isSpoolQueued = true
}

// removeSpool requires that the spool's lines are synced.
func (l *Log) removeSpool() {
	if l.fileSystem.Remove(l.spoolPath) == nil {
		l.queueMutex.Lock()
		defer l.queueMutex.Unlock()
		l.isSpoolQueued = false
	}
}
