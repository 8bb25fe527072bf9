package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const (
	acceptRetryDelay   = 100 * time.Millisecond
	refusalLogInterval = 10 * time.Second
)

func (t *Transport) runListener() {
	tlsConfig := connlimit.LimitHandshakes(t.config.Identity.NewPeerServerConfig())
	refusalLog := rate.Sometimes{Interval: refusalLogInterval}
	logRefusal := func(err error) {
		if t.ctx.Err() == nil {
			refusalLog.Do(func() { t.config.Logger.Warn("cannot accept a peer connection", "error", err) })
		}
	}
	for {
		conn, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			logRefusal(err)
			_ = wait.Sleep(t.ctx, acceptRetryDelay) // The loop ends after Close.
			continue
		}
		t.goroutines.Go(func() {
			if err := t.acceptConnection(conn, tlsConfig); err != nil {
				logRefusal(fmt.Errorf("from %s: %w", conn.RemoteAddr(), err))
			}
		})
	}
}

func (t *Transport) acceptConnection(conn net.Conn, tlsConfig *tls.Config) error {
	var l *link
	c, err := t.establishConnection(conn, func(conn net.Conn) *tls.Conn { return tls.Server(conn, tlsConfig) }, func(c *connection) error {
		node, err := pki.GetNodeNumber(c.tls.ConnectionState().PeerCertificates[0])
		if err != nil {
			return err
		}
		_, peer := topology.LocateNode(node)
		if node != topology.GetNodeNumber(t.config.Scope.Group, peer) || peer == t.config.Seat {
			return fmt.Errorf("node %d is not another member of group %d", node, t.config.Scope.Group)
		}
		if err := t.receiveHello(c, peer); err != nil {
			return err
		}
		c.socket.limited.MarkAuthenticated()
		l = t.links[peer][c.remote.Channel]
		return t.sendHello(c, l)
	})
	if err != nil {
		return err
	}
	return l.startConnection(c)
}
