package connlimit

import (
	"io"
	"net"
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

func TestBusyListenerDropsOnlyATLSHandshakeWithAnAlert(t *testing.T) {
	for firstByte, expected := range map[byte]string{handshakeRecordType: BusyAlert, 'G': ""} {
		server, client := openBusyConnection(t)
		_, err := client.Write([]byte{firstByte})
		require.NoError(t, err)
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, net.ErrClosed)
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Equal(t, expected, string(received))
	}
}
