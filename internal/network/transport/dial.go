package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/tcpdial"
)

const (
	connectTimeout = 2 * time.Second
	// A peer that restarts dials at once itself, so the backoff delays only the
	// recovery from a network failure.
	minDialBackoff = 20 * time.Millisecond
	maxDialBackoff = time.Second
	// maxStartDelay bounds the wait for a peer that is paused or cut off.
	maxStartDelay = 300 * time.Millisecond
	// maxDialFailureCount exceeds 1, so that one late handshake of a busy peer retires no working connection.
	maxDialFailureCount = 2
)

func (l *link) notifyDialer() {
	select {
	case l.wakeDialer <- struct{}{}:
	default:
	}
}

// getDialAddress returns the address to dial, or "" if the link needs no new
// connection. An accepted connection suffices only if it is authorized, so a
// stolen TLS key does not keep this node from the member at the address.
func (l *link) getDialAddress() string {
	keys := l.transport.getPublicKeys()
	if len(keys) == 0 {
		return ""
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, c := range l.connections {
		if l.isPrimary(i) && c.hasProvenKeys(keys) && (c.address == l.address || c.address == "" && l.isAuthorized(c)) {
			return ""
		}
	}
	return l.address
}

// runDialer dials whenever the link lacks a suitable connection.
func (l *link) runDialer() {
	t := l.transport
	backoff, hasWarned, reportDial := minDialBackoff, false, sync.OnceFunc(func() { close(l.hasDialed) })
	failureCount := 0
	for t.ctx.Err() == nil {
		address := l.getDialAddress()
		if address == "" {
			backoff, hasWarned, failureCount = minDialBackoff, false, 0
			reportDial()
			select {
			case <-t.ctx.Done():
			case <-l.wakeDialer:
			}
			continue
		}
		err := l.dialPeer(address)
		if failureCount++; err == nil {
			failureCount = 0
		}
		if failureCount >= maxDialFailureCount {
			l.retireOutdatedConnections()
		}
		if err != nil && !hasWarned && backoff == maxDialBackoff && t.ctx.Err() == nil {
			hasWarned = true
			t.config.Logger.Warn("cannot connect to peer", "seat", l.peer, "channel", l.channel.String(), "address", address, "error", err)
		}
		reportDial()
		// A success also waits, which bounds the rate if the peer closes each connection.
		_ = wait.Sleep(t.ctx, minDialBackoff) // The loop ends after Close.
		l.waitForRetry(address, rand.N(backoff))
		backoff = min(2*backoff, maxDialBackoff)
	}
}

// retireOutdatedConnections retires each connection on which this side has not proven all its keys.
// The peer then dials, which passes a new key on if connections can be opened in only that direction.
func (l *link) retireOutdatedConnections() {
	keys := l.transport.getPublicKeys()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, c := range l.connections {
		if !c.hasProvenKeys(keys) {
			c.retire()
		}
	}
}

// waitForRetry waits for timeout, or until the link no longer needs to dial address.
func (l *link) waitForRetry(address string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(l.transport.ctx, timeout)
	defer cancel()
	for ctx.Err() == nil && l.getDialAddress() == address {
		select {
		case <-ctx.Done():
		case <-l.wakeDialer:
		}
	}
}

func (l *link) dialPeer(address string) error {
	t := l.transport
	ctx, cancel := context.WithTimeout(t.ctx, connectTimeout)
	defer cancel()
	conn, err := tcpdial.Dial(ctx, t.config.Dialer, address)
	if err != nil {
		return err
	}
	tlsConfig := t.config.Identity.NewPeerClientConfig(topology.GetNodeNumber(t.config.Scope.Group, l.peer))
	c, err := t.establishConnection(conn, func(conn net.Conn) *tls.Conn { return tls.Client(conn, tlsConfig) }, func(c *connection) error {
		if err := t.sendHello(c, l); err != nil {
			return err
		}
		if err := t.receiveHello(c, l.peer); err != nil {
			return err
		}
		if c.remote.Channel != l.channel {
			return errors.New("the peer's hello names another channel")
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.address = address
	return l.startConnection(c)
}
