package routing

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// servingResponse is a ProbeResponse with is_serving.
var servingResponse = []byte{8, 1}

// frameWriter writes a scripted server's frames. A write error shows only in what the client receives.
type frameWriter struct {
	*http2.Framer
	buffer *bufio.Writer
	socket net.Conn
}

func (w frameWriter) writeBody(streamID uint32, body []byte, endsStream bool) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	_ = encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
	_ = encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/proto", Sensitive: true})
	_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
	_ = w.WriteData(streamID, endsStream, body)
}

func (w frameWriter) closeSocket(resets bool) {
	_ = w.buffer.Flush()
	if resets {
		_ = w.socket.(*net.TCPConn).SetLinger(0)
	}
	w.socket.Close()
}

// serveFrames passes each frame of socket to handleFrame. It acknowledges no ping.
func serveFrames(socket net.Conn, handleFrame func(frameWriter, http2.Frame)) {
	defer socket.Close()
	publicKey, key, _ := ed25519.GenerateKey(nil)
	certificate, _ := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, key)
	conn := tls.Server(socket, &tls.Config{NextProtos: []string{"h2"}, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}})
	_, _ = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	w := frameWriter{buffer: bufio.NewWriter(conn), socket: socket}
	w.Framer = http2.NewFramer(w.buffer, conn)
	_ = w.WriteSettings()
	settingsSize := w.buffer.Buffered()
	for frame, err := w.ReadFrame(); err == nil; frame, err = w.ReadFrame() {
		// The settings wait for the first response, because both ends of a pipe cannot write at once.
		if handleFrame(w, frame); w.buffer.Buffered() > settingsSize {
			_, settingsSize = w.buffer.Flush(), 0
		}
	}
}

func endsRequest(frame http2.Frame) bool {
	header := frame.Header()
	return (header.Type == http2.FrameHeaders || header.Type == http2.FrameData) && header.Flags.Has(http2.FlagDataEndStream)
}

func newTestNode(t *testing.T, address string) *Node {
	router := NewRouter(Config{Roots: pki.AnyAuthority})
	t.Cleanup(router.Close)
	return router.GetNodeAt(0, address)
}

func startScriptedNode(t *testing.T, handleFrame func(frameWriter, http2.Frame)) *Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serveFrames(socket, handleFrame)
		}
	}()
	return newTestNode(t, listener.Addr().String())
}

// sendProbe fails the test if the request does not end by itself.
func sendProbe(t *testing.T, node *Node) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	response, err := node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
	require.NoError(t, ctx.Err())
	require.Equal(t, err == nil, response.GetIsServing())
	return err
}

func TestEachRequestEndsAndALaterOneSucceedsAfterAConnectionFault(t *testing.T) {
	for name, injectFault := range map[string]func(w frameWriter, streamID uint32){
		"GOAWAY without open streams": func(w frameWriter, id uint32) {
			w.writeBody(id, servingResponse, true)
			_ = w.WriteGoAway(id, http2.ErrCodeNo, nil)
		},
		"GOAWAY with open streams": func(w frameWriter, id uint32) {
			_ = w.WriteGoAway(id, http2.ErrCodeNo, nil)
			w.writeBody(id, servingResponse, true)
		},
		"GOAWAY with an error":      func(w frameWriter, _ uint32) { _ = w.WriteGoAway(0, http2.ErrCodeEnhanceYourCalm, nil) },
		"closed connection":         func(w frameWriter, _ uint32) { w.closeSocket(false) },
		"refused stream":            func(w frameWriter, id uint32) { _ = w.WriteRSTStream(id, http2.ErrCodeRefusedStream) },
		"stream ends with NO_ERROR": func(w frameWriter, id uint32) { _ = w.WriteRSTStream(id, http2.ErrCodeNo) },
		"reset before the response": func(w frameWriter, _ uint32) { w.closeSocket(true) },
		"reset after the response":  func(w frameWriter, id uint32) { w.writeBody(id, servingResponse, true); w.closeSocket(true) },
		"end inside the body":       func(w frameWriter, id uint32) { w.writeBody(id, servingResponse[:1], false); w.closeSocket(false) },
	} {
		t.Run(name, func(t *testing.T) {
			var isFaultPending atomic.Bool
			node := startScriptedNode(t, func(w frameWriter, frame http2.Frame) {
				if id := frame.Header().StreamID; endsRequest(frame) && isFaultPending.Swap(false) {
					injectFault(w, id)
				} else if endsRequest(frame) {
					w.writeBody(id, servingResponse, true)
				}
			})
			// A request may reach the previous connection before the client has noticed its end.
			for range 30 {
				for isFaultPending.Store(true); isFaultPending.Load(); {
					_ = sendProbe(t, node)
				}
			}
			require.Eventually(t, func() bool { return sendProbe(t, node) == nil }, time.Minute, time.Millisecond)
		})
	}
}

