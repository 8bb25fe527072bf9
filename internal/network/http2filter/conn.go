// Package http2filter answers chosen HTTP/2 requests on the reader of their connection, before net/http starts a
// stream and a goroutine for them. That costs a quarter as much (journal/cost-of-a-refusal.md).
//
// It hides whole streams from net/http, which still enforces the protocol for all others. Until its first
// answer on a connection it changes no byte, and after a frame that it does not expect it only copies bytes.
package http2filter

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderSize = 9
	// maxFrameSize and headerTableSize are the defaults of HTTP/2, which the server must not raise.
	maxFrameSize, headerTableSize = 16 << 10, 4096
	// maxHiddenCount bounds the streams whose answer waits for the end of their request.
	maxHiddenCount = 1024
	// minRefundSize is the amount of discarded DATA from which the client gets its window back.
	minRefundSize = 8 << 10
	// maxRetainedSize bounds the buffers that an idle connection keeps.
	maxRetainedSize = 2 << 10
	settingSize     = 6
	prioritySize    = 5
)

var errUnexpectedFrame = errors.New("a connection with hidden streams has sent a malformed, continued or oversized frame")

// Request is the header of a request that has a body. It is valid only during a call of a Filter.
type Request []hpack.HeaderField

// GetField takes a name in lower case, and returns the first value, or the empty string.
func (r Request) GetField(name string) string {
	if index := slices.IndexFunc(r, func(field hpack.HeaderField) bool { return field.Name == name }); index >= 0 {
		return r[index].Value
	}
	return ""
}

// Filter returns the answer to a request, or nil to pass it to the server. It must not block.
// If canSendBody is false, the client's flow control permits only an answer without a body.
type Filter func(request Request, canSendBody bool) *Response

// Conn is an HTTP/2 connection after its TLS handshake. One goroutine reads, and one writes.
type Conn struct {
	net.Conn
	state  tls.ConnectionState
	filter Filter
	writer frameWriter

	// The fields below belong to the reader. The server reads unread, and then copiedSize bytes of Conn.
	frame, unread []byte
	copiedSize    int
	// isBypassed ends the parsing of frames.
	isBypassed bool
	decoder    *hpack.Decoder
	fields     Request
	fieldsSize int
	// encoder is nil until a header block has been hidden. From then on the server's HPACK table differs from
	// the client's, so each block is encoded anew, without a table.
	encoder *hpack.Encoder
	block   bytes.Buffer
	// hidden holds the answers to the hidden streams whose requests have not ended.
	hidden map[uint32]*Response
	// lastID is the newest stream, and lastPassedID the newest that the server knows.
	lastID, lastPassedID uint32
	discardedSize        int
	hasSettings          bool
	// mayAnswer is false after a setting with which a Response might not comply.
	mayAnswer bool
}

// NewConn takes a connection of which nothing has been read or written.
func NewConn(inner net.Conn, state tls.ConnectionState, filter Filter) *Conn {
	c := &Conn{Conn: inner, state: state, filter: filter, copiedSize: len(http2.ClientPreface), mayAnswer: true}
	c.writer.target = inner
	c.writer.window.Store(initialWindowSize)
	c.decoder = hpack.NewDecoder(headerTableSize, func(field hpack.HeaderField) {
		if c.fieldsSize += int(field.Size()); c.fieldsSize <= maxFrameSize {
			c.fields = append(c.fields, field)
		}
	})
	c.decoder.SetMaxStringLength(maxFrameSize)
	return c
}

// ConnectionState lets an http.Server select HTTP/2.
func (c *Conn) ConnectionState() tls.ConnectionState { return c.state }

// NetConn returns the connection of NewConn.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) { return c.writer.writeServerBytes(data) }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 && c.copiedSize == 0 && !c.isBypassed {
		if err := c.readFrame(); err != nil {
			return 0, err
		}
	}
	if len(c.unread) > 0 {
		size := copy(buffer, c.unread)
		c.unread = c.unread[size:]
		return size, nil
	} else if c.isBypassed {
		return c.Conn.Read(buffer)
	}
	size, err := c.Conn.Read(buffer[:min(len(buffer), c.copiedSize)])
	c.copiedSize -= size
	return size, err
}

func (c *Conn) extendFrame(size int) error {
	offset := len(c.frame)
	c.frame = slices.Grow(c.frame, size)[:offset+size]
	_, err := io.ReadFull(c.Conn, c.frame[offset:])
	return err
}

