package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectSocket(t *testing.T) (local *socket, remote net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	remote, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { remote.Close(); accepted.Close() })
	local, err = newSocket(accepted)
	require.NoError(t, err)
	local.startBuffering()
	return local, remote
}

func TestBatchHoldsWritesUntilTheReleaseOrTheirMaxAge(t *testing.T) {
	local, remote := connectSocket(t)
	var batch WriteBatch
	sendByte := func(value byte) (unsentSize int) {
		_, _ = local.Write([]byte{value})
		batch.flushSocket(local)
		return local.getUnsentSize()
	}
	batch.HoldWrites()
	require.Equal(t, []int{1, 2}, []int{sendByte(1), sendByte(2)})
	time.Sleep(maxHoldTime)
	batch.HoldWrites()
	require.Equal(t, 1, sendByte(3))
	batch.ReleaseWrites()
	require.Zero(t, local.getUnsentSize())
	require.Zero(t, sendByte(4))
	received := make([]byte, 4)
	_, err := io.ReadFull(remote, received)
	require.NoError(t, err)
	require.Equal(t, []byte{1, 2, 3, 4}, received)
}

// A server's last frame says why it closes the connection.
func TestCloseSendsTheHeldFrames(t *testing.T) {
	local, remote := connectSocket(t)
	stream := &Stream{socket: local, writer: frameWriter{target: local}, maxUnsentSize: 1, batch: &WriteBatch{}}
	stream.batch.HoldWrites()
	require.True(t, stream.Send([]byte("refusal")))
	stream.Close()
	payload, err := (&frameReader{source: remote}).readFrame(maxRecordSize)
	require.NoError(t, err)
	require.Equal(t, "refusal", string(payload))
}

// A server holds its replies until that call, so without it a request that ends with the buffer would get none.
func TestReaderAnnouncesEachReadThatBlocks(t *testing.T) {
	local, remote := connectSocket(t)
	var calls []bool
	local.beforeRead = func(mayBlock bool) {
		if calls = append(calls, mayBlock); mayBlock {
			_, _ = remote.Write([]byte{1, 2})
		}
	}
	for range 3 {
		_, err := local.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	require.Equal(t, []bool{true, false, false, true}, calls)
}
