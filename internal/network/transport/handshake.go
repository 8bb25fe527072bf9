package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// handshakeTimeout bounds the TLS handshake and both hellos together.
const handshakeTimeout = 5 * time.Second

// establishConnection runs the TLS handshake and then exchangeHellos. It closes conn on failure.
func (t *Transport) establishConnection(conn net.Conn, wrap func(net.Conn) *tls.Conn, exchangeHellos func(*connection) error) (*connection, error) {
	s, err := newSocket(conn)
	if err != nil {
		conn.Close()
		return nil, err
	}
	c := &connection{socket: s, tls: wrap(s)}
	c.reader.source, c.writer.target = c.tls, c.tls

	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, func() { conn.Close() })
	if err = c.tls.Handshake(); err == nil {
		err = exchangeHellos(c)
	}
	if !stopTimeout() {
		err = fmt.Errorf("the handshake did not finish within %s: %w", handshakeTimeout, ctx.Err())
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	s.startBuffering()
	return c, nil
}

func (t *Transport) bindConnection(c *connection, from, to seat.Index) (binding, error) {
	state := c.tls.ConnectionState()
	exporter, err := state.ExportKeyingMaterial(exporterLabel, nil, exporterSize)
	return binding{Scope: t.config.Scope, From: from, To: to, Exporter: exporter}, err
}

func (t *Transport) sendHello(c *connection, l *link) error {
	b, err := t.bindConnection(c, t.config.Seat, l.peer)
	if err != nil {
		return err
	}
	t.keyMutex.Lock()
	local := signHello(b, l.channel, t.instance, t.memberKeys)
	t.keyMutex.Unlock()
	if len(local.Keys) == 0 {
		return errors.New("the member keys are not loaded")
	}
	c.localKeys = local.Keys
	return c.writer.writeFrame(local.encode())
}

func (t *Transport) receiveHello(c *connection, peer seat.Index) error {
	b, err := t.bindConnection(c, peer, t.config.Seat)
	if err != nil {
		return err
	}
	data, err := c.reader.readFrame(maxHelloSize)
	if err != nil {
		return fmt.Errorf("cannot read the hello: %w", err)
	}
	c.remote, err = verifyHello(b, data)
	return err
}

// startConnection puts an established connection into use, or closes it.
func (l *link) startConnection(c *connection) error {
	if !l.addConnection(c) {
		c.socket.Close()
		return fmt.Errorf("seat %d already has %d %s connections", l.peer, maxConnectionCount, l.channel)
	}
	// The member keys may have changed during the handshake.
	l.notifyDialer()
	l.transport.goroutines.Go(func() { l.serveConnection(c) })
	return nil
}
