package http2filter

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
)

var refusal = NewResponse(http.StatusTooManyRequests, http.Header{"Reason": {"busy"}}, bytes.Repeat([]byte("r"), 4<<10))

// refuseByPath answers the requests for /refused.
func refuseByPath(request Request, canSendBody bool) *Response {
	if request.GetField(":path") != "/refused" {
		return nil
	} else if !canSendBody {
		return NewResponse(http.StatusTooManyRequests, nil, nil)
	}
	return refusal
}

// The bodies exceed both connection windows several times, and each request adds to the client's HPACK table.
func TestHiddenStreamsLeaveTheOthersIntact(t *testing.T) {
	var servedCount, connectionCount atomic.Int64
	source := httptest.NewUnstartedServer(nil)
	source.EnableHTTP2 = true
	source.StartTLS()
	defer source.Close()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{HTTP2: &http.HTTP2Config{MaxReadFrameSize: maxFrameSize}, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		servedCount.Add(1)
		writer.Header()["Echo"] = append(request.Header["Shared"], request.Header["Unique"]...)
		_, _ = io.Copy(writer, request.Body)
	})}
	defer server.Close()
	go server.Serve(NewListener(inner, source.TLS, time.Minute, func(conn *tls.Conn) net.Conn { //nolint:errcheck // It ends with Close.
		connectionCount.Add(1)
		return NewConn(conn, conn.ConnectionState(), refuseByPath)
	}))
	client := source.Client()
	transport := client.Transport.(*http.Transport)
	transport.MaxConnsPerHost, transport.HTTP2 = 1, &http.HTTP2Config{MaxReceiveBufferPerConnection: minSpareWindowSize - 1}
	const requestCount = 3000
	var requests errgroup.Group
	for index := range requestCount {
		// The filter answers nothing before the server's first response.
		if index == 1 {
			require.NoError(t, requests.Wait())
			requests.SetLimit(4)
		}
		requests.Go(func() error {
			path, body := []string{"/served", "/refused", "/refused"}[index%3], strings.Repeat("b", 1+rand.N(20<<10))
			expected := fmt.Sprintf("200 [%d %d] %s", index/7, index, body)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+inner.Addr().String()+path, strings.NewReader(body))
			request.Header = http.Header{"Shared": {fmt.Sprint(index / 7)}, "Unique": {fmt.Sprint(index)}}
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			received, err := io.ReadAll(response.Body)
			if path == "/refused" {
				expected = "429 [] " + string(refusal.Body[:len(refusal.Body)*len(response.Header["Reason"])])
			}
			if actual := fmt.Sprintf("%d %v %s", response.StatusCode, response.Header["Echo"], received); err != nil || actual != expected {
				return fmt.Errorf("request %d got %.40q and the error %w, expected %.40q", index, actual, err, expected)
			}
			return nil
		})
	}
	require.NoError(t, requests.Wait())
	require.EqualValues(t, []int64{requestCount / 3, 1}, []int64{servedCount.Load(), connectionCount.Load()})
}

// memoryConn has the client's bytes in Reader, and collects the client's input in written.
type memoryConn struct {
	net.Conn
	reader  io.Reader
	written bytes.Buffer
}

func (c *memoryConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
func (c *memoryConn) Write(data []byte) (int, error)  { return c.written.Write(data) }

// scriptedClient writes frames to a Conn. Its Framer reads what the Conn has sent.
type scriptedClient struct {
	*http2.Framer
	t           testing.TB
	conn        *Conn
	sent, block bytes.Buffer
	inner       memoryConn
	encoder     *hpack.Encoder
}

func newScriptedClient(t testing.TB, settings ...http2.Setting) *scriptedClient {
	c := &scriptedClient{t: t}
	c.Framer, c.encoder, c.inner.reader = http2.NewFramer(&c.sent, &c.inner.written), hpack.NewEncoder(&c.block), &c.sent
	c.conn = NewConn(&c.inner, tls.ConnectionState{}, refuseByPath)
	c.conn.writer.hasResponded.Store(true)
	c.sent.WriteString(http2.ClientPreface)
	require.NoError(t, c.WriteSettings(settings...))
	require.NoError(t, c.WriteWindowUpdate(0, minSpareWindowSize))
	return c
}

func (c *scriptedClient) sendRequest(streamID uint32, path string) {
	c.block.Reset()
	require.NoError(c.t, c.encoder.WriteField(hpack.HeaderField{Name: ":method", Value: "POST"}))
	require.NoError(c.t, c.encoder.WriteField(hpack.HeaderField{Name: ":path", Value: path}))
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: c.block.Bytes(), EndHeaders: true, PadLength: 3, Priority: http2.PriorityParam{Weight: 1},
	}))
	require.NoError(c.t, c.WriteData(streamID, true, []byte("body")))
}

