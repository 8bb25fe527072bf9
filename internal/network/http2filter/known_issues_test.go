package http2filter

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The client uses up the server's initial stream window of 1 MiB, and can end its request only after a frame for that stream.
func TestHiddenStreamThatExceedsItsWindowGetsAFrame(t *testing.T) {
	client := newScriptedClient(t)
	client.sendRequest(1, "/refused")
	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: client.block.Bytes(), EndHeaders: true}))
	for range 1 << 20 / maxFrameSize {
		require.NoError(t, client.WriteData(3, false, make([]byte, maxFrameSize)))
	}
	client.readAsServer()
	require.Contains(t, client.conn.hidden, uint32(3))
	frames := describeFrames(t, client.inner.written.Bytes())
	testenv.ExpectFailure(t, "A flood suspends the limits of a request", func(t require.TestingT) {
		require.Regexp(t, `(HEADERS|RST_STREAM|WINDOW_UPDATE) 3\b`, frames)
	})
}
