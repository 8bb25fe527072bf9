package transport

import (
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxConnectionCount bounds the connections of one link.
	maxConnectionCount = 6
	// retireAfterTicks gives the peer time to start using a new connection
	// before the one that it supersedes is retired.
	retireAfterTicks = 2
)

// link holds the connections of one channel to one seat. There are several
// while one is being replaced, and when several processes claim the seat.
type link struct {
	transport  *Transport
	peer       seat.Index
	channel    Channel
	batch      *WriteBatch
	wakeDialer chan struct{}
	// hasDialed is closed when the first dial has ended, or none is needed.
	hasDialed chan struct{}

	mutex   sync.Mutex
	address string
	// connections is ordered newest first.
	connections []*connection
}

func (l *link) isAuthorized(c *connection) bool {
	return l.transport.config.IsAuthorized(l.peer, c.remote.Keys)
}

// isPrimary reports whether connections[index] is the one in use for its
// process. A connection without the authorized key never supersedes one with it.
func (l *link) isPrimary(index int) bool {
	c := l.connections[index]
	return !c.isRetired && !slices.ContainsFunc(l.connections[:index], func(newer *connection) bool {
		return !newer.isRetired && newer.hasSameOrigin(c) && (l.isAuthorized(newer) || !l.isAuthorized(c))
	})
}

// appendTargets appends the connections that a message is sent on. A signing
// message goes to the newest authorized process. A control message goes to
// every process: a member whose key was replaced by a thief must learn of it,
// and a lagging member does not know the newest keys.
func (l *link) appendTargets(targets []*connection) []*connection {
	for i, c := range l.connections {
		switch {
		case !l.isPrimary(i):
		case l.channel == Control:
			targets = append(targets, c)
		case l.isAuthorized(c):
			return append(targets, c)
		}
	}
	return targets
}

func (l *link) sendPayload(payload []byte) bool {
	isQueued := false
	l.mutex.Lock()
	targets := l.appendTargets(make([]*connection, 0, maxConnectionCount))
	for _, c := range targets {
		isQueued = c.queueFrame(payload, l.channel.GetMaxMessageSize()) || isQueued
	}
	l.mutex.Unlock()
	for _, c := range targets {
		l.batch.flushSocket(c.socket)
	}
	return isQueued
}

func (l *link) isConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.appendTargets(nil)) > 0
}

// isResponsive reports whether a connection in use has received a byte within 1.5 heartbeat periods.
func (l *link) isResponsive() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.appendTargets(nil), func(c *connection) bool {
		return c.socket.getSilence() < l.transport.config.TickInterval*3/2
	})
}

func (l *link) setAddress(address string) {
	l.mutex.Lock()
	hasChanged := l.address != address
	l.address = address
	l.mutex.Unlock()
	if hasChanged {
		l.notifyDialer()
	}
}

// addConnection makes c the newest connection, and reports false if the link is at its limit.
func (l *link) addConnection(c *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= maxConnectionCount && !l.evictFor(c) {
		return false
	}
	// Both sides may have dialed at once, so the address passes in both directions.
	for _, other := range l.connections {
		switch {
		case !other.hasSameOrigin(c):
		case c.address == "":
			c.address = other.address
		default:
			other.address = c.address
		}
	}
	if len(l.connections) == 0 {
		l.transport.config.Logger.Info("peer connected", "seat", l.peer, "channel", l.channel.String())
	}
	l.connections = slices.Insert(l.connections, 0, c)
	l.transport.GetCounters(l.channel).Connections.Add(1)
	return true
}

// evictFor closes the oldest of the least useful connections, unless those are
// more useful than candidate.
func (l *link) evictFor(candidate *connection) bool {
	rankConnection := func(c *connection) int {
		switch {
		case c.isRetired:
			return 0
		case l.isAuthorized(c):
			return 3
		case c.address != "" && c.address == l.address:
			return 2
		}
		return 1
	}
	evictedIndex := 0
	for i, c := range l.connections {
		if rankConnection(c) <= rankConnection(l.connections[evictedIndex]) {
			evictedIndex = i
		}
	}
	if rankConnection(l.connections[evictedIndex]) > rankConnection(candidate) {
		return false
	}
	l.connections[evictedIndex].socket.Close()
	l.connections = slices.Delete(l.connections, evictedIndex, evictedIndex+1)
	return true
}

func (l *link) removeConnection(c *connection, cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.retire()
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == c })
	if len(l.connections) == 0 && l.transport.ctx.Err() == nil {
		l.transport.config.Logger.Info("peer disconnected", "seat", l.peer, "channel", l.channel.String(), "error", cause)
	}
	l.notifyDialer()
}

// checkConnections sends heartbeats, closes dead connections and retires superseded ones.
func (l *link) checkConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, c := range l.connections {
		if c.silentTicks++; c.socket.hasRead.Swap(false) {
			c.silentTicks = 0
		}
		if c.supersededTicks++; l.isPrimary(i) {
			c.supersededTicks = 0
		}
		switch {
		case c.silentTicks >= maxSilentTicks:
			c.socket.Close()
		case c.isRetired:
		// The sides may disagree on which connection is newest, so only the lower seat decides.
		case c.supersededTicks >= retireAfterTicks && l.transport.config.Seat < l.peer:
			c.retire()
		default:
			c.queueFrame(nil, l.channel.GetMaxMessageSize())
			c.socket.flush()
			c.socket.watchDelivery()
		}
	}
}
