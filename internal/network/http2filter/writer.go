package http2filter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	initialWindowSize = 1<<16 - 1
	// minSpareWindowSize is the connection window that a client must have open for an answer with a body.
	minSpareWindowSize = 4 << 20
	// maxPendingSize bounds the answers that wait for the server to complete a frame.
	maxPendingSize = 1 << 20
)

var errUnreadResponses = errors.New("a connection with hidden streams does not read its responses")

// Response is an answer without trailers. It is immutable.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
	block  []byte
}

// NewResponse takes a header and a body of less than 16 KiB each.
func NewResponse(status int, header http.Header, body []byte) *Response {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	writeLiteralField(encoder, hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range header {
		for _, value := range values {
			writeLiteralField(encoder, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	return &Response{Status: status, Header: header, Body: body, block: block.Bytes()}
}

// writeLiteralField neither uses nor changes a dynamic table, because a sensitive field never enters one.
func writeLiteralField(encoder *hpack.Encoder, field hpack.HeaderField) {
	field.Sensitive = true
	_ = encoder.WriteField(field) // A write to a buffer cannot fail.
}

func parseFrameHeader(data []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(data) >> 8, Type: http2.FrameType(data[3]), Flags: http2.Flags(data[4]), StreamID: binary.BigEndian.Uint32(data[5:]) &^ (1 << 31),
	}
}

func appendFrame(data []byte, frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) []byte {
	data = append(binary.BigEndian.AppendUint32(data, uint32(len(payload))<<8|uint32(frameType)), byte(flags))
	return append(binary.BigEndian.AppendUint32(data, streamID), payload...)
}

// frameWriter inserts the filter's frames between those of the server.
type frameWriter struct {
	target io.Writer
	// window is the client's connection window. The server believes that it is larger by debt, which belongs to the reader.
	window atomic.Int64
	debt   int64
	// hasResponded means that the server has sent its settings, and has acknowledged the first size of the client's HPACK table.
	hasResponded atomic.Bool

	mutex sync.Mutex
	// header holds headerSize bytes of the server's current frame, of whose payload remainingSize bytes are still to come.
	header                    [frameHeaderSize]byte
	headerSize, remainingSize int
	// isInBlock means that a CONTINUATION must follow.
	isInBlock, hasSentBody bool
	pending                []byte
}

func (w *frameWriter) canSendBody() bool { return w.window.Load() >= minSpareWindowSize }

// addWindow returns the part of a client's increment that the server gets.
func (w *frameWriter) addWindow(increment uint32) uint32 {
	w.window.Add(int64(increment))
	repaidSize := min(w.debt, int64(increment))
	w.debt -= repaidSize
	return increment - uint32(repaidSize)
}

// writeServerBytes fails before it would exceed the client's window. That needs a debt, and
// a client that has since left minSpareWindowSize bytes of responses unacknowledged.
func (w *frameWriter) writeServerBytes(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for rest := data; len(rest) > 0; {
		skippedSize := min(w.remainingSize, len(rest))
		copiedSize := copy(w.header[w.headerSize:], rest[skippedSize:])
		rest, w.remainingSize = rest[skippedSize+copiedSize:], w.remainingSize-skippedSize
		if w.headerSize += copiedSize; w.headerSize < frameHeaderSize {
			break
		}
		header := parseFrameHeader(w.header[:])
		w.headerSize, w.remainingSize = 0, int(header.Length)
		w.isInBlock = (header.Type == http2.FrameHeaders || header.Type == http2.FrameContinuation) && !header.Flags.Has(http2.FlagHeadersEndHeaders)
		if header.Type == http2.FrameHeaders {
			w.hasResponded.Store(true)
		} else if header.Type == http2.FrameData && w.window.Add(-int64(header.Length)) < 0 && w.hasSentBody {
			return 0, errUnreadResponses
		}
	}
	size, err := w.target.Write(data)
	if err == nil {
		err = w.flushPendingLocked()
	}
	return size, err
}

// writeOwnFrames sends response unless it is nil, and refunds refundSize bytes of the server's connection
// window. It blocks while the client does not read, and so stops reading that client's requests.
func (w *frameWriter) writeOwnFrames(streamID uint32, response *Response, refundSize int) error {
	if response == nil && refundSize == 0 {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if refundSize > 0 {
		w.pending = appendFrame(w.pending, http2.FrameWindowUpdate, 0, 0, binary.BigEndian.AppendUint32(nil, uint32(refundSize)))
	}
	if response != nil && len(response.Body) == 0 {
		w.pending = appendFrame(w.pending, http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, streamID, response.block)
	} else if response != nil {
		w.pending = appendFrame(w.pending, http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID, response.block)
		w.pending = appendFrame(w.pending, http2.FrameData, http2.FlagDataEndStream, streamID, response.Body)
		w.debt, w.hasSentBody = w.debt+int64(len(response.Body)), true
		if w.window.Add(-int64(len(response.Body))) < 0 {
			return errUnreadResponses
		}
	}
	if len(w.pending) > maxPendingSize {
		return errUnreadResponses
	}
	return w.flushPendingLocked()
}

func (w *frameWriter) flushPendingLocked() error {
	if len(w.pending) == 0 || w.headerSize > 0 || w.remainingSize > 0 || w.isInBlock {
		return nil
	}
	_, err := w.target.Write(w.pending)
	if w.pending = w.pending[:0]; cap(w.pending) > maxRetainedSize {
		w.pending = nil
	}
	return err
}
