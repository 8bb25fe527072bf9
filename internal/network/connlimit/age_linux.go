package connlimit

import (
	"time"

	"golang.org/x/sys/unix"
)

// getDataAge returns how long ago the kernel last received data on a TCP socket, and 0 for any other.
func getDataAge(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
