package http2filter

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"golang.org/x/net/http2"
)

type acceptResult struct {
	conn net.Conn
	err  error
}

type listener struct {
	net.Listener
	results chan acceptResult
	ctx     context.Context
	cancel  context.CancelFunc
}

// NewListener is tls.NewListener, but returns each connection after its handshake, and as the result of
// wrapConn if it uses HTTP/2. An http.Server passes only a *tls.Conn to its other ALPN protocols.
// inner must bound the number of connections that have not completed their handshakes.
func NewListener(inner net.Listener, config *tls.Config, handshakeTimeout time.Duration, wrapConn func(*tls.Conn) net.Conn) net.Listener {
	l := &listener{Listener: inner, results: make(chan acceptResult)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go func() {
		for l.ctx.Err() == nil {
			conn, err := inner.Accept()
			if err != nil {
				l.deliverResult(acceptResult{err: err})
				continue
			}
			go func() {
				secured := tls.Server(conn, config)
				stopClosing := context.AfterFunc(l.ctx, func() { conn.Close() })
				// An error of these calls means that conn is closed.
				_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
				// A *tls.Conn keeps the error of its handshake, which the server reports.
				isHTTP2 := secured.Handshake() == nil && secured.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS
				_ = conn.SetDeadline(time.Time{})
				result := acceptResult{conn: secured}
				if isHTTP2 {
					result.conn = wrapConn(secured)
				}
				if l.deliverResult(result) {
					stopClosing()
				}
			}()
		}
	}()
	return l
}

func (l *listener) deliverResult(result acceptResult) (isDelivered bool) {
	select {
	case l.results <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
