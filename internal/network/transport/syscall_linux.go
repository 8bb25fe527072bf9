package transport

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The descriptors are non-blocking, so these calls need not notify the Go
// scheduler. Notifying it wakes the runtime's monitor thread for each message
// of an otherwise idle node (journal/transport.md).

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(call, descriptor uintptr, buffer []byte) (int, error) {
	size, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// SetAcknowledgementTimeout makes the kernel fail the stream if sent data stays unacknowledged for timeout.
func (s *Stream) SetAcknowledgementTimeout(timeout time.Duration) {
	// Both calls fail only on a closed stream.
	_ = s.socket.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
