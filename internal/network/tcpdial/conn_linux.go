package tcpdial

import "golang.org/x/sys/unix"

// getDelivery returns the zero value once c is closed.
func (c *Conn) getDelivery() (state delivery) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state = delivery{info.Unacked > 0, int(info.Retransmits), info.Bytes_acked}
			}
		})
	}
	return state
}
