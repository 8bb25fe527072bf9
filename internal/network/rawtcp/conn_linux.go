package rawtcp

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// conn is a net.Conn with the errors of a net.TCPConn. Its os.File provides the poller, the deadlines and a safe Close.
type conn struct {
	file          *os.File
	raw           syscall.RawConn
	local, remote net.Addr
}

func newConn(file *os.File, local, remote net.Addr) *conn {
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	return &conn{file: file, raw: raw, local: local, remote: remote}
}

// convertError translates an error of the file or of a system call.
func (c *conn) convertError(operation string, err error) error {
	if err == nil {
		return nil
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		err = os.NewSyscallError(operation, errno)
	} else if !errors.Is(err, os.ErrDeadlineExceeded) {
		// Package os exports no error for a RawConn whose file is closed.
		err = net.ErrClosed
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// retryCall repeats call until it returns neither EINTR nor EAGAIN. poll is raw.Read or raw.Write.
func (c *conn) retryCall(operation string, poll func(func(uintptr) bool) error, call func(descriptor uintptr) error) error {
	var callErr error
	err := poll(func(descriptor uintptr) (isDone bool) {
		for callErr = unix.EINTR; callErr == unix.EINTR; { //nolint:errorlint // The error is never wrapped.
			callErr = call(descriptor)
		}
		return callErr != unix.EAGAIN //nolint:errorlint
	})
	return c.convertError(operation, cmp.Or(err, callErr))
}

// Read implements net.Conn.
func (c *conn) Read(buffer []byte) (size int, err error) {
	err = c.retryCall("read", c.raw.Read, func(descriptor uintptr) (err error) {
		size, err = ReadDescriptor(descriptor, buffer)
		return err
	})
	if err == nil && size == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

// Write implements net.Conn.
func (c *conn) Write(data []byte) (writtenSize int, err error) {
	err = c.retryCall("write", c.raw.Write, func(descriptor uintptr) error {
		for writtenSize < len(data) {
			size, err := WriteDescriptor(descriptor, data[writtenSize:])
			if err != nil {
				return err
			}
			writtenSize += size
		}
		return nil
	})
	return writtenSize, err
}

// CloseWrite is net.TCPConn.CloseWrite.
func (c *conn) CloseWrite() error {
	var callErr error
	err := c.raw.Control(func(descriptor uintptr) { callErr = unix.Shutdown(int(descriptor), unix.SHUT_WR) })
	return c.convertError("close", cmp.Or(err, callErr))
}

// Close implements net.Conn.
func (c *conn) Close() error { return c.convertError("close", c.file.Close()) }

// LocalAddr implements net.Conn.
func (c *conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn.
func (c *conn) SetDeadline(deadline time.Time) error {
	return c.convertError("set", c.file.SetDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.convertError("set", c.file.SetReadDeadline(deadline))
}

// SetWriteDeadline implements net.Conn.
func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.convertError("set", c.file.SetWriteDeadline(deadline))
}

// SyscallConn implements syscall.Conn.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

// rawConn translates the errors of the file's RawConn.
type rawConn struct{ conn *conn }

// Control implements syscall.RawConn.
func (r rawConn) Control(callback func(uintptr)) error {
	return r.conn.convertError("raw-control", r.conn.raw.Control(callback))
}

// Read implements syscall.RawConn.
func (r rawConn) Read(callback func(uintptr) bool) error {
	return r.conn.convertError("raw-read", r.conn.raw.Read(callback))
}

// Write implements syscall.RawConn.
func (r rawConn) Write(callback func(uintptr) bool) error {
	return r.conn.convertError("raw-write", r.conn.raw.Write(callback))
}
