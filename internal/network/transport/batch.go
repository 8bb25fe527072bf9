package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxHoldTime is the age from which HoldWrites first sends what it has held.
const maxHoldTime = time.Millisecond

// WriteBatch lets the frames of consecutive tasks share one system call per connection, and one wake-up of
// their receiver. Its zero value holds nothing, and it is safe for concurrent use.
type WriteBatch struct {
	isHolding atomic.Bool

	mutex     sync.Mutex
	startTime time.Time
	sockets   []*socket
}

// HoldWrites makes the batch's connections only queue their frames, whoever sends them.
// A caller must call it again or ReleaseWrites after each task.
func (b *WriteBatch) HoldWrites() {
	b.mutex.Lock()
	isDue := len(b.sockets) > 0 && time.Since(b.startTime) >= maxHoldTime
	b.mutex.Unlock()
	if isDue {
		b.ReleaseWrites()
	}
	b.isHolding.Store(true)
}

// ReleaseWrites ends the holds of all callers, and passes the queued frames to the kernel.
func (b *WriteBatch) ReleaseWrites() {
	if !b.isHolding.Swap(false) {
		return
	}
	b.mutex.Lock()
	sockets := b.sockets
	b.sockets = nil
	b.mutex.Unlock()
	for _, s := range sockets {
		s.flush()
	}
}

// flushSocket flushes s now, or at the end of the hold. b may be nil. From the size of a TLS record on, the system
// call costs less than copying the data to a larger buffer, or reading it after it has left the CPU's cache.
func (b *WriteBatch) flushSocket(s *socket) {
	if b == nil || s.getUnsentSize() >= maxRecordSize || !b.addSocket(s) {
		s.flush()
	}
}

func (b *WriteBatch) addSocket(s *socket) (isAdded bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isHolding.Load() {
		return false
	}
	if len(b.sockets) == 0 {
		b.startTime = time.Now()
	}
	// A repeated entry finds nothing to write.
	b.sockets = append(b.sockets, s)
	return true
}
