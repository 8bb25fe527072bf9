package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The API server refuses a connection's signatures by this age.
func TestIdleSocketHasNoBacklogAfterAReadThatFillsItsBuffer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	receiver, err := newSocket(accepted)
	require.NoError(t, err)

	const idleTime = 100 * time.Millisecond
	buffer := make([]byte, 1)
	for range 2 {
		time.AfterFunc(idleTime, func() { _, _ = sender.Write([]byte{1}) })
		_, err = receiver.Read(buffer)
		require.NoError(t, err)
	}
	age := GetBacklogAge(receiver)
	require.Less(t, age, idleTime/2)
}
