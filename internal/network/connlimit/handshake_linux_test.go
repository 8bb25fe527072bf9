package connlimit

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// busyServer is a TLS server whose handshakes get a turn only from the test.
type busyServer struct {
	*httptest.Server
	t        *testing.T
	listener *listener
}

func startBusyServer(t *testing.T) busyServer {
	s := busyServer{t: t, listener: openListener(t, &Limiter{}).(*listener)}
	s.listener.http1Handshakes.isServing, s.listener.multiplexedHandshakes.isServing = true, true
	s.Server = &httptest.Server{Listener: s.listener, TLS: LimitHandshakes(&tls.Config{}), Config: &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusTooManyRequests) }),
	}}
	s.StartTLS()
	t.Cleanup(s.Close)
	return s
}

// recordingConn passes on what each read returns.
type recordingConn struct {
	net.Conn
	reads chan string
}

func (c recordingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.reads <- string(buffer[:size])
	return size, err
}

// startHandshake returns once the server has queued it.
func (s busyServer) startHandshake(q *handshakeQueue, protocols ...string) (client *tls.Conn, reads chan string, result chan error) {
	countWaiting := func() int {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		return q.waiting.Len()
	}
	conn, err := net.Dial("tcp", s.Listener.Addr().String())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	config, previousCount := s.Client().Transport.(*http.Transport).TLSClientConfig.Clone(), countWaiting()
	config.ServerName, config.NextProtos, reads, result = "example.com", protocols, make(chan string, 64), make(chan error, 1)
	client = tls.Client(recordingConn{conn, reads}, config)
	go func() { result <- client.Handshake() }()
	require.Eventually(s.t, func() bool { return countWaiting() > previousCount }, time.Minute, time.Millisecond)
	return client, reads, result
}

func getNewestConn(q *handshakeQueue) *Conn {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiting.Back().Value.(*handshakeTurn).conn
}

func TestWaitingClientHearsOfTheNodeAndKeepsItsConnection(t *testing.T) {
	t.Parallel()
	s := startBusyServer(t)
	client, reads, result := s.startHandshake(&s.listener.http1Handshakes)
	require.Equal(t, BusyAlert, <-reads)
	s.listener.http1Handshakes.startNewestTurn()
	require.NoError(t, <-result)
	_, err := io.WriteString(client, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	response, _ := io.ReadAll(client)
	require.Contains(t, string(response), "429 Too Many Requests")
}

func TestNewestHandshakeWhoseClientWaitsGetsTheTurn(t *testing.T) {
	t.Parallel()
	s := startBusyServer(t)
	q := &s.listener.http1Handshakes
	_, _, oldest := s.startHandshake(q, "http/1.1")
	_, _, newer := s.startHandshake(q, "http/1.1")
	abandoned, _, _ := s.startHandshake(q, "http/1.1")
	abandonedConn := getNewestConn(q)
	abandoned.NetConn().Close()
	require.Eventually(t, func() bool { _, hasLeft := abandonedConn.getClientState(); return hasLeft }, time.Minute, time.Millisecond)
	_, _, multiplexed := s.startHandshake(&s.listener.multiplexedHandshakes, "h2", "http/1.1")

	require.True(t, q.startNewestTurn())
	require.NoError(t, <-newer)
	require.False(t, isOpen(abandonedConn))
	require.Empty(t, oldest)
	require.False(t, s.listener.multiplexedHandshakes.startNewestTurn())
	require.NoError(t, <-multiplexed)
}

func TestWaitingHandshakeEndsWithAnAlertAtItsEviction(t *testing.T) {
	t.Parallel()
	s := startBusyServer(t)
	q := &s.listener.http1Handshakes
	_, reads, result := s.startHandshake(q)
	getNewestConn(q).addSize(maxTotalSize)
	require.Error(t, <-result)
	require.True(t, IsBusyAlert([]byte(<-reads)))
}

func TestHandshakesBeyondTheBurstWaitForTheirBudget(t *testing.T) {
	t.Parallel()
	s := startBusyServer(t)
	q, turnCount := &s.listener.http1Handshakes, 3
	var results []chan error
	for range turnCount {
		_, _, result := s.startHandshake(q)
		results = append(results, result)
	}
	// One handshake per 10 ms.
	startTime := time.Now()
	q.budget.SetLimit(rate.Limit(100 * handshakeTime.Microseconds()))
	q.budget.ReserveN(startTime, q.budget.Burst())
	q.serveTurns()
	require.Greater(t, time.Since(startTime), time.Duration(turnCount-1)*10*time.Millisecond)
	for _, result := range results {
		require.NoError(t, <-result)
	}
}
