// Package audit records the signing requests that a node answered as a signer.
//
// The log is JSON Lines in rotated files of bounded total size. Signing never
// waits for it: records that the disk cannot take are dropped and counted, and
// a crash loses the last ones.
package audit

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
)

const (
	// FileName is the current file. Rotated files carry a timestamp before the extension.
	FileName = "audit.jsonl"

	formatVersion       = 1
	defaultMaxFileMiB   = 16
	defaultMaxFileCount = 8
	maxQueuedRecords    = 16384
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
	Directory    string
	MaxFileMiB   int
	MaxFileCount int
	Logger       *slog.Logger
}

type record struct {
	signing.AuditRecord
	time time.Time
}

// getCoordinatorNumber returns a node number, or -1 if the client coordinated.
func (r *record) getCoordinatorNumber() int {
	if r.Coordinator == signing.ClientSeat {
		return -1
	}
	return topology.GetNodeNumber(r.KeyID.Group, r.Coordinator)
}

// line is the stored form of a record.
type line struct {
	Version       int       `json:"v"`
	Time          time.Time `json:"time"`
	Credential    string    `json:"credential"`
	RequestID     string    `json:"request_id"`
	KeyID         string    `json:"key_id"`
	MessageSHA256 string    `json:"message_sha256"`
	Epoch         uint64    `json:"epoch"`
	Coordinator   int       `json:"coordinator"`
	Outcome       string    `json:"outcome"`
}

// Log is safe for concurrent use.
type Log struct {
	logger                     *slog.Logger
	writtenCount, droppedCount atomic.Uint64

	queueMutex sync.Mutex
	queue      []record
	isClosed   bool

	// fileMutex is taken before queueMutex.
	fileMutex sync.Mutex
	file      io.WriteCloser
	errorLog  rate.Sometimes
	// hasPartialLine is true after a failed write that ended inside a line.
	hasPartialLine bool
}

// Open returns a log. The directory and the file are created at the first write.
func Open(config Config) *Log {
	if config.MaxFileMiB == 0 {
		config.MaxFileMiB = defaultMaxFileMiB
	}
	if config.MaxFileCount == 0 {
		config.MaxFileCount = defaultMaxFileCount
	}
	return newLog(&lumberjack.Logger{
		Filename: filepath.Join(config.Directory, FileName),
		MaxSize:  config.MaxFileMiB,
		// The library reads 0 as no limit.
		MaxBackups: max(config.MaxFileCount-1, 1),
	}, config.Logger)
}

func newLog(file io.WriteCloser, logger *slog.Logger) *Log {
	return &Log{file: file, logger: logger, errorLog: rate.Sometimes{Interval: errorLogInterval}}
}

// AppendRecord queues one record without blocking.
func (l *Log) AppendRecord(answer signing.AuditRecord) {
	r := record{AuditRecord: answer, time: time.Now()}
	r.CredentialID, r.RequestID = truncateText(r.CredentialID), truncateText(r.RequestID)
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if l.isClosed || len(l.queue) >= maxQueuedRecords {
		l.droppedCount.Add(1)
		return
	}
	if l.queue = append(l.queue, r); len(l.queue) == 1 {
		time.AfterFunc(flushDelay, l.writeRecords)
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

// Close writes the queued records and closes the file.
func (l *Log) Close() error {
	l.queueMutex.Lock()
	l.isClosed = true
	l.queueMutex.Unlock()
	l.writeRecords()
	return l.file.Close()
}

func (l *Log) writeRecords() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.queueMutex.Lock()
	records := l.queue
	l.queue = nil
	l.queueMutex.Unlock()

	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	bufferedCount := uint64(0)
	for i := range records {
		r := &records[i]
		// Encoding strings and numbers into memory cannot fail.
		_ = encoder.Encode(line{
			Version: formatVersion, Time: r.time.UTC(), Credential: r.CredentialID, RequestID: r.RequestID, KeyID: r.KeyID.String(),
			MessageSHA256: hex.EncodeToString(r.MessageHash[:]), Epoch: r.Epoch,
			Coordinator: r.getCoordinatorNumber(), Outcome: r.Outcome,
		})
		if bufferedCount++; buffer.Len() >= maxWriteSize || i == len(records)-1 {
			l.writeLines(buffer.Bytes(), bufferedCount)
			buffer.Reset()
			bufferedCount = 0
		}
	}
}

func (l *Log) writeLines(data []byte, lineCount uint64) {
	if l.hasPartialLine {
		data = append([]byte{'\n'}, data...)
	}
	size, err := l.file.Write(data)
	if size > 0 {
		l.hasPartialLine = data[size-1] != '\n'
	}
	if err != nil {
		l.droppedCount.Add(lineCount)
		l.errorLog.Do(func() { l.logger.Error("cannot write the audit log; records are dropped", "error", err) })
		return
	}
	l.writtenCount.Add(lineCount)
}
