package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The files that hold the fields of a cursor.
const (
	// logIndexFileName has logIndex and sequence in decimal. Earlier releases wrote only the first.
	logIndexFileName = ".last-log-index"
	topologyFileName = ".last-topology"
)

// numberWidth is the size of each number in logIndexFileName. storeNumbers leaves the bytes after both as they are, so they do not count.
const numberWidth = 20

// cursor is the end of the recorded changes. It is stored after the sync of their lines, so a
// process that restarts records the changes that a crash lost, and repeats few others.
type cursor struct {
	logIndex, sequence uint64
	topology           *topology.Topology
}

// loadCursor starts at initial for a directory without a valid cursor of that cluster.
func loadCursor(directory string, initial *topology.Topology) (c cursor, isStored bool) {
	data, err := os.ReadFile(filepath.Join(directory, topologyFileName))
	if err != nil || json.Unmarshal(data, &c.topology) != nil || c.topology == nil || c.topology.ClusterID != initial.ClusterID {
		return cursor{topology: initial}, false
	}
	// A missing number is 0, which at worst repeats lines.
	data, _ = os.ReadFile(filepath.Join(directory, logIndexFileName))
	_, _ = fmt.Sscan(string(data[:min(len(data), 2*numberWidth+1)]), &c.logIndex, &c.sequence)
	return c, true
}

// storeCursor requires fileMutex.
func (l *Log) storeCursor(next cursor) error {
	if next == l.storedCursor {
		return nil
	}
	topologyPath := filepath.Join(l.directory, topologyFileName)
	_, err := os.Stat(topologyPath)
	if errors.Is(err, fs.ErrNotExist) || next.topology != l.storedCursor.topology {
		data, _ := json.Marshal(next.topology) // A topology always encodes.
		err = errors.Join(l.fileSystem.MakeDirectory(l.directory), vfs.ReplaceFile(l.fileSystem, topologyPath, data))
	}
	if err == nil {
		err = l.storeNumbers(next)
	}
	if err == nil {
		l.storedCursor = next
	}
	return err
}

// storeNumbers overwrites numbers of fixed width, which takes one sync and never leaves the file empty.
func (l *Log) storeNumbers(next cursor) error {
	path, data := filepath.Join(l.directory, logIndexFileName), fmt.Appendf(nil, "%*d %*d", numberWidth, next.logIndex, numberWidth, next.sequence)
	file, err := l.fileSystem.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return vfs.ReplaceFile(l.fileSystem, path, data)
	} else if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
