// Package audit records the signing requests that a node answered as a signer,
// and the changes of keys and of the topology that it applied.
//
// The log is JSON Lines in rotated files of bounded total size. No caller
// waits for it: records that the disk cannot take are dropped and counted, and
// a crash loses the last sign records. Changes are synced. The file is open only during a flush, so
// it can be renamed, truncated or removed at any time.
package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	// FileName is the current file. Rotated files carry a timestamp before the extension.
	FileName = "audit.jsonl"

	defaultMaxFileMiB   = 16
	defaultMaxFileCount = 8
	maxQueuedRecords    = 16384
	// maxQueuedChanges is separate, so that a flood of sign records displaces no change.
	maxQueuedChanges = 1 << 18
	// maxTextSize bounds the fields that an unauthenticated request chooses.
	maxTextSize = 256
	// maxWriteSize keeps each write below the smallest file size.
	maxWriteSize = 256 << 10
	// flushDelay collects records, so that a record costs no wake-up and no system call.
	flushDelay       = 250 * time.Millisecond
	errorLogInterval = time.Minute
)

// Config configures a Log. A zero limit selects the default.
type Config struct {
	// Directory belongs to the first node that uses it. Any other Node uses a subdirectory.
	Directory    string
	Node         int
	MaxFileMiB   int
	MaxFileCount int
	Logger       *slog.Logger
	// Topology is the base of the first differences in a new directory.
	Topology *topology.Topology
	// SpoolPath, unless it is empty, is a file on the volume of the member's snapshots that keeps changes while Directory stalls.
	SpoolPath string
}

type signRecord struct {
	signing.AuditRecord
	time time.Time
}

// Log is safe for concurrent use.
type Log struct {
	directory                  string
	fileSystem                 vfs.FS
	logger                     *slog.Logger
	writtenCount, droppedCount atomic.Uint64
	spool                      spool

	queueMutex  sync.Mutex
	queue       []signRecord
	changeLines []any
	// flushingLines holds the changeLines that the running flush has taken.
	flushingLines []any
	// cursor includes changeLines.
	cursor                     cursor
	firstQueued, firstFlushing unsyncedEntry
	// flushTimer is nil unless a flush is scheduled.
	flushTimer *time.Timer
	isClosed   bool

	// fileMutex is taken before queueMutex.
	fileMutex sync.Mutex
	// file opens itself at a Write after Close.
	file         io.WriteCloser
	storedCursor cursor
	errorLog     rate.Sometimes
	// Each flush reuses the memory of spareQueue and buffer.
	spareQueue []signRecord
	buffer     bytes.Buffer
	// hasFile is true if the last flush left a file.
	hasFile bool
	// hasPartialLine is true after a failed write that ended inside a line.
	hasPartialLine bool
	// isTailChecked is true once truncateTornLine has run.
	isTailChecked bool
}

// Open returns a log. The directory and the file are created at the first write.
func Open(config Config) *Log {
	if directory := selectDirectory(config.Directory, config.Node); directory != config.Directory {
		config.Logger.Warn("another node uses audit.directory; this node's audit log is in a subdirectory", "directory", directory)
		config.Directory = directory
	}
	return newLog(&lumberjack.Logger{
		Filename: filepath.Join(config.Directory, FileName),
		MaxSize:  cmp.Or(config.MaxFileMiB, defaultMaxFileMiB),
		// The library reads 0 as no limit.
		MaxBackups: max(cmp.Or(config.MaxFileCount, defaultMaxFileCount)-1, 1),
	}, config)
}

func newLog(file io.WriteCloser, config Config) *Log {
	l := &Log{directory: config.Directory, fileSystem: vfs.OS{}, file: file, logger: config.Logger, errorLog: rate.Sometimes{Interval: errorLogInterval}}
	l.spool.path = config.SpoolPath
	var isStored bool
	if l.cursor, isStored = loadCursor(config.Directory, config.Topology); isStored {
		l.storedCursor = l.cursor
	}
	return l
}

// AppendRecord queues one record without blocking.
func (l *Log) AppendRecord(answer signing.AuditRecord) {
	r := signRecord{AuditRecord: answer, time: time.Now()}
	r.CredentialID, r.RequestID = truncateText(r.CredentialID), truncateText(r.RequestID)
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if l.isClosed || len(l.queue) >= maxQueuedRecords {
		l.droppedCount.Add(1)
		return
	}
	l.queue = append(l.queue, r)
	l.scheduleFlush()
}

// scheduleFlush requires queueMutex.
func (l *Log) scheduleFlush() {
	if l.flushTimer == nil {
		l.flushTimer = time.AfterFunc(flushDelay, l.Flush)
	}
}

