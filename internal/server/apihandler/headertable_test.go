package apihandler

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A client without a credential may change SETTINGS_HEADER_TABLE_SIZE between its requests (RFC 9113,
// section 6.5.2). Before Go 1.27, that races with the server's encoder of headers, and ends the process.
func TestServerAnswersWhileTheHeaderTableSizeChanges(t *testing.T) {
	const batchCount, batchSize, maxTableSize = 300, 32, 4096
	server := NewServer(http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	server.Protocols = new(http.Protocols)
	server.Protocols.SetUnencryptedHTTP2(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings())
	require.NoError(t, framer.WriteWindowUpdate(0, 1<<30))

	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	streamID := uint32(1)
	for range batchCount {
		for i := range uint32(batchSize) {
			block.Reset()
			for _, field := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":authority", "node"}, {":path", "/"}} {
				require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
			require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: i % 2 * maxTableSize}))
			streamID += 2
		}
		for responseCount := 0; responseCount < batchSize; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			require.NotContains(t, []http2.FrameType{http2.FrameRSTStream, http2.FrameGoAway}, frame.Header().Type)
			if data, isData := frame.(*http2.DataFrame); isData && data.StreamEnded() {
				responseCount++
			}
		}
	}
}
