package connlimit

import (
	"bytes"
	"container/list"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
)

const (
	// A hello that is read later than maxImmediateAge shows that the process gets less CPU time than its budget assumes.
	maxImmediateAge = 20 * time.Millisecond
	// A waiting client gets BusyAlert firstAlertDelay after its hello, and then every alertInterval. Its connection is closed
	// in place of a further alert after maxAlertCount, which is below the number of warnings that TLS libraries tolerate.
	firstAlertDelay = 300 * time.Millisecond
	alertInterval   = time.Second
	maxAlertCount   = 3
)

// turnsPerYield waiting handshakes start per CPU, and then the open connections, the log and the alerts to new clients
// get their turn. So handshakes take the CPU time that those leave idle, and about a fifth of a saturated process.
const turnsPerYield = 4

// BusyAlert is the TLS warning user_canceled, which a listener sends while a handshake waits for its turn. It tells
// the client that the node runs, which an accepted connection does not. Go's TLS client ignores it.
const BusyAlert = "\x15\x03\x03\x00\x02\x01\x5a"

// IsBusyAlert reports whether data begins with BusyAlert, which is shorter than any encrypted record.
func IsBusyAlert(data []byte) bool { return bytes.HasPrefix(data, []byte(BusyAlert)) }

const handshakeRecordType = 0x16

// IsHandshakeRecord reports whether data begins with an unencrypted TLS handshake record.
func IsHandshakeRecord(data []byte) bool { return len(data) > 0 && data[0] == handshakeRecordType }

// handshakeQueue holds the connections whose key exchange waits for CPU time. The Limiter's evictions bound it.
//
// It serves the newest first. In order of arrival, it would grow until each handshake ends just as its
// client leaves, and then no connection is reused, so it never drains.
type handshakeQueue struct {
	// budget has one token per microsecond. The queues of a listener take turns at it.
	budget *rate.Limiter

	mutex sync.Mutex
	// waiting holds *handshakeTurn values, oldest first.
	waiting   list.List
	isServing bool
}

type handshakeTurn struct {
	conn *Conn
	// started is closed when the turn has come, or conn is closed.
	started chan struct{}
}

// LimitHandshakes returns a copy of config whose key exchanges, on a limited listener, wait for their turn. config must have no GetConfigForClient.
func LimitHandshakes(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if c := FindConn(hello.Conn); c.IsLimited() {
			return nil, c.waitForHandshakeTurn(hello.SupportedProtos)
		}
		return nil, nil
	}
	return config
}

// waitForHandshakeTurn takes the client's ALPN protocols, and fails if c is closed meanwhile.
func (c *Conn) waitForHandshakeTurn(protocols []string) error {
	c.listener.chargeTime(helloTime)
	q := &c.listener.http1Handshakes
	if slices.ContainsFunc(protocols, func(protocol string) bool { return protocol != "http/1.1" }) {
		q = &c.listener.multiplexedHandshakes
	}
	helloAge, hasLeft := c.getClientState()
	if hasLeft {
		return c.checkClient()
	} else if helloAge < maxImmediateAge && q.takeImmediateTurn() {
		return nil
	}
	c.isWaiting.Store(true)
	defer c.isWaiting.Store(false)
	turn := &handshakeTurn{conn: c, started: make(chan struct{})}
	defer q.addTurn(turn)()
	timer := time.NewTimer(firstAlertDelay - helloAge)
	defer timer.Stop()
	for alertCount := 0; ; alertCount++ {
		select {
		case <-turn.started:
			return c.queued.Err()
		case <-c.queued.Done():
			return net.ErrClosed
		case <-timer.C:
		}
		if alertCount == maxAlertCount {
			c.evict()
		} else if c.checkClient() == nil {
			c.sendBusyAlert()
			timer.Reset(alertInterval)
		}
	}
}

func (c *Conn) getClientState() (dataAge time.Duration, hasLeft bool) {
	hasLeft = true
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { dataAge, hasLeft = getPeerState(descriptor) }) // It fails only after Close.
	}
	return dataAge, hasLeft
}

// checkClient closes c if its client has left.
func (c *Conn) checkClient() error {
	if _, hasLeft := c.getClientState(); hasLeft {
		c.evict()
		return net.ErrClosed
	}
	return nil
}

// sendBusyAlert cannot block, because only alerts precede it. After an error, the handshake fails too.
func (c *Conn) sendBusyAlert() { _, _ = c.socket.Write([]byte(BusyAlert)) }

// takeImmediateTurn charges a handshake if none waits and the budget covers it.
func (q *handshakeQueue) takeImmediateTurn() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.isServing && q.budget.AllowN(time.Now(), int(handshakeTime.Microseconds()))
}

func (q *handshakeQueue) addTurn(turn *handshakeTurn) (removeTurn func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	element := q.waiting.PushBack(turn)
	if !q.isServing {
		q.isServing = true
		go q.serveTurns()
	}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.waiting.Remove(element)
	}
}

// serveTurns returns when no handshake waits. It selects each one after the wait, so that it is the newest by then.
func (q *handshakeQueue) serveTurns() {
	for turnCount := 0; ; turnCount++ {
		time.Sleep(q.budget.ReserveN(time.Now(), int(handshakeTime.Microseconds())).Delay())
		if turnCount%(turnsPerYield*processors.GetMaxCount()) == 0 {
			processors.WaitForOtherGoroutines()
		}
		if !q.startNewestTurn() {
			return
		}
	}
}

// startNewestTurn reports whether further handshakes wait. One whose client has left does not use up the turn.
func (q *handshakeQueue) startNewestTurn() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.waiting.Len() > 0 {
		turn := q.waiting.Remove(q.waiting.Back()).(*handshakeTurn)
		err := turn.conn.checkClient()
		if close(turn.started); err == nil {
			break
		}
	}
	q.isServing = q.waiting.Len() > 0
	return q.isServing
}