func truncateText(text string) string {
	if len(text) > maxTextSize {
		return strings.Clone(text[:maxTextSize])
	}
	return text
}

// GetWrittenCount returns the number of records passed to the operating system.
func (l *Log) GetWrittenCount() uint64 { return l.writtenCount.Load() }

// GetDroppedCount returns the number of records lost to a full queue or a write error.
func (l *Log) GetDroppedCount() uint64 { return l.droppedCount.Load() }

// Close writes the queued records, and drops all later ones.
func (l *Log) Close() {
	l.queueMutex.Lock()
	l.isClosed = true
	l.queueMutex.Unlock()
	l.Flush()
}

// Flush writes the queued records. Later ones go to the file that then has the name FileName.
func (l *Log) Flush() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.queueMutex.Lock()
	records, lines, next, wasScheduled := l.queue, l.changeLines, l.cursor, l.flushTimer != nil
	l.queue, l.changeLines, l.flushTimer = l.spareQueue, nil, nil
	l.flushingLines, l.firstFlushing, l.firstQueued = lines, l.firstQueued, unsyncedEntry{}
	l.queueMutex.Unlock()

	// A process that fails to lock the node's stores schedules no flush, so it leaves the file to the running one.
	if wasScheduled && !l.isTailChecked {
		l.isTailChecked = true
		if err := truncateTornLine(filepath.Join(l.directory, FileName)); err != nil {
			l.logger.Warn("cannot check the audit file for an incomplete last line", "error", err)
		}
	}
	changeCount := len(lines)
	lines = slices.Grow(lines, len(records))
	for i := range records {
		lines = append(lines, newSignLine(&records[i]))
	}
	clear(records)
	l.spareQueue = records[:0]
	if len(lines) > 0 {
		l.appendToFile(lines, changeCount)
	}
	if next != l.storedCursor {
		l.storeCursor(next)
	}
	l.queueMutex.Lock()
	l.flushingLines, l.firstFlushing = nil, unsyncedEntry{}
	l.queueMutex.Unlock()
	l.removeSpool(next)
}

// appendToFile syncs the first changeCount lines.
func (l *Log) appendToFile(lines []any, changeCount int) {
	path := filepath.Join(l.directory, FileName)
	if _, err := os.Stat(path); os.IsNotExist(err) && l.hasFile {
		l.logger.Warn("the audit file was removed or renamed; starting a new one", "path", path)
		l.hasFile, l.hasPartialLine = false, false
	}
	buffer := &l.buffer
	encoder := json.NewEncoder(buffer)
	bufferedCount := uint64(0)
	for i, line := range lines {
		// Encoding strings and numbers into memory cannot fail.
		_ = encoder.Encode(line)
		if bufferedCount++; buffer.Len() >= maxWriteSize || i == len(lines)-1 {
			l.writeLines(buffer.Bytes(), bufferedCount, i+1-int(bufferedCount) < changeCount)
			buffer.Reset()
			bufferedCount = 0
		}
	}
}

func (l *Log) writeLines(data []byte, lineCount uint64, needsSync bool) {
	if l.hasPartialLine {
		data = append([]byte{'\n'}, data...)
	}
	size, err := l.file.Write(data)
	// A network file system can report a failed write only at the close.
	err = errors.Join(err, l.file.Close())
	if size > 0 {
		l.hasPartialLine = data[size-1] != '\n'
	}
	if err != nil {
		l.droppedCount.Add(lineCount)
		l.errorLog.Do(func() { l.logger.Error("cannot write the audit log; records are dropped", "error", err) })
		return
	}
	l.hasFile = true
	l.writtenCount.Add(lineCount)
	// The next write may rotate the file.
	if needsSync {
		if err := l.syncFile(); err != nil {
			l.errorLog.Do(func() { l.logger.Error("cannot sync the audit log; a power cut may lose changes", "error", err) })
		}
	}
}

// ownerFileName is the file with the name of the node that the directory belongs to.
const ownerFileName = ".owner"

// selectDirectory returns a directory that no other node writes to. Two nodes would overwrite each other's cursor and lines.
func selectDirectory(directory string, node int) string {
	name, path := fmt.Sprint("node-", node), filepath.Join(directory, ownerFileName)
	if _, err := os.Lstat(path); err != nil {
		// The first write reports a directory that cannot be used.
		_ = os.MkdirAll(directory, 0o700)
		_ = createOwnerFile(path, name)
	}
	if owner, err := os.ReadFile(path); err == nil && string(owner) != name {
		return filepath.Join(directory, name)
	}
	return directory
}

// createOwnerFile creates path with its content in one step, and fails if path exists.
func createOwnerFile(path, name string) error {
	file, err := os.CreateTemp(filepath.Dir(path), ownerFileName+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(name)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Link(file.Name(), path)
}
