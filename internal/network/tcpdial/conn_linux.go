package tcpdial

import "github.com/dilmun-keyvault/dilmun/internal/network/rawtcp"

// getDelivery returns the zero value once c is closed.
func (c *Conn) getDelivery() (state delivery) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			info := rawtcp.GetInfo(descriptor)
			state = delivery{info.Unacked > 0, int(info.Retransmits), info.Bytes_acked}
		})
	}
	return state
}
