// Package logwriter passes log lines to a destination that may block, such as a file on a stalled disk or a full pipe.
package logwriter

import (
	"io"
	"sync"
	"time"
)

// maxQueuedSize is in bytes. Further lines are dropped.
const maxQueuedSize = 1 << 20

// maxWriteDelay lets a working destination take a line before its caller continues, so that a crash does not lose it.
const maxWriteDelay = 10 * time.Millisecond

// Writer delays a caller by at most maxWriteDelay, and not at all while an earlier line is unwritten. It is safe for concurrent use.
type Writer struct {
	Destination io.Writer
	// ReportDrops is called once Destination accepts data again. It may call Write.
	ReportDrops func(droppedCount int)

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	// drained is nil unless drainQueue runs, which closes it.
	drained chan struct{}
}

// Write queues or drops one whole line, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	if w.queueLine(line) {
		w.Flush(maxWriteDelay)
	}
	return len(line), nil
}

func (w *Writer) queueLine(line []byte) (wasIdle bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) >= maxQueuedSize {
		w.droppedCount++
	} else if w.queued = append(w.queued, line...); w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
		return true
	}
	return false
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) > 0 {
		lines, droppedCount := w.queued, w.droppedCount
		w.queued, w.droppedCount = nil, 0
		w.mutex.Unlock()
		_, _ = w.Destination.Write(lines) // There is no other destination for the error.
		if droppedCount > 0 {
			w.ReportDrops(droppedCount)
		}
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits up to timeout until the queued lines are written.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
