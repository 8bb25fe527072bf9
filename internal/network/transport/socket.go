package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/tcpdial"
)

const (
	// maxTransferSize bounds one non-blocking system call, which cannot be preempted.
	maxTransferSize = 256 << 10
	// From maxBBRRoundTrip on, 4 packets per round trip carry at most 160 messages per second.
	maxBBRRoundTrip = 25 * time.Millisecond
)

// socket is the layer between TLS and TCP. After startBuffering, Write only appends
// ciphertext to a buffer, and flush passes that to the kernel without blocking.
// The usual message thus leaves on the sender's goroutine with no goroutine switch,
// and messages that arrive during a system call share the next one.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// limited is nil for a dialed connection.
	limited *connlimit.Conn
	// hasRead is set by each read that returns data.
	hasRead atomic.Bool
	// readUptime is the time of the last such read, since processStartTime.
	readUptime atomic.Int64
	// onBusyAlert, unless it is nil, follows each read of connlimit.BusyAlert. It belongs to the reader.
	onBusyAlert func()
	// backlogTime is nil unless every read since then has filled its buffer.
	backlogTime atomic.Pointer[time.Time]
	// startTime precedes the TLS handshake.
	startTime time.Time
	// beforeRead, unless it is nil, is called when the reader has consumed all received data.
	beforeRead func(mayBlock bool)
	// reading belongs to the reader, and writing to the one goroutine that writes to the kernel.
	reading, writing transfer

	mutex       sync.Mutex
	isBuffering bool
	// isFlushing is true while one goroutine owns spare and writes to the kernel.
	isFlushing bool
	isClosed   bool
	pending    []byte
	spare      []byte
	// unsentSize is the length of pending plus that of the write in progress.
	unsentSize int
}

// transfer holds the arguments and results of a system call, because a closure for syscall.RawConn would be allocated each time.
type transfer struct {
	buffer   []byte
	mayBlock bool
	size     int
	err      error
	callback func(descriptor uintptr) (isDone bool)
}

func newSocket(conn net.Conn) (*socket, error) {
	syscallConn, ok := conn.(syscall.Conn)
	if !ok {
		return nil, errors.New("the connection has no file descriptor")
	}
	raw, err := syscallConn.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { replaceBBR(int(descriptor), maxBBRRoundTrip) })
	}
	s := &socket{Conn: conn, raw: raw, limited: connlimit.FindConn(conn), startTime: time.Now()}
	s.reading.callback, s.writing.callback = s.tryRead, s.tryWrite
	return s, err
}

// NetConn returns the TCP connection.
func (s *socket) NetConn() net.Conn { return s.Conn }

func (s *socket) watchDelivery() {
	if dialed, isDialed := s.Conn.(*tcpdial.Conn); isDialed {
		dialed.WatchDelivery()
	}
}

func (s *socket) startBuffering() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering = true
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	processors.ObserveLoad()
	// After a read that has filled its buffer, the kernel probably has more.
	size, err := s.readOnce(buffer, s.beforeRead == nil || s.backlogTime.Load() == nil || s.limited.IsLimited())
	if err == syscall.EAGAIN { //nolint:errorlint // See tryRead.
		size, err = s.readOnce(buffer, true)
	}
	if size > 0 {
		s.hasRead.Store(true)
		s.readUptime.Store(int64(time.Since(processStartTime)))
	}
	if s.onBusyAlert != nil && connlimit.IsBusyAlert(buffer[:size]) {
		s.onBusyAlert()
	}
	if size < len(buffer) {
		s.backlogTime.Store(nil)
	} else if s.backlogTime.Load() == nil {
		s.backlogTime.Store(new(time.Now()))
	}
	return size, err
}

// GetBacklogAge returns how long the reader of a connection from a NewStreamListener has always found more data than it asked for.
func GetBacklogAge(conn net.Conn) time.Duration {
	if s, isSocket := conn.(*socket); isSocket {
		if since := s.backlogTime.Load(); since != nil {
			return time.Since(*since)
		}
	}
	return 0
}

// readOnce returns syscall.EAGAIN only if mayBlock is false.
func (s *socket) readOnce(buffer []byte, mayBlock bool) (int, error) {
	if s.beforeRead != nil {
		s.beforeRead(mayBlock)
	}
	if s.limited.IsLimited() {
		return s.limited.Read(buffer)
	}
	r := &s.reading
	r.buffer, r.mayBlock = buffer[:min(len(buffer), maxTransferSize)], mayBlock
	err := s.raw.Read(r.callback)
	r.buffer = nil
	if err = cmp.Or(err, r.err); err != nil {
		return 0, err
	}
	if r.size == 0 {
		return 0, io.EOF
	}
	return r.size, nil
}

