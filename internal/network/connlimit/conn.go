package connlimit

import (
	"container/list"
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Estimates of what an unauthenticated connection costs.
const (
	// acceptedSize covers a goroutine and a read buffer, and answerSize the state of TLS and HTTP/2.
	acceptedSize = 16 << 10
	answerSize   = 48 << 10
	// sizePerReadByte allows for a copy, and a buffer that grows by doubling. It is never
	// refunded, so a connection that sends without authenticating is evicted in the end.
	sizePerReadByte = 3

	systemCallTime = 20 * time.Microsecond
	helloTime      = 50 * time.Microsecond
	handshakeTime  = 300 * time.Microsecond
	// timePerReadByte allows for the smallest HTTP/2 frames. Before the answer, TLS only copies the bytes.
	timePerReadByte     = 50 * time.Nanosecond
	timePerReservedByte = 5 * time.Nanosecond
)

const (
	// maxRecordSize is the size of a TLS record's plaintext.
	maxRecordSize = 16 << 10
	// maxDecodingSize lets one full record be decoded beside the first requests of several clients.
	maxDecodingSize = 2*maxRecordSize - 1
	// maxDecodingTime ends the turn of a connection that is blocked elsewhere than in Read.
	maxDecodingTime = 100 * time.Millisecond
)

// socket is a TCP or Unix connection.
type socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// Conn is an accepted connection. Until MarkAuthenticated, its reads wait for
// CPU time, and the Limiter may close it.
type Conn struct {
	socket
	listener        *listener
	acceptTime      time.Time
	isAuthenticated atomic.Bool
	isAnswered      atomic.Bool
	// isWaiting is set while the handshake waits for its turn.
	isWaiting atomic.Bool
	// queued ends when the connection has authenticated or is closed.
	queued    context.Context
	endQueued context.CancelFunc
	// readSize counts the bytes read since the answer, up to maxRecordSize. It and hasRead belong to the reader.
	readSize     int64
	hasRead      bool
	stopDecoding atomic.Pointer[func()]

	// The Limiter's mutex guards the fields below. queue is nil once queued has ended.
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
	c.finishDecoding()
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
	c.finishDecoding()
	if !c.IsLimited() {
		return c.socket.Read(buffer)
	}
	size, err := c.socket.Read(buffer[:min(len(buffer), maxRecordSize)])
	if size == 0 {
		return 0, err
	}
	if !c.isAnswered.Load() {
		cpuTime := systemCallTime + time.Duration(size*sizePerReadByte)*timePerReservedByte
		if c.hasRead {
			c.charge(size*sizePerReadByte, cpuTime)
		} else {
			// Accept has just waited. The next one waits for this read, so the rate stays bounded.
			c.hasRead = true
			c.listener.chargeTime(cpuTime)
			c.addSize(size * sizePerReadByte)
		}
	} else if c.charge(size*sizePerReadByte, systemCallTime+time.Duration(size)*timePerReadByte) {
		c.startDecoding(size)
	}
	if c.isClosedEarly() {
		return 0, net.ErrClosed
	}
	return size, err
}

// startDecoding waits until few other bytes are being decoded. One TLS record can start 1,000 HTTP/2
// requests, which are charged only when they run, and any read may complete a record.
func (c *Conn) startDecoding(size int) {
	c.readSize = min(c.readSize+int64(size), maxRecordSize)
	weight := c.readSize
	if c.listener.decoding.Acquire(c.queued, weight) != nil {
		return
	}
	release := sync.OnceFunc(func() { c.listener.decoding.Release(weight) })
	timer := time.AfterFunc(maxDecodingTime, release)
	c.stopDecoding.Store(new(func() { timer.Stop(); release() }))
}

// finishDecoding is called when the reader needs more bytes, or none.
func (c *Conn) finishDecoding() {
	if stop := c.stopDecoding.Swap(nil); stop != nil {
		(*stop)()
	}
}

// Write implements net.Conn. The first write follows the costly part of a TLS handshake.
func (c *Conn) Write(data []byte) (int, error) {
	if !c.isAnswered.Swap(true) && c.IsLimited() {
		l := c.listener
		l.limiter.mutex.Lock()
		if c.queue != nil {
			c.joinQueue(&l.answered)
		}
		l.limiter.mutex.Unlock()
		c.addSize(answerSize)
	}
	return c.socket.Write(data)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.finishDecoding()
	c.listener.limiter.mutex.Lock()
	if c.queue != nil {
		c.leaveQueue()
	} else if !c.isClosed && c.isAuthenticated.Load() {
		c.listener.authenticatedCount--
	}
	c.isClosed = true
	c.listener.limiter.mutex.Unlock()
	return c.socket.Close()
}

// evict closes c, unless it has authenticated or is closed.
func (c *Conn) evict() {
	// A waiting handshake ends, and closes the socket, as soon as c has left its queue.
	if c.isWaiting.Load() {
		c.sendBusyAlert()
	}
	limiter := c.listener.limiter
	limiter.mutex.Lock()
	isQueued := c.queue != nil
	if isQueued {
		c.leaveQueue()
		limiter.evictedCount++
	}
	limiter.mutex.Unlock()
	if isQueued {
		c.socket.Close()
	}
}

// charge accounts for work before it is done, and reports whether c is still open when its turn has come.
func (c *Conn) charge(size int, cpuTime time.Duration) bool {
	if !c.IsLimited() {
		return true
	}
	// An evicted connection is charged too: the requests that it had sent are still decoded.
	delay := c.listener.chargeTime(cpuTime)
	if c.addSize(size); delay > 0 {
		select {
		case <-time.After(delay):
		case <-c.queued.Done():
		}
	}
	return !c.isClosedEarly()
}

// isClosedEarly reports whether c was evicted or closed before it authenticated.
func (c *Conn) isClosedEarly() bool { return c.queued.Err() != nil && c.IsLimited() }

func (c *Conn) addSize(size int) {
	if c.queued.Err() != nil {
		return
	}
	limiter := c.listener.limiter
	limiter.mutex.Lock()
	if c.queue != nil {
		c.size += size
		c.queue.size += size
	}
	limiter.mutex.Unlock()
	if size > 0 {
		limiter.evictConnections(nil, math.MaxInt)
	}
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
	c.endQueued()
}
