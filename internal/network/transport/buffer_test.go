package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// Sockets share their large buffers, and no socket may return one to the pool while the kernel has not taken all of it.
func TestQueuedFramesSurviveTheReuseOfBuffers(t *testing.T) {
	const frameCount = 200
	buildPayload := func(socketIndex, frameIndex int) []byte {
		sizes := []int{1, maxRecordSize - frameHeaderSize, maxRecordSize - frameHeaderSize + 1, maxRecordSize + 1, 120_000, 300_000}
		return bytes.Repeat([]byte{byte(2*frameIndex + socketIndex)}, sizes[frameIndex%len(sizes)])
	}
	var connections [2]*connection
	for i := range connections {
		local, remote := connectSocket(t)
		connections[i] = &connection{socket: local, writer: frameWriter{target: local}, reader: frameReader{source: remote}}
	}
	for frameIndex := range frameCount {
		for socketIndex, c := range connections {
			require.True(t, c.queueFrame(buildPayload(socketIndex, frameIndex), 1<<30))
			c.socket.flush()
		}
	}
	for frameIndex := range frameCount {
		for socketIndex, c := range connections {
			payload, err := c.reader.readFrame(1 << 20)
			require.NoError(t, err)
			require.True(t, bytes.Equal(buildPayload(socketIndex, frameIndex), payload), "frame %d of socket %d", frameIndex, socketIndex)
		}
	}
}

func TestBatchHoldsNoLargeFrame(t *testing.T) {
	local, _ := connectSocket(t)
	var batch WriteBatch
	batch.HoldWrites()
	_, _ = local.Write(make([]byte, maxRecordSize))
	batch.flushSocket(local)
	require.Empty(t, batch.sockets)
	require.Less(t, local.getUnsentSize(), maxRecordSize)
}
