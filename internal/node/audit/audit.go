// Package audit records the signing requests that a node answered as a signer,
// and the changes of keys and of the topology that it applied.
//
// The log is JSON Lines in three series of numbered files, each of bounded size. One has every line, one
// the changes of keys and one those of the topology, so that no kind of line displaces a rarer one.
// No caller waits for the disk. Sign lines that it cannot take are dropped and counted, and a crash loses the
// last ones. Changes are synced, and until then the member's log store keeps them; see Log.WrapStore.
package audit

import (
	"cmp"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/base/wakeup"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The current file of each series.
const (
	FileName       = "audit" + fileExtension
	ChangeFileName = "changes" + fileExtension
	OrderFileName  = "orders" + fileExtension
)

const (
	defaultMaxFileMiB         = 16
	defaultMaxFileCount       = 8
	defaultMaxChangeFileCount = 64
	maxQueuedRecords          = 16384
	// maxTextSize bounds the fields that an unauthenticated request chooses.
	maxTextSize      = 256
	errorLogInterval = time.Minute
)

// Config configures a Log. A zero limit selects the default.
type Config struct {
	// Directory belongs to the first node that uses it. Any other Node uses a subdirectory.
	Directory  string
	Node       int
	MaxFileMiB int
	// MaxFileCount applies to the series of FileName, and MaxChangeFileCount to each other one.
	MaxFileCount, MaxChangeFileCount int
	Logger                           *slog.Logger
	// Topology is the base of the first differences in a new directory. Like the member's, it has no order for another group.
	Topology *topology.Topology
	// SpoolPath is the file in which release 9fe3d9d kept the changes that waited for Directory.
	SpoolPath string
}

type signRecord struct {
	signing.AuditRecord
	time     time.Time
	sequence uint64
}

// Log is safe for concurrent use, but one goroutine at a time appends changes.
type Log struct {
	directory, spoolPath       string
	node                       int
	fileSystem                 vfs.FS
	logger                     *slog.Logger
	writtenCount, droppedCount atomic.Uint64

	// isCursorHeld is true if the running member holds the cursor's topology. It belongs to the goroutine that appends changes.
	isCursorHeld bool

	queueMutex   sync.Mutex
	queue        []signRecord
	signSequence uint64
	// batches holds the changes that are not yet synced, by ascending Sequence. Its elements are never replaced.
	batches           []*batch
	queuedChangeCount int
	// cursor includes batches.
	cursor cursor
	// isSpoolQueued is true while the file at spoolPath exists and cursor includes its lines.
	isSpoolQueued bool
	// isFlushScheduled stays true until that flush has ended.
	isFlushScheduled, isClosed bool

	// fileMutex is taken before queueMutex.
	fileMutex                      sync.Mutex
	allLines, keyLines, orderLines *series
	storedCursor                   cursor
	errorLog                       rate.Sometimes
	// Each flush reuses the memory of spareQueue and buffer.
	spareQueue []signRecord
	buffer     []byte
}

// Open returns a log. Each file is created at its first write.
func Open(config Config) *Log {
	directory := selectDirectory(config.Directory, config.Node)
	if directory != config.Directory {
		config.Logger.Warn("another node uses audit.directory; this node's audit log is in a subdirectory", "directory", directory)
	}
	newSeries := func(fileName string, maxFileCount int) *series {
		return &series{
			directory: directory, name: strings.TrimSuffix(fileName, fileExtension), logger: config.Logger, openFile: openForAppending,
			maxFileSize: int64(cmp.Or(config.MaxFileMiB, defaultMaxFileMiB)) << 20, maxFileCount: maxFileCount,
		}
	}
	maxChangeFileCount := cmp.Or(config.MaxChangeFileCount, defaultMaxChangeFileCount)
	l := &Log{
		directory: directory, node: config.Node, fileSystem: vfs.OS{}, logger: config.Logger, spoolPath: config.SpoolPath,
		allLines: newSeries(FileName, cmp.Or(config.MaxFileCount, defaultMaxFileCount)),
		keyLines: newSeries(ChangeFileName, maxChangeFileCount), orderLines: newSeries(OrderFileName, maxChangeFileCount),
		errorLog: rate.Sometimes{Interval: errorLogInterval},
	}
	var isStored bool
	if l.cursor, isStored = loadCursor(directory, config.Topology); isStored {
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
	l.signSequence++
	if l.isClosed || len(l.queue) >= maxQueuedRecords {
		l.droppedCount.Add(1)
		return
	}
	r.sequence = l.signSequence
	l.queue = append(l.queue, r)
	l.scheduleFlush()
}

// scheduleFlush requires queueMutex.
func (l *Log) scheduleFlush() {
	if l.isFlushScheduled || l.isClosed {
		return
	}
	l.isFlushScheduled = true
	// The delay collects records, so that a record costs no wake-up and no system call.
	time.AfterFunc(wakeup.GetDelay(), func() {
		l.Flush()
		l.queueMutex.Lock()
		defer l.queueMutex.Unlock()
		// Changes stay queued after a failed write.
		if l.isFlushScheduled = false; len(l.queue) > 0 || len(l.batches) > 0 {
			l.scheduleFlush()
		}
	})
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

// GetDeletedCounts returns, by the name of a series, the number of records in the files that rotation has deleted.
func (l *Log) GetDeletedCounts() map[string]uint64 {
	counts := map[string]uint64{}
	for _, s := range []*series{l.allLines, l.keyLines, l.orderLines} {
		counts[s.name] = s.deletedCount.Load()
	}
	return counts
}

// Close writes the queued records, and drops all later ones.
func (l *Log) Close() {
	l.queueMutex.Lock()
	l.isClosed = true
	l.queueMutex.Unlock()
	l.Flush()
}

// Flush writes the queued records. Later ones go to the files that then have the current names.
func (l *Log) Flush() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.queueMutex.Lock()
	records := l.queue
	l.queue = l.spareQueue
	l.queueMutex.Unlock()

	l.flushChanges()
	l.writeSignRecords(records)
	clear(records)
	l.spareQueue = records[:0]
}

func (l *Log) writeSignRecords(records []signRecord) {
	var bufferedCount uint64
	for i := range records {
		l.buffer = appendSignLine(l.buffer, &records[i], l.node)
		if bufferedCount++; len(l.buffer) < maxWriteSize && i < len(records)-1 {
			continue
		}
		if err := l.allLines.appendLines(l.buffer, false); err != nil {
			l.droppedCount.Add(bufferedCount)
			l.errorLog.Do(func() { l.logger.Error("cannot write the audit log; sign records are dropped", "error", err) })
		} else {
			l.writtenCount.Add(bufferedCount)
		}
		l.buffer, bufferedCount = l.buffer[:0], 0
	}
}
