package connlimit

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOneSmallReadAfterTheAnswerSkipsTheWaitForCPUTime(t *testing.T) {
	// The budget is overdrawn for more than an hour.
	openAnswered := func() (server *Conn, startRead func(size int) <-chan error) {
		server, client := openBusyConnection(t)
		server.listener.cpuBudget.SetLimit(1)
		_, err := server.Write([]byte("answer"))
		require.NoError(t, err)
		return server, func(size int) <-chan error {
			_, err := client.Write(make([]byte, size))
			require.NoError(t, err)
			result := make(chan error, 1)
			go func() {
				_, err := server.Read(make([]byte, size))
				result <- err
			}()
			return result
		}
	}
	requireWait := func(server *Conn, result <-chan error) {
		select {
		case err := <-result:
			t.Fatalf("the read did not wait; its error is %v", err)
		case <-time.After(20 * time.Millisecond):
		}
		server.evict()
		require.ErrorIs(t, <-result, net.ErrClosed)
	}

	server, startRead := openAnswered()
	tokens := server.listener.cpuBudget.Tokens()
	select {
	case err := <-startRead(maxFinalFlightSize):
		require.NoError(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("the end of the handshake waits for CPU time")
	}
	require.Less(t, server.listener.cpuBudget.Tokens(), tokens, "the read is not charged")
	requireWait(server, startRead(1))

	server, startRead = openAnswered()
	requireWait(server, startRead(maxFinalFlightSize+1))
}
