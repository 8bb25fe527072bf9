package connlimit

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The dials of an HTTP/1.1 flood take the listener's CPU time for 3 s. They precede the client's in the kernel's backlog.
func TestNewClientHearsOfTheNodeBehindAFloodOfDials(t *testing.T) {
	t.Parallel()
	s := startBusyServer(t)
	s.listener.cpuBudget.SetLimit(1000)
	s.listener.cpuBudget.ReserveN(time.Now(), s.listener.cpuBudget.Burst())
	s.listener.chargeTime(3 * time.Millisecond)
	conn, err := net.Dial("tcp", s.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Second)))
	reads := make(chan string, 64)
	require.Error(t, tls.Client(recordingConn{conn, reads}, &tls.Config{ServerName: "node", NextProtos: []string{"h2"}}).Handshake())
	firstRead := <-reads
	testenv.ExpectFailure(t, "A flood of dials delays new connections", func(t require.TestingT) { require.Equal(t, BusyAlert, firstRead) })
}
