package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// ErrBusy is the error of OpenStream after connlimit.BusyAlert.
var ErrBusy = errors.New("the listener is busy and did not complete the handshake")

type busyCallbackKey struct{}

// WithBusyCallback returns a context with which OpenStream calls onBusyAlert for each connlimit.BusyAlert, while it still waits.
func WithBusyCallback(ctx context.Context, onBusyAlert func()) context.Context {
	return context.WithValue(ctx, busyCallbackKey{}, onBusyAlert)
}

// Stream is one framed TLS connection outside the group, with the non-blocking
// writes of a member's connection. One goroutine reads; any may send.
type Stream struct {
	tls           *tls.Conn
	socket        *socket
	reader        frameReader
	maxUnsentSize int
	holdCount     atomic.Int32
	batch         *WriteBatch

	writeMutex   sync.Mutex
	writer       frameWriter
	encodeBuffer []byte
}

// OpenStream takes over conn, and completes the TLS handshake within ctx. Send fails
// while maxUnsentSize bytes wait for the kernel. The handshake's last message leaves with the
// first Send or Receive, which saves the server a wake-up.
func OpenStream(ctx context.Context, conn net.Conn, config *tls.Config, maxUnsentSize int) (*Stream, error) {
	s, err := newSocket(conn)
	if err == nil {
		s.startBuffering()
		s.beforeRead = func(bool) { s.flush() }
		hasBusyAlert := false
		s.onBusyAlert = func() {
			if onBusyAlert, isSet := ctx.Value(busyCallbackKey{}).(func()); isSet {
				onBusyAlert()
			}
			hasBusyAlert = true
		}
		secured := tls.Client(s, config)
		if err = secured.HandshakeContext(ctx); err == nil {
			s.onBusyAlert = nil
			s.beforeRead = func(bool) {
				s.beforeRead = nil
				s.flush()
			}
			return AcceptStream(secured, maxUnsentSize)
		}
		// This sends the alert, if there is one.
		s.flush()
		if hasBusyAlert {
			err = ErrBusy
		}
	}
	conn.Close()
	return nil, err
}

type streamListener struct{ net.Listener }

// NewStreamListener returns a listener whose connections can become streams. Until then they are unchanged.
func NewStreamListener(listener net.Listener) net.Listener { return streamListener{listener} }

// Accept implements net.Listener.
func (l streamListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// AcceptStream reports a connection that has no file descriptor.
	if s, socketErr := newSocket(conn); socketErr == nil {
		conn = s
	}
	return conn, nil
}

// AcceptStream takes over a connection from a NewStreamListener after its TLS handshake.
func AcceptStream(secured *tls.Conn, maxUnsentSize int) (*Stream, error) {
	s, isSocket := secured.NetConn().(*socket)
	if !isSocket {
		return nil, errors.New("the connection is not from NewStreamListener, or has no file descriptor")
	}
	s.startBuffering()
	return &Stream{tls: secured, socket: s, reader: frameReader{source: secured}, writer: frameWriter{target: secured}, maxUnsentSize: maxUnsentSize}, nil
}

// GetConnectionState returns the result of the TLS handshake.
func (s *Stream) GetConnectionState() tls.ConnectionState { return s.tls.ConnectionState() }

// MarkAuthenticated exempts an accepted stream from the limits of package connlimit.
func (s *Stream) MarkAuthenticated() { s.socket.limited.MarkAuthenticated() }

// GetStartTime returns a time before any key of the connection existed.
func (s *Stream) GetStartTime() time.Time { return s.socket.startTime }

// Receive returns the next payload, of at most maxSize bytes. It belongs to the caller.
func (s *Stream) Receive(maxSize int) ([]byte, error) { return s.reader.readFrame(maxSize) }

// SetBeforeRead makes Receive call task whenever it has consumed all that it
// has read from the kernel. mayBlock is false if the next read does not wait for data. Only the reading goroutine may call it.
func (s *Stream) SetBeforeRead(task func(mayBlock bool)) { s.socket.beforeRead = task }

// JoinBatch must precede concurrent calls of Send.
func (s *Stream) JoinBatch(batch *WriteBatch) { s.batch = batch }

// WatchDelivery is tcpdial.Conn.WatchDelivery for a dialed stream.
func (s *Stream) WatchDelivery() { s.socket.watchDelivery() }

// CheckReceived reports whether a byte has arrived since the last call.
func (s *Stream) CheckReceived() bool { return s.socket.hasRead.Swap(false) }

// Send writes or queues a copy of payload, never waits, and reports whether it succeeded.
func (s *Stream) Send(payload []byte) bool {
	return s.sendFrame(func() []byte { return payload })
}

// SendEncoding is Send for a payload that appendPayload writes to a reused buffer.
func (s *Stream) SendEncoding(appendPayload func(buffer []byte) []byte) bool {
	return s.sendFrame(func() []byte {
		payload := appendPayload(s.encodeBuffer[:0])
		if cap(payload) <= maxRecordSize {
			s.encodeBuffer = payload
		}
		return payload
	})
}

func (s *Stream) sendFrame(getPayload func() []byte) bool {
	s.writeMutex.Lock()
	isQueued := s.socket.getUnsentSize() < s.maxUnsentSize && s.writer.writeFrame(getPayload()) == nil
	s.writeMutex.Unlock()
	if s.holdCount.Load() == 0 {
		s.batch.flushSocket(s.socket)
	}
	return isQueued
}

// HoldWrites makes Send only queue, until the matching ReleaseWrites.
func (s *Stream) HoldWrites() { s.holdCount.Add(1) }

// ReleaseWrites passes the queued frames to the kernel in one system call, even
// if another hold remains, so that overlapping holds cannot delay a frame for ever.
func (s *Stream) ReleaseWrites() {
	s.holdCount.Add(-1)
	s.socket.flush()
}

// Close ends Receive, and discards what the kernel does not accept at once.
func (s *Stream) Close() {
	s.socket.flush()
	s.socket.Close()
}
