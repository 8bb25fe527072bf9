package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const (
	// maxSilentTicks is the number of ticks without a received byte after which
	// a connection is dead. Counting ticks, not time, lets a process that was
	// paused read its backlog first.
	maxSilentTicks = 4
	// closeTimeout bounds each step of an orderly close.
	closeTimeout     = 5 * time.Second
	closePollingStep = 10 * time.Millisecond
)

// connection is one TLS connection on which both hellos have been verified.
type connection struct {
	tls       *tls.Conn
	socket    *socket
	reader    frameReader
	localKeys []roster.Key
	remote    *hello

	// The link's mutex guards the fields below.
	writer frameWriter
	// address is where this process dialed the remote instance, on this
	// connection or on one that it replaces; otherwise it is empty.
	address string
	// isRetired is true once this side has sent its last frame.
	isRetired       bool
	silentTicks     int
	supersededTicks int
}

// hasSameOrigin reports whether both connections lead to the same process. The
// instance is only a claim, so they must also share a proven key.
func (c *connection) hasSameOrigin(other *connection) bool {
	return c.remote.Instance == other.remote.Instance &&
		slices.ContainsFunc(c.remote.Keys, func(key roster.Key) bool { return slices.Contains(other.remote.Keys, key) })
}

// hasProvenKeys reports whether this side proved all of keys. Dropping a key
// needs no new connection: this one is no older than any key that it proves.
func (c *connection) hasProvenKeys(keys []roster.Key) bool {
	return !slices.ContainsFunc(keys, func(key roster.Key) bool { return !slices.Contains(c.localKeys, key) })
}

// queueFrame encrypts payload into the socket's buffer, unless that holds maxUnsentSize bytes.
func (c *connection) queueFrame(payload []byte, maxUnsentSize int) bool {
	if c.socket.getUnsentSize() >= maxUnsentSize {
		return false
	}
	if len(payload) > maxRecordSize {
		c.socket.reserveBuffer(computeCiphertextSize(len(payload)))
	}
	return c.writer.writeFrame(payload) == nil
}

// retire ends this side's frames with close_notify. The peer then retires its
// side, and each side reads to the end, so no frame in flight is lost.
func (c *connection) retire() {
	if c.isRetired {
		return
	}
	c.isRetired = true
	// A failure of either call also ends the read loop.
	_ = c.socket.SetReadDeadline(time.Now().Add(closeTimeout))
	_ = c.tls.CloseWrite()
	c.socket.flush()
}

// serveConnection delivers the connection's messages until it ends, and closes it.
func (l *link) serveConnection(c *connection) {
	t := l.transport
	defer context.AfterFunc(t.ctx, func() { c.socket.Close() })()
	defer c.socket.Close()
	err := l.readMessages(c)
	l.removeConnection(c, err)
	if errors.Is(err, io.EOF) {
		ctx, cancel := context.WithTimeout(t.ctx, closeTimeout)
		defer cancel()
		for c.socket.isDraining() && ctx.Err() == nil {
			time.Sleep(closePollingStep)
		}
	}
}

func (l *link) readMessages(c *connection) error {
	counters := l.transport.GetCounters(l.channel)
	for {
		payload, err := c.reader.readFrame(l.channel.GetMaxMessageSize())
		switch {
		case err != nil:
			return err
		case len(payload) == 0:
		case l.channel != Control && !l.isAuthorized(c):
			counters.UnauthorizedMessages.Add(1)
		default:
			counters.ReceivedMessages.Add(1)
			counters.ReceivedBytes.Add(uint64(len(payload)))
			l.transport.config.Receive(Message{Channel: l.channel, From: l.peer, ProvenKeys: c.remote.Keys, Payload: payload})
		}
	}
}
