package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// maxQueuedChanges bounds the lines that wait for the audit disk, in memory and in the log store.
const maxQueuedChanges = 1 << 18

// batch is the lines of one log entry or one topology. It is immutable, and stored in the log store until they are synced.
type batch struct {
	// Sequence belongs to the last line, and LogIndex to the cursor after it.
	Sequence  uint64 `cbor:"1,keyasint"`
	LogIndex  uint64 `cbor:"2,keyasint"`
	LineCount int    `cbor:"3,keyasint"`
	Lines     []byte `cbor:"4,keyasint"`
	// Topology is the JSON form of the topology that the lines lead to, or nil for changes of keys.
	Topology []byte `cbor:"5,keyasint,omitempty"`

	queuedAt time.Time
	// isOverflow is true for the line that stands for the dropped ones after it.
	isOverflow bool
	// isRestored is true if an earlier process has stored the batch, and may have appended it.
	isRestored bool
}

func (l *Log) getCursor() cursor {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	return l.cursor
}

// AppendKeyChanges queues the changes of one log entry without waiting for the audit disk. It
// skips an entry that a starting member replays, unless the log lacks it.
func (l *Log) AppendKeyChanges(logIndex uint64, changes []groupstate.KeyChange, isReplay bool) {
	if isReplay && logIndex <= l.getCursor().logIndex {
		return
	}
	var lines []changeLine
	for _, change := range changes {
		lines = appendKeyLines(lines, logIndex, change)
	}
	// The index can decrease after a recovery order.
	l.enqueueChanges(lines, logIndex, nil)
}

// AppendRejoin records that the member continues from a peer's state at logIndex, without the entries that led to it.
func (l *Log) AppendRejoin(logIndex uint64) {
	l.enqueueChanges([]changeLine{&skipLine{newHeader(eventSkipChanges, time.Now()), logIndex, causeRejoin}}, logIndex, nil)
}

// AppendTopology queues what signed adds to the last recorded topology, without waiting for the audit disk.
func (l *Log) AppendTopology(signed *topology.Signed) {
	previous := l.getCursor()
	changes, next := signed.ListChanges(previous.topology, l.isCursorHeld)
	if l.isCursorHeld = next == signed.Topology; len(changes) == 0 && !l.isCursorHeld {
		return
	}
	var lines []changeLine
	for _, change := range changes {
		lines = append(lines, &topologyLine{newHeader(eventChangeTopology, time.Now()), change})
	}
	l.enqueueChanges(lines, previous.logIndex, next)
}

// encodeBatch numbers lines after the cursor previous.
func (l *Log) encodeBatch(lines []changeLine, previous cursor, logIndex uint64) *batch {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	for i, line := range lines {
		line.setOrigin(l.node, previous.sequence+uint64(i)+1, len(previous.topology.Groups))
		_ = encoder.Encode(line) // Lines always encode.
	}
	return &batch{Sequence: previous.sequence + uint64(len(lines)), LogIndex: logIndex, LineCount: len(lines), Lines: buffer.Bytes()}
}

// enqueueChanges moves the cursor to logIndex, and to nextTopology unless that is nil.
func (l *Log) enqueueChanges(lines []changeLine, logIndex uint64, nextTopology *topology.Topology) {
	// Signing must not wait for the encoding.
	next := l.getCursor()
	next.topology = cmp.Or(nextTopology, next.topology)
	encoded := l.encodeBatch(lines, next, logIndex)
	if nextTopology != nil {
		encoded.Topology, _ = json.Marshal(nextTopology) // A topology always encodes.
	}
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	switch {
	case len(lines) == 0:
	case l.isClosed:
		l.droppedCount.Add(uint64(len(lines)))
		return
	// Changes of keys displace no order, because only operators can give one.
	case l.queuedChangeCount < maxQueuedChanges || nextTopology != nil:
		l.enqueueBatch(encoded)
	default:
		l.droppedCount.Add(uint64(len(lines)))
		if !l.batches[len(l.batches)-1].isOverflow {
			overflow := l.encodeBatch([]changeLine{&skipLine{newHeader(eventSkipChanges, time.Now()), logIndex, causeFullQueue}}, next, next.logIndex)
			overflow.isOverflow = true
			l.enqueueBatch(overflow)
			next.sequence++
		}
	}
	next.logIndex, next.sequence = logIndex, next.sequence+uint64(len(lines))
	l.cursor = next
	l.scheduleFlush()
}

// enqueueBatch requires queueMutex.
func (l *Log) enqueueBatch(queued *batch) {
	queued.queuedAt = time.Now()
	l.batches, l.queuedChangeCount = append(l.batches, queued), l.queuedChangeCount+queued.LineCount
}

// GetChangeDelay returns the time for which the oldest unsynced change has waited, or 0.
func (l *Log) GetChangeDelay() time.Duration {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if len(l.batches) == 0 {
		return 0
	}
	return time.Since(l.batches[0].queuedAt)
}

// flushChanges syncs the queued changes and then the cursor. It requires fileMutex.
func (l *Log) flushChanges() {
	l.queueMutex.Lock()
	batches, next, isSpoolQueued := l.batches, l.cursor, l.isSpoolQueued
	l.queueMutex.Unlock()
	err := errors.Join(
		l.syncBatches(l.keyLines, batches, func(b *batch) bool { return b.Topology == nil }),
		l.syncBatches(l.orderLines, batches, func(b *batch) bool { return b.Topology != nil }),
		l.syncBatches(l.allLines, batches, func(*batch) bool { return true }),
	)
	if err == nil {
		err = l.storeCursor(next)
	}
	if err == nil && isSpoolQueued {
		l.removeSpool()
	}
	if err != nil {
		l.errorLog.Do(func() { l.logger.Error("cannot write the audit log; changes wait in the log store", "error", err) })
		return
	}
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	for _, written := range batches {
		l.queuedChangeCount -= written.LineCount
		l.writtenCount.Add(uint64(written.LineCount))
	}
	l.batches = slices.Clone(l.batches[len(batches):])
}

// syncBatches appends the batches that satisfy isIncluded and that destination lacks.
func (l *Log) syncBatches(destination *series, batches []*batch, isIncluded func(*batch) bool) error {
	defer func() { l.buffer = l.buffer[:0] }()
	batches = selectBatchesAfter(batches, destination.syncedSequence)
	if destination.rewritten == nil && len(batches) > 0 {
		destination.rewriteBatches(slices.DeleteFunc(slices.Clone(batches), func(b *batch) bool { return !b.isRestored || !isIncluded(b) }))
	}
	for i, next := range batches {
		if isIncluded(next) && !destination.rewritten[next] {
			l.buffer = append(l.buffer, next.Lines...)
		}
		if len(l.buffer) < maxWriteSize && i < len(batches)-1 {
			continue
		}
		if len(l.buffer) > 0 {
			if err := destination.appendLines(l.buffer, true); err != nil {
				return err
			}
		}
		l.buffer = l.buffer[:0]
		destination.syncedSequence = next.Sequence
	}
	clear(destination.rewritten)
	return nil
}

func selectBatchesAfter(batches []*batch, sequence uint64) []*batch {
	return batches[sort.Search(len(batches), func(i int) bool { return batches[i].Sequence > sequence }):]
}
