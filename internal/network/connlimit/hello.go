package connlimit

import (
	"crypto/tls"
	"errors"
	"syscall"
)

var errClientGone = errors.New("the client closed the connection before the TLS key exchange")

// RefuseAbandonedHello is the GetConfigForClient of a TLS server on a limited listener. It fails a handshake
// whose client has already closed the connection. While a node is paused its kernel accepts
// connections, and the key exchanges for all those that timed out would delay its recovery by seconds.
func RefuseAbandonedHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if c := FindConn(hello.Conn); c != nil && c.isClosedByPeer() {
		return nil, errClientGone
	}
	return nil, nil //nolint:nilnil // The server keeps its configuration.
}

// isClosedByPeer reports whether the next read would fail. It neither blocks nor consumes data.
func (c *Conn) isClosedByPeer() (isClosed bool) {
	raw, err := c.SyscallConn()
	return err != nil || raw.Control(func(descriptor uintptr) {
		size, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		isClosed = err == nil && size == 0 || errors.Is(err, syscall.ECONNRESET)
	}) != nil || isClosed
}
