package agent

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/server/apihandler"
)

// Frames carry unary Connect calls in protobuf, any number at a time on one stream. The TypeScript
// SDK uses them, because HTTP costs Node.js more than a signature costs the agent. Integers are big-endian.
//
//	request   | body size 4 | call ID 4 | path size 2   | path | body |
//	response  | body size 4 | call ID 4 | HTTP status 2 | body |
//
// A request without a path cancels the call with its ID. An agent that shuts down sends a response with the call ID 0, the status 503 and
// the number of frames that it has read, in 8 bytes. It answers only those, so the client can send the others to its successor.
const (
	framesPath      = "/frames"
	framesProtocol  = "dilmun-frames/1"
	frameHeaderSize = 10
	frameBufferSize = 16 << 10
)

// upgradeConnection serves frames on the connection of request until its client leaves or ctx ends.
func upgradeConnection(ctx context.Context, writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	if request.Header.Get("Upgrade") != framesProtocol || request.ProtoMajor != 1 {
		http.Error(writer, "expected HTTP/1.1 with the header Upgrade: "+framesProtocol, http.StatusUpgradeRequired)
		return
	}
	connection, buffer, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+framesProtocol+"\r\n\r\n"); err != nil {
		return
	}
	callsCtx, cancelCalls := context.WithCancel(context.WithoutCancel(request.Context()))
	defer cancelCalls()
	stream := newFrameStream(timedWriter{connection})
	defer context.AfterFunc(ctx, func() {
		stream.isShuttingDown.Store(true)
		_ = connection.SetReadDeadline(time.Unix(1, 0)) // An error means that the connection is closed.
		time.AfterFunc(shutdownTimeout, func() { cancelCalls(); connection.Close() })
	})()
	if frameCount := stream.serveCalls(callsCtx, buffer.Reader, handler); ctx.Err() == nil {
		cancelCalls()
	} else {
		stream.writeFrame(0, http.StatusServiceUnavailable, binary.BigEndian.AppendUint64(nil, frameCount))
	}
	stream.calls.Wait()
}

// timedWriter closes the connection of a client that does not read.
type timedWriter struct{ net.Conn }

func (w timedWriter) Write(data []byte) (int, error) {
	_ = w.SetWriteDeadline(time.Now().Add(apihandler.IOTimeout)) // After an error, the write fails too.
	size, err := w.Conn.Write(data)
	if err != nil {
		w.Close()
	}
	return size, err
}

// frameStream is the agent's end of one stream of frames.
type frameStream struct {
	calls          sync.WaitGroup
	isShuttingDown atomic.Bool
	// cancels maps the ID of each running call to its context.CancelFunc.
	cancels sync.Map
	// mutex guards writer, and waitingCount is the number of frames that wait for it.
	mutex        sync.Mutex
	writer       *bufio.Writer
	waitingCount atomic.Int64
}

func newFrameStream(writer io.Writer) *frameStream {
	return &frameStream{writer: bufio.NewWriterSize(writer, frameBufferSize)}
}

// writeFrame lets the frames that are ready at the same time share a system call. The reader notices a broken stream.
func (s *frameStream) writeFrame(id uint32, status int, body []byte) {
	s.waitingCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	header := binary.BigEndian.AppendUint32(s.writer.AvailableBuffer(), uint32(len(body)))
	_, _ = s.writer.Write(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(header, id), uint16(status)))
	_, _ = s.writer.Write(body)
	if s.waitingCount.Add(-1) == 0 {
		_ = s.writer.Flush()
	}
}

// serveCalls starts a call for each frame, until a read fails. The handler reads each body from
// the stream itself, so its limits apply to a slow one. It returns the number of complete frames.
func (s *frameStream) serveCalls(ctx context.Context, reader io.Reader, handler http.Handler) uint64 {
	header, isBodyRead := make([]byte, frameHeaderSize), make(chan struct{})
	for frameCount := uint64(0); ; frameCount++ {
		if _, err := io.ReadFull(reader, header); err != nil {
			return frameCount
		}
		size, id, path := int64(binary.BigEndian.Uint32(header)), binary.BigEndian.Uint32(header[4:]), make([]byte, binary.BigEndian.Uint16(header[8:]))
		if _, err := io.ReadFull(reader, path); err != nil || len(path) == 0 && size > 0 {
			return frameCount
		}
		if len(path) == 0 {
			if cancel, isRunning := s.cancels.Load(id); isRunning {
				cancel.(context.CancelFunc)()
			}
			continue
		}
		callCtx, cancel := context.WithCancel(ctx)
		s.cancels.Store(id, cancel)
		body := &frameBody{remaining: io.LimitedReader{R: reader, N: size}, onClose: isBodyRead}
		request := &http.Request{
			Method: http.MethodPost, URL: &url.URL{Path: string(path)}, Header: http.Header{"Content-Type": {"application/proto"}}, Body: body, ContentLength: size,
		}
		s.calls.Go(func() {
			response := &frameResponse{header: http.Header{}, status: http.StatusOK, connection: connlimit.GetSocket(ctx)}
			response.send = sync.OnceFunc(func() {
				body.Close()
				s.cancels.Delete(id)
				cancel()
				// The client repeats a call whose body the shutdown has truncated.
				if body.remaining.N == 0 || !s.isShuttingDown.Load() {
					s.writeFrame(id, response.status, response.Bytes())
				}
			})
			handler.ServeHTTP(response, request.WithContext(callCtx))
			response.send()
		})
		if <-isBodyRead; body.remaining.N > 0 {
			return frameCount
		}
	}
}

// frameBody is the body of one request. Only its handler's goroutine uses it before Close.
type frameBody struct {
	remaining io.LimitedReader
	onClose   chan<- struct{}
}

// Read implements io.Reader. A truncated body is an error, because its start may decode as another request.
func (b *frameBody) Read(buffer []byte) (int, error) {
	if b.onClose == nil {
		return 0, io.EOF
	}
	size, err := b.remaining.Read(buffer)
	if b.remaining.N == 0 {
		b.Close()
	} else if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return size, err
}

// Close implements io.Closer. It returns the stream to the reader of the next frame.
func (b *frameBody) Close() error {
	if b.onClose != nil {
		_, _ = io.Copy(io.Discard, &b.remaining) // After an error, remaining.N ends the stream.
		b.onClose <- struct{}{}
		b.onClose = nil
	}
	return nil
}

// frameResponse implements http.ResponseWriter.
type frameResponse struct {
	bytes.Buffer
	header http.Header
	status int
	send   func()
	// connection is nil on the stream of a parent.
	connection net.Conn
}

func (r *frameResponse) Header() http.Header    { return r.header }
func (r *frameResponse) WriteHeader(status int) { r.status = status }

// sendFrames writes the response to a frame before it returns, so that an unread one counts against the limits of its caller.
func sendFrames(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request)
		if response, isFrame := writer.(*frameResponse); isFrame {
			response.send()
		}
	})
}

// SetReadDeadline lets an eviction end the stream, which cannot skip a body.
func (r *frameResponse) SetReadDeadline(deadline time.Time) error {
	if r.connection == nil {
		return http.ErrNotSupported
	}
	return r.connection.SetReadDeadline(deadline)
}

// SetWriteDeadline has no effect, because a write only fills the buffer.
func (r *frameResponse) SetWriteDeadline(time.Time) error { return nil }
