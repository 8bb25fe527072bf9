package transport

import (
	"strings"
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

// replaceBBR selects a loss-based congestion control if the round trip is at least minRoundTrip. Every 10 s, BBR limits a connection to
// 4 packets per round trip for 200 ms. It stays on short paths, because it alone keeps its window between bursts (journal/tail-latency.md).
func replaceBBR(descriptor int, minRoundTrip time.Duration) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || time.Duration(info.Rtt)*time.Microsecond < minRoundTrip {
		return
	}
	if name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") &&
		unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		// CUBIC may need a privilege, and Reno needs none. After an error the connection works with BBR.
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}

// SetAcknowledgementTimeout makes the kernel fail the stream if sent data stays unacknowledged for timeout.
func (s *Stream) SetAcknowledgementTimeout(timeout time.Duration) {
	// Both calls fail only on a closed stream.
	_ = s.socket.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