func (s *socket) tryRead(descriptor uintptr) (isDone bool) {
	r := &s.reading
	for r.err = syscall.EINTR; r.err == syscall.EINTR; { //nolint:errorlint // The error is never wrapped, and errors.Is takes a microsecond with cold caches.
		r.size, r.err = readDescriptor(descriptor, r.buffer)
	}
	if r.err != syscall.EAGAIN { //nolint:errorlint
		return true
	}
	s.backlogTime.Store(nil)
	return !r.mayBlock
}

// Write implements net.Conn.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isBuffering {
		s.mutex.Unlock()
		return s.writeBlocking(data)
	}
	defer s.mutex.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	s.pending = append(bufferpool.Grow(s.pending, len(data)), data...)
	s.unsentSize += len(data)
	return len(data), nil
}

// reserveBuffer makes room for the next size bytes in one step.
func (s *socket) reserveBuffer(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = bufferpool.Grow(s.pending, size)
}

// writeBlocking makes an ordinary system call only for what writeNonBlocking has left.
func (s *socket) writeBlocking(data []byte) (int, error) {
	if s.limited.IsLimited() {
		return s.Conn.Write(data)
	}
	writtenSize := s.writeNonBlocking(data)
	if writtenSize == len(data) {
		return writtenSize, nil
	}
	size, err := s.Conn.Write(data[writtenSize:])
	return writtenSize + size, err
}

// writeNonBlocking makes one system call. After an error, a blocking write repeats the call and reports it.
func (s *socket) writeNonBlocking(data []byte) (writtenSize int) {
	w := &s.writing
	w.buffer, w.size = data[:min(len(data), maxTransferSize)], 0
	_ = s.raw.Write(w.callback)
	w.buffer = nil
	return max(w.size, 0)
}

func (s *socket) tryWrite(descriptor uintptr) (isDone bool) {
	s.writing.size, _ = writeDescriptor(descriptor, s.writing.buffer)
	return true
}

// SetWriteDeadline does nothing after startBuffering. tls.Conn.CloseWrite sets a
// deadline in the past, which would discard the buffered data.
func (s *socket) SetWriteDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isBuffering {
		return nil
	}
	return s.Conn.SetWriteDeadline(deadline)
}

// Close implements net.Conn. It discards the buffered data.
func (s *socket) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	return s.Conn.Close()
}

func (s *socket) getUnsentSize() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsentSize
}

// flush makes one non-blocking system call, and leaves any remainder to a goroutine.
func (s *socket) flush() {
	s.mutex.Lock()
	if s.isFlushing || s.isClosed || len(s.pending) == 0 {
		s.mutex.Unlock()
		return
	}
	s.isFlushing = true
	batch := s.takePending()
	s.mutex.Unlock()

	writtenSize := s.writeNonBlocking(batch)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsentSize -= writtenSize
	if s.unsentSize == 0 || s.isClosed {
		s.recycleBuffer(batch)
		s.isFlushing = false
		return
	}
	go s.flushBlocking(batch, writtenSize)
}

// flushBlocking writes batch from offset on, and then whatever is pending. Close ends it.
func (s *socket) flushBlocking(batch []byte, offset int) {
	for {
		if _, err := s.Conn.Write(batch[offset:]); err != nil {
			s.Close()
			return
		}
		s.mutex.Lock()
		s.unsentSize -= len(batch) - offset
		s.recycleBuffer(batch)
		if len(s.pending) == 0 {
			s.isFlushing = false
			s.mutex.Unlock()
			return
		}
		batch, offset = s.takePending(), 0
		s.mutex.Unlock()
	}
}

func (s *socket) takePending() []byte {
	batch := s.pending
	s.pending, s.spare = s.spare, nil
	return batch
}

// recycleBuffer leaves a large buffer to the next message of any connection, while it is in the CPU's cache.
func (s *socket) recycleBuffer(batch []byte) {
	if cap(batch) < bufferpool.MinSize {
		s.spare = batch[:0]
	} else {
		bufferpool.Put(batch)
	}
}

// isDraining reports whether buffered data may still reach the kernel.
func (s *socket) isDraining() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsentSize > 0 && !s.isClosed
}

var processStartTime = time.Now()

// getSilence returns the time since the last read that returned data.
func (s *socket) getSilence() time.Duration {
	return time.Since(processStartTime) - time.Duration(s.readUptime.Load())
}
