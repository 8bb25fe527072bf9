package connlimit

import (
	"time"

	"golang.org/x/sys/unix"
)

// getPeerState returns how long ago the kernel last received data on a TCP socket, and whether its peer
// has closed or reset it. Any other socket has the zero values.
func getPeerState(descriptor uintptr) (dataAge time.Duration, hasLeft bool) {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
}
