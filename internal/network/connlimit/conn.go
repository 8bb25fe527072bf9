package connlimit

import (
	"container/list"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Estimates of what an unauthenticated connection costs.
const (
	// acceptedSize covers a goroutine and a read buffer, and answerSize the state of TLS and HTTP/2.
	acceptedSize = 16 << 10
	answerSize   = 48 << 10
	// sizePerReadByte allows for a buffer that grows by doubling. It is never
	// refunded, so a connection that sends without authenticating is evicted in the end.
	sizePerReadByte = 2

	systemCallTime      = 20 * time.Microsecond
	handshakeTime       = 300 * time.Microsecond
	timePerReadByte     = 50 * time.Nanosecond
	timePerReservedByte = 2 * time.Nanosecond
)

// Conn is an accepted connection. Until MarkAuthenticated, its reads wait for
// CPU time, and the Limiter may close it.
type Conn struct {
	*net.TCPConn
	listener        *listener
	acceptTime      time.Time
	isAuthenticated atomic.Bool
	answerOnce      sync.Once
	// released is closed when the connection has authenticated or ended.
	released chan struct{}

	// The Limiter's mutex guards the fields below. queue is nil once released is closed.
	queue    *queue
	element  *list.Element
	size     int
	isClosed bool
}

// FindConn returns the Conn under any wrappers that have a NetConn method, or nil.
func FindConn(conn net.Conn) *Conn {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return FindConn(wrapper.NetConn())
	}
	c, _ := conn.(*Conn)
	return c
}

// IsLimited reports whether c is neither nil nor authenticated.
func (c *Conn) IsLimited() bool { return c != nil && !c.isAuthenticated.Load() }

// MarkAuthenticated exempts c, which may be nil, from the limits, unless its
// listener's authenticated connections already use half of the descriptors.
func (c *Conn) MarkAuthenticated() {
	if !c.IsLimited() {
		return
	}
	l := c.listener
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	if c.queue != nil && l.authenticatedCount < l.limiter.getDescriptorLimit()/2 {
		l.authenticatedCount++
		c.isAuthenticated.Store(true)
		c.leaveQueue()
	}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	size, err := c.TCPConn.Read(buffer)
	if size > 0 && !c.charge(size*sizePerReadByte, systemCallTime+time.Duration(size)*timePerReadByte) {
		return 0, net.ErrClosed
	}
	return size, err
}

// Write implements net.Conn. The first write follows the costly part of a TLS handshake.
func (c *Conn) Write(data []byte) (int, error) {
	c.answerOnce.Do(func() {
		l := c.listener
		l.chargeTime(handshakeTime)
		l.limiter.mutex.Lock()
		if c.queue != nil {
			c.joinQueue(&l.answered)
		}
		l.limiter.mutex.Unlock()
		c.addSize(answerSize)
	})
	return c.TCPConn.Write(data)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.listener.limiter.mutex.Lock()
	if c.queue != nil {
		c.leaveQueue()
	} else if !c.isClosed && c.isAuthenticated.Load() {
		c.listener.authenticatedCount--
	}
	c.isClosed = true
	c.listener.limiter.mutex.Unlock()
	return c.TCPConn.Close()
}

// charge accounts for work before it is done, and reports whether c is still open when its turn has come.
func (c *Conn) charge(size int, cpuTime time.Duration) bool {
	if !c.IsLimited() {
		return true
	}
	c.addSize(size)
	if !c.isReleased() {
		select {
		case <-time.After(c.listener.chargeTime(cpuTime)):
		case <-c.released:
		}
	}
	return !c.isReleased() || !c.IsLimited()
}

func (c *Conn) isReleased() bool {
	select {
	case <-c.released:
		return true
	default:
		return false
	}
}

func (c *Conn) addSize(size int) {
	limiter := c.listener.limiter
	limiter.mutex.Lock()
	if c.queue != nil {
		c.size += size
		c.queue.size += size
	}
	limiter.mutex.Unlock()
	limiter.evictConnections(nil, math.MaxInt)
}

// joinQueue moves c to the end of next, or out of its queue if next is nil. It needs the Limiter's mutex.
func (c *Conn) joinQueue(next *queue) {
	if c.queue != nil {
		c.queue.connections.Remove(c.element)
		c.queue.size -= c.size
	}
	if c.queue = next; next != nil {
		c.element = next.connections.PushBack(c)
		next.size += c.size
	}
}

// leaveQueue needs the Limiter's mutex.
func (c *Conn) leaveQueue() {
	c.joinQueue(nil)
	close(c.released)
}
