package tcpdial

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

const (
	// TCP's first retransmission timeout is at least 200 ms.
	firstCheckDelay = 250 * time.Millisecond
	checkInterval   = 100 * time.Millisecond
	// probeCount new connections must succeed within probeTimeout, which precedes the retransmission of a SYN. A lossy path seldom allows that.
	probeCount   = 2
	probeTimeout = 900 * time.Millisecond
)

// Conn is a dialed connection.
type Conn struct {
	*net.TCPConn
	// OnForgotten, unless it is nil, is called after WatchDelivery has closed the connection.
	OnForgotten func()
	dialer      *net.Dialer
	// isWatched is true while a check is scheduled or runs.
	isWatched atomic.Bool
}

// delivery is the kernel's view of the data that a connection has sent.
type delivery struct {
	hasUnacknowledged bool
	// timeoutCount counts the retransmission timeouts since the last acknowledgement.
	timeoutCount     int
	acknowledgedSize uint64
}

// WatchDelivery follows a write whose answer someone awaits. It closes c if TCP's retransmission stays unacknowledged
// while new connections to the same address succeed. The kernel of a busy or paused peer acknowledges, so that keeps its connections.
func (c *Conn) WatchDelivery() {
	if !c.isWatched.Load() && !c.isWatched.Swap(true) {
		time.AfterFunc(firstCheckDelay, func() { c.checkDelivery(delivery{}) })
	}
}

func (c *Conn) checkDelivery(previous delivery) {
	current := c.getDelivery()
	if current.timeoutCount > 0 && current != previous && c.probeAddress() {
		if after := c.getDelivery(); after.timeoutCount > 0 && after.acknowledgedSize == current.acknowledgedSize {
			if c.Close(); c.OnForgotten != nil {
				c.OnForgotten()
			}
			return
		}
	}
	// The flag is cleared first, so that no concurrent write stays unwatched.
	if c.isWatched.Store(false); c.getDelivery().hasUnacknowledged && !c.isWatched.Swap(true) {
		time.AfterFunc(checkInterval, func() { c.checkDelivery(current) })
	}
}

func (c *Conn) probeAddress() (isReachable bool) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	for range probeCount {
		probe, err := c.dialer.DialContext(ctx, "tcp", c.RemoteAddr().String())
		if err != nil {
			return false
		}
		probe.Close()
	}
	return true
}
