package connlimit

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openListener(t *testing.T, limiter *Limiter) net.Listener {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { inner.Close() })
	return limiter.LimitListener(inner)
}

func openConnection(t *testing.T, listener net.Listener) (server *Conn, client net.Conn) {
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); accepted.Close() })
	return FindConn(accepted), client
}

func openConnections(t *testing.T, listener net.Listener, count int) (connections []*Conn) {
	for range count {
		c, _ := openConnection(t, listener)
		connections = append(connections, c)
	}
	return connections
}

func isOpen(c *Conn) bool { return c.SetDeadline(time.Time{}) == nil }

func TestSilentConnectionsEvictOnlyTheOldestOfTheirKind(t *testing.T) {
	limiter := &Limiter{GetDescriptorLimit: func() int { return 4 * 10 }}
	flooded, other := openListener(t, limiter), openListener(t, limiter)
	spared := append(openConnections(t, flooded, 2), openConnections(t, other, 1)...)
	spared[0].MarkAuthenticated()
	_, err := spared[1].Write([]byte("handshake"))
	require.NoError(t, err)

	silent := openConnections(t, flooded, 12)
	require.GreaterOrEqual(t, time.Since(silent[3].acceptTime), minAcceptedLifetime)
	for i, c := range append(silent, spared...) {
		require.Equal(t, i >= 4, isOpen(c), "connection %d", i)
	}
	openCount, evictedCount := limiter.GetCounts()
	require.Equal(t, 10, openCount)
	require.EqualValues(t, 4, evictedCount)
}

func TestAuthenticatedConnectionsUseHalfOfTheDescriptors(t *testing.T) {
	limiter := &Limiter{GetDescriptorLimit: func() int { return 2 * 6 }}
	listener := openListener(t, limiter)
	var connections []*Conn
	for i := range 7 {
		c, _ := openConnection(t, listener)
		c.MarkAuthenticated()
		require.Equal(t, i == 6, c.IsLimited())
		connections = append(connections, c)
	}
	peer, _ := openConnection(t, openListener(t, limiter))
	peer.MarkAuthenticated()
	require.False(t, peer.IsLimited())

	connections[0].Close()
	connections[0].Close()
	connections[6].MarkAuthenticated()
	require.False(t, connections[6].IsLimited())
	require.Equal(t, 6, connections[6].listener.authenticatedCount)
}

func TestOnlyAnAuthenticatedConnectionReadsBeyondTheMemoryLimit(t *testing.T) {
	listener := openListener(t, &Limiter{})
	for _, isAuthenticated := range []bool{true, false} {
		server, client := openConnection(t, listener)
		if isAuthenticated {
			server.MarkAuthenticated()
		}
		go func() { _, _ = client.Write(make([]byte, maxTotalSize)) }()
		size, err := io.CopyN(io.Discard, struct{ io.Reader }{server}, maxTotalSize)
		if isAuthenticated {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, net.ErrClosed)
			require.Less(t, size, int64(maxTotalSize/sizePerReadByte))
		}
	}
}

// serveRequest runs a request on c that reserves size bytes, and returns the result of that.
func serveRequest(ctx context.Context, c *Conn, size int) (err error) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { err = ReserveMemory(request.Context(), size) })
	LimitHandler(handler, 1).ServeHTTP(nil, httptest.NewRequestWithContext(AttachConn(ctx, c), http.MethodGet, "/", nil))
	return err
}

func TestReservedMemoryIsRefundedWhenTheRequestEnds(t *testing.T) {
	c, _ := openConnection(t, openListener(t, &Limiter{}))
	for range 2 {
		require.NoError(t, serveRequest(t.Context(), c, maxTotalSize/2))
	}
	require.ErrorIs(t, serveRequest(t.Context(), c, maxTotalSize), net.ErrClosed)
	require.False(t, isOpen(c))
}

func TestAuthenticationEndsTheWaitForCPUTime(t *testing.T) {
	c, _ := openConnection(t, openListener(t, &Limiter{}))
	for delay := time.Duration(0); delay < time.Hour; {
		delay = c.listener.chargeTime(maxBurstTime)
	}
	result := make(chan error)
	go func() { result <- serveRequest(t.Context(), c, 1) }()
	select {
	case err := <-result:
		t.Fatalf("the request did not wait; its error is %v", err)
	case <-time.After(20 * time.Millisecond):
	}
	c.MarkAuthenticated()
	require.NoError(t, <-result)
}
