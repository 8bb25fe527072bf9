package connlimit

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionThatHasWaitedTooLongIsDroppedOnlyByABusyListener(t *testing.T) {
	listener := openListener(t, &Limiter{})
	sendHello := func() *Conn {
		server, client := openConnection(t, listener)
		_, err := client.Write([]byte("hello"))
		require.NoError(t, err)
		return server
	}
	readHello := func(c *Conn) error {
		_, err := c.Read(make([]byte, 5))
		return err
	}
	whileIdle, whileBusy, authenticated := sendHello(), sendHello(), sendHello()
	authenticated.MarkAuthenticated()
	// The kernel's clock has ticks of up to 10 ms.
	time.Sleep(maxWaitTime + 50*time.Millisecond)
	require.NoError(t, readHello(whileIdle))

	recent, client := openConnection(t, listener)
	budget := recent.listener.cpuBudget
	budget.SetLimit(1)
	budget.AllowN(time.Now(), budget.Burst()*3/4)
	require.ErrorIs(t, readHello(whileBusy), net.ErrClosed)
	require.False(t, isOpen(whileBusy))
	require.NoError(t, readHello(authenticated))
	_, err := client.Write([]byte("hellohello"))
	require.NoError(t, err)
	require.NoError(t, readHello(recent))

	// The wait for CPU time counts too.
	recent.listener.chargeTime(maxBurstTime)
	require.ErrorIs(t, readHello(recent), net.ErrClosed)
}

// A process that gets little CPU time never spends its budget on handshakes alone.
func TestManyConnectionsThatHaveWaitedTooLongMakeAListenerBusy(t *testing.T) {
	listener := openListener(t, &Limiter{})
	var connections []*Conn
	for range 8 {
		server, client := openConnection(t, listener)
		_, err := client.Write([]byte("hello"))
		require.NoError(t, err)
		connections = append(connections, server)
	}
	time.Sleep(maxWaitTime + 50*time.Millisecond)
	connections[0].listener.cpuBudget.SetLimit(1)
	var errs []error
	for _, c := range connections {
		_, err := c.Read(make([]byte, 5))
		errs = append(errs, err)
	}
	require.NoError(t, errs[0])
	require.ErrorIs(t, errs[len(errs)-1], net.ErrClosed)
}
