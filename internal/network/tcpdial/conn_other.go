//go:build !linux

package tcpdial

// getDelivery reports no loss, so only the pings of a protocol find a dead connection.
func (c *Conn) getDelivery() delivery { return delivery{} }