// readAsServer returns what the server gets of the frames so far.
func (c *scriptedClient) readAsServer() []byte {
	data, err := io.ReadAll(c.conn)
	require.NoError(c.t, err)
	return data
}

func describeFrames(t *testing.T, data []byte) (frames []string) {
	for framer := http2.NewFramer(nil, bytes.NewReader(bytes.TrimPrefix(data, []byte(http2.ClientPreface)))); ; {
		frame, err := framer.ReadFrame()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return frames
		}
		description := fmt.Sprintf("%v %d", frame.Header().Type, frame.Header().StreamID)
		if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate {
			description += fmt.Sprintf(" +%d", update.Increment)
		}
		frames = append(frames, description)
	}
}

func TestServerGetsNoFrameOfAHiddenStreamAndNoRefundForItsAnswer(t *testing.T) {
	c := newScriptedClient(t)
	c.readAsServer()
	c.sendRequest(1, "/refused")
	require.NoError(t, c.WriteRSTStream(1, http2.ErrCodeCancel))
	require.NoError(t, c.WriteWindowUpdate(0, 1))
	require.NoError(t, c.WriteWindowUpdate(0, uint32(len(refusal.Body))+6))
	c.sendRequest(3, "/served")
	require.Equal(t, []string{"WINDOW_UPDATE 0 +7", "HEADERS 3", "DATA 3"}, describeFrames(t, c.readAsServer()))
	require.Equal(t, []string{"HEADERS 1", "DATA 1"}, describeFrames(t, c.inner.written.Bytes()))
}

func TestAnswerWaitsForTheEndOfTheServersHeaderBlock(t *testing.T) {
	block := appendFrame(appendFrame(nil, http2.FrameHeaders, 0, 1, []byte("a")), http2.FrameContinuation, http2.FlagHeadersEndHeaders, 1, []byte("bc"))
	for splitOffset := 1; splitOffset < len(block); splitOffset++ {
		c := newScriptedClient(t)
		_, err := c.conn.Write(block[:splitOffset])
		require.NoError(t, err)
		c.sendRequest(3, "/refused")
		c.readAsServer()
		_, err = c.conn.Write(block[splitOffset:])
		require.NoError(t, err)
		require.Equal(t, []string{"HEADERS 1", "CONTINUATION 1", "HEADERS 3", "DATA 3"}, describeFrames(t, c.inner.written.Bytes()))
	}
}

func TestNoAnswerViolatesTheClientsSettingsOrWindow(t *testing.T) {
	small := newScriptedClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	resized := newScriptedClient(t)
	require.NoError(t, resized.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize}))
	for _, c := range []*scriptedClient{small, resized} {
		c.sendRequest(1, "/refused")
		sent := bytes.Clone(c.sent.Bytes())
		require.Equal(t, sent, c.readAsServer())
	}

	c := newScriptedClient(t)
	c.sendRequest(1, "/refused")
	c.readAsServer()
	_, err := c.conn.Write(appendFrame(nil, http2.FrameData, 0, 3, make([]byte, initialWindowSize+minSpareWindowSize-len(refusal.Body))))
	require.NoError(t, err)
	_, err = c.conn.Write(appendFrame(nil, http2.FrameData, 0, 3, []byte("a")))
	require.ErrorIs(t, err, errUnreadResponses)
}

// A connection without an answer changes no byte, and one with answers ends without a panic.
func FuzzRead(f *testing.F) {
	c := newScriptedClient(f)
	c.sendRequest(1, "/served")
	c.sendRequest(3, "/refused")
	c.sendRequest(5, "/served")
	f.Add(c.sent.Bytes())
	f.Add(append(appendFrame([]byte(http2.ClientPreface), http2.FrameHeaders, 0, 1, []byte{0x80}), "rest"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := NewConn(&memoryConn{reader: iotest.HalfReader(bytes.NewReader(data))}, tls.ConnectionState{}, func(Request, bool) *Response { return nil })
		received, _ := io.ReadAll(conn)
		require.True(t, bytes.HasPrefix(data, received))
		require.Less(t, len(data)-len(received), frameHeaderSize+maxFrameSize, "only a truncated frame may be missing")
		conn = NewConn(&memoryConn{reader: bytes.NewReader(data)}, tls.ConnectionState{}, refuseByPath)
		conn.writer.hasResponded.Store(true)
		_, _ = io.ReadAll(conn)
	})
}
