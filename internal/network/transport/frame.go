package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
)

// A connection carries frames inside TLS. The first in each direction is the
// hello, and an empty one is a heartbeat.
//
//	+---------------------------+------------------------+
//	| length: uint32 big-endian | payload: length bytes  |
//	+---------------------------+------------------------+
const frameHeaderSize = 4

// maxRecordSize is the plaintext limit of one TLS record (RFC 8446, section 5.1).
const maxRecordSize = 16 << 10

// recordOverhead is the header, the content type and the tag of a TLS 1.3 record.
const recordOverhead = 5 + 1 + 16

// frameReader decodes frames from an untrusted stream.
type frameReader struct {
	source io.Reader
	header [frameHeaderSize]byte
}

// readFrame returns a payload of at most maxSize bytes, which belongs to the caller.
func (r *frameReader) readFrame(maxSize int) ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(r.header[:])
	if uint64(size) > uint64(maxSize) {
		return nil, fmt.Errorf("a frame has %d bytes, expected at most %d", size, maxSize)
	}
	payload := bufferpool.Get(int(size))
	if _, err := io.ReadFull(r.source, payload); err != nil {
		return nil, err
	}
	return payload, nil
}

// frameWriter encodes frames. It is not safe for concurrent use.
type frameWriter struct {
	target io.Writer
	record []byte
}

// writeFrame joins the header with a payload that fits in the same TLS record, and copies no larger one.
func (w *frameWriter) writeFrame(payload []byte) error {
	w.record = binary.BigEndian.AppendUint32(w.record[:0], uint32(len(payload)))
	if frameHeaderSize+len(payload) <= maxRecordSize {
		w.record, payload = append(w.record, payload...), nil
	}
	_, err := w.target.Write(w.record)
	if err == nil && len(payload) > 0 {
		_, err = w.target.Write(payload)
	}
	return err
}

// computeCiphertextSize returns the size of the full TLS records of a large frame, with that of its header.
func computeCiphertextSize(payloadSize int) int {
	return frameHeaderSize + payloadSize + (payloadSize/maxRecordSize+2)*recordOverhead
}
