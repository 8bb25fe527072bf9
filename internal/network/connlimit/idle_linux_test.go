package connlimit

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// receiveHello returns the connection of a new, idle listener that has read a byte from its client.
func receiveHello(t *testing.T) *Conn {
	server, client := openConnection(t, openListener(t, &Limiter{}))
	_, err := client.Write([]byte{handshakeRecordType})
	require.NoError(t, err)
	_, err = server.Read(make([]byte, 1))
	require.NoError(t, err)
	return server
}

// isHandshakeQueued cancels c.queued, so that only a handshake that bypasses the queue succeeds.
func isHandshakeQueued(t *testing.T, c *Conn, protocol string) bool {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c.queued = ctx
	return c.waitForHandshakeTurn([]string{protocol}) != nil
}

func TestIdleListenerQueuesNoRecentHandshake(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"http/1.1", "h2"} {
		// If the host stalls the test beyond maxImmediateAge, either result is correct.
		for isRecent := false; !isRecent; {
			c := receiveHello(t)
			isQueued := isHandshakeQueued(t, c, protocol)
			helloAge, hasLeft := c.getClientState()
			require.False(t, hasLeft)
			isRecent = helloAge < maxImmediateAge
			require.False(t, isRecent && isQueued, protocol)
		}
	}
}

// A process that gets little CPU time never spends its budget, so the age of a hello must show that it is busy.
func TestIdleListenerQueuesAndThenServesALateHandshake(t *testing.T) {
	t.Parallel()
	queued, served := receiveHello(t), receiveHello(t)
	// The kernel's clock has ticks of up to 10 ms.
	time.Sleep(firstAlertDelay + 50*time.Millisecond)
	require.True(t, isHandshakeQueued(t, queued, "h2"))
	require.NoError(t, served.waitForHandshakeTurn([]string{"h2"}))
}
