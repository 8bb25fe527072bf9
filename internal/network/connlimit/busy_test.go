package connlimit

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// openBusyConnection uses a new listener whose CPU budget is overdrawn for 50 s.
func openBusyConnection(t *testing.T) (server *Conn, client net.Conn) {
	server, client = openConnection(t, openListener(t, &Limiter{}))
	server.listener.cpuBudget.SetLimit(1000)
	server.listener.chargeTime(maxBurstTime)
	server.listener.chargeTime(maxBurstTime)
	return server, client
}

// A flood has used up the listener's CPU time. A client without an SDK gets `overloaded` only if the server can read its request.
func TestBusyListenerReadsTheRequestOfANewClient(t *testing.T) {
	server, client := openBusyConnection(t)
	_, err := io.WriteString(client, "POST / HTTP/1.1\r\nHost: node\r\n\r\n")
	require.NoError(t, err)
	_, err = http.ReadRequest(bufio.NewReader(server))
	require.NoError(t, err)
}