// readFrame leaves in unread and copiedSize what the server gets of the next frame, which may be nothing.
func (c *Conn) readFrame() error {
	if c.frame, c.unread = c.frame[:0], nil; cap(c.frame) > maxRetainedSize || c.fieldsSize > maxRetainedSize {
		c.frame, c.fields, c.fieldsSize, c.block = nil, nil, 0, bytes.Buffer{}
	}
	if err := c.extendFrame(frameHeaderSize); err != nil {
		return err
	}
	header := parseFrameHeader(c.frame)
	if header.Length > maxFrameSize {
		return c.bypassFilter()
	}
	isHidden := c.hidden[header.StreamID] != nil || header.StreamID > c.lastPassedID && header.StreamID <= c.lastID
	if !isHidden && header.Type != http2.FrameHeaders && header.StreamID != 0 {
		c.unread, c.copiedSize = c.frame, int(header.Length)
		return nil
	}
	if err := c.extendFrame(int(header.Length)); err != nil {
		return err
	}
	payload := c.frame[frameHeaderSize:]
	switch {
	case header.Type == http2.FrameHeaders && !c.decodeFields(header, payload):
		return c.bypassFilter()
	case isHidden:
		return c.discardFrame(header)
	case header.Type == http2.FrameHeaders:
		c.filterHeaders(header)
		return nil
	case header.Type == http2.FrameSettings && !header.Flags.Has(http2.FlagSettingsAck):
		c.observeSettings(payload)
	case header.Type == http2.FrameWindowUpdate && len(payload) == 4:
		if increment := binary.BigEndian.Uint32(payload); increment > 0 && increment < 1<<31 {
			if increment = c.writer.addWindow(increment); increment == 0 {
				return nil
			}
			binary.BigEndian.PutUint32(payload, increment)
		}
	}
	c.unread = c.frame
	return nil
}

// bypassFilter leaves the current frame and all later ones to the server, unless that has missed a header block.
func (c *Conn) bypassFilter() error {
	if c.encoder != nil {
		return errUnexpectedFrame
	}
	c.unread, c.isBypassed, c.decoder, c.fields = c.frame, true, nil, nil
	return nil
}

// decodeFields reports whether payload is a whole header block whose fields fit in one frame.
func (c *Conn) decodeFields(header http2.FrameHeader, payload []byte) bool {
	start, end := 0, len(payload)
	if header.Flags.Has(http2.FlagHeadersPadded) && end > 0 {
		start, end = 1, end-int(payload[0])
	}
	if header.Flags.Has(http2.FlagHeadersPriority) {
		start += prioritySize
	}
	if start > end || !header.Flags.Has(http2.FlagHeadersEndHeaders) {
		return false
	}
	c.fields, c.fieldsSize = c.fields[:0], 0
	_, err := c.decoder.Write(payload[start:end])
	return err == nil && c.decoder.Close() == nil && c.fieldsSize <= maxFrameSize
}

// filterHeaders hides the stream of the decoded fields, or passes them on.
func (c *Conn) filterHeaders(header http2.FrameHeader) {
	isNew := header.StreamID > c.lastID && header.StreamID%2 == 1
	if isNew {
		c.lastID = header.StreamID
	}
	// A client with an Expect field would wait before it ends its request.
	if isNew && c.mayAnswer && c.writer.hasResponded.Load() && !header.Flags.Has(http2.FlagHeadersEndStream) && len(c.hidden) < maxHiddenCount &&
		c.fields.GetField(":method") == http.MethodPost && c.fields.GetField("expect") == "" {
		if response := c.filter(c.fields, c.writer.canSendBody()); response != nil {
			if c.encoder == nil {
				c.encoder, c.hidden = hpack.NewEncoder(&c.block), map[uint32]*Response{}
			}
			c.hidden[header.StreamID] = response
			return
		}
	}
	if isNew {
		c.lastPassedID = header.StreamID
	}
	if c.encoder != nil {
		c.block.Reset()
		for _, field := range c.fields {
			writeLiteralField(c.encoder, field)
		}
		c.frame = appendFrame(c.frame[:0], http2.FrameHeaders, header.Flags&(http2.FlagHeadersEndStream|http2.FlagHeadersEndHeaders), header.StreamID, c.block.Bytes())
	}
	c.unread = c.frame
}

// discardFrame takes a frame of a hidden stream. The answer follows the end of the request, so that no side resets the stream.
// The stream's own window is never refunded. The server's initial one, of 1 MiB, exceeds every valid request.
func (c *Conn) discardFrame(header http2.FrameHeader) error {
	refundSize, response := 0, c.hidden[header.StreamID]
	if header.Type == http2.FrameData {
		if c.discardedSize += int(header.Length); c.discardedSize >= minRefundSize {
			refundSize, c.discardedSize = c.discardedSize, 0
		}
	}
	hasEnded := (header.Type == http2.FrameData || header.Type == http2.FrameHeaders) && header.Flags.Has(http2.FlagDataEndStream)
	if hasEnded || header.Type == http2.FrameRSTStream {
		delete(c.hidden, header.StreamID)
	}
	if !hasEnded {
		response = nil
	}
	return c.writer.writeOwnFrames(header.StreamID, response, refundSize)
}

// observeSettings ends the answers after a new size of the client's HPACK table, which the next header block would have to acknowledge.
func (c *Conn) observeSettings(payload []byte) {
	for ; len(payload) >= settingSize; payload = payload[settingSize:] {
		id, value := http2.SettingID(binary.BigEndian.Uint16(payload)), binary.BigEndian.Uint32(payload[2:])
		if id == http2.SettingHeaderTableSize && c.hasSettings || id == http2.SettingInitialWindowSize && value < maxFrameSize {
			c.mayAnswer = false
		}
	}
	c.hasSettings = true
}