func TestInterruptedBodyIsNoResponseAlthoughItDecodes(t *testing.T) {
	for name, interruptBody := range map[string]func(w frameWriter, streamID uint32){
		"reset stream":      func(w frameWriter, id uint32) { _ = w.WriteRSTStream(id, http2.ErrCodeInternal) },
		"closed connection": func(w frameWriter, _ uint32) { w.closeSocket(false) },
		"GOAWAY":            func(w frameWriter, id uint32) { _ = w.WriteGoAway(id, http2.ErrCodeNo, nil); w.closeSocket(false) },
	} {
		var hasResponded atomic.Bool
		node := startScriptedNode(t, func(w frameWriter, frame http2.Frame) {
			if endsRequest(frame) {
				hasResponded.Store(true)
				w.writeBody(frame.Header().StreamID, servingResponse, false)
				interruptBody(w, frame.Header().StreamID)
			}
		})
		require.Error(t, sendProbe(t, node), name)
		require.True(t, hasResponded.Load(), name)
	}
}

func TestResponseAboveTheSizeLimitFails(t *testing.T) {
	const frameSize = 16 << 10
	body, streamID, sentSize, window := bytes.Repeat(servingResponse, frameSize/2), uint32(0), 0, 0
	node := startScriptedNode(t, func(w frameWriter, frame http2.Frame) {
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			size, _ := frame.Value(http2.SettingInitialWindowSize)
			window += int(size)
		case *http2.WindowUpdateFrame:
			if frame.StreamID != 0 {
				window += int(frame.Increment)
			}
		}
		if endsRequest(frame) {
			streamID = frame.Header().StreamID
			w.writeBody(streamID, nil, false)
		}
		for ; streamID != 0 && sentSize <= MaxMessageSize && sentSize+frameSize <= window; sentSize += frameSize {
			_ = w.WriteData(streamID, sentSize+frameSize > MaxMessageSize, body)
		}
	})
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(sendProbe(t, node)))
}

func TestCancellationResetsTheStream(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	resetCodes := make(chan http2.ErrCode, 1)
	node := startScriptedNode(t, func(_ frameWriter, frame http2.Frame) {
		if reset, isReset := frame.(*http2.RSTStreamFrame); isReset {
			resetCodes <- reset.ErrCode
		} else if endsRequest(frame) {
			cancel()
		}
	})
	_, err := node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
	require.Equal(t, connect.CodeCanceled, connect.CodeOf(err))
	require.Equal(t, http2.ErrCodeCancel, <-resetCodes)
}

func TestCloseEndsTheRequestsInFlightAndPreventsLaterOnes(t *testing.T) {
	var requestCount atomic.Int64
	var router atomic.Pointer[Router]
	node := startScriptedNode(t, func(_ frameWriter, frame http2.Frame) {
		if endsRequest(frame) {
			requestCount.Add(1)
			router.Load().Close()
		}
	})
	router.Store(node.router)
	// Only Close can then end the request.
	node.transport.HTTP2.SendPingTimeout = 0
	require.ErrorContains(t, sendProbe(t, node), "the client is closed")
	require.ErrorContains(t, sendProbe(t, node), "the client is closed")
	require.EqualValues(t, 1, requestCount.Load())
}

// newPipeNode runs serve for each connection, with its number from 1.
func newPipeNode(t *testing.T, serve func(socket net.Conn, number int64)) *Node {
	node := newTestNode(t, "127.0.0.1:1")
	var dialCount atomic.Int64
	node.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		t.Cleanup(func() { server.Close() })
		go serve(server, dialCount.Add(1))
		return client, nil
	}
	return node
}

func TestRequestFailsIfTheHandshakeNeverCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, startTime := newPipeNode(t, func(socket net.Conn, _ int64) { _, _ = io.Copy(io.Discard, socket) }), time.Now()
		require.ErrorContains(t, sendProbe(t, node), "TLS handshake timeout")
		require.Equal(t, connectTimeout, time.Since(startTime))
	})
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, startTime := newPipeNode(t, func(socket net.Conn, number int64) {
			serveFrames(socket, func(w frameWriter, frame http2.Frame) {
				if number > 1 && endsRequest(frame) {
					w.writeBody(frame.Header().StreamID, servingResponse, true)
				}
			})
		}), time.Now()
		require.Error(t, sendProbe(t, node))
		require.Equal(t, pingInterval+connectTimeout, time.Since(startTime))
		synctest.Wait()
		require.NoError(t, sendProbe(t, node))
	})
}
