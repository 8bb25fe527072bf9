package codec

import "encoding/binary"

// Reader reads the fields of a packed record. After the first field that the data lacks, every read returns zero and HasFailed is true.
type Reader struct {
	data      []byte
	hasFailed bool
}

// NewReader returns a reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// HasFailed reports whether a read has failed.
func (r *Reader) HasFailed() bool { return r.hasFailed }

// ReadBytes returns the next size bytes without a copy, or nil if size is 0.
func (r *Reader) ReadBytes(size uint64) (field []byte) {
	if size > uint64(len(r.data)) {
		r.data, r.hasFailed = nil, true
	} else if size > 0 {
		field, r.data = r.data[:size:size], r.data[size:]
	}
	return field
}

// ReadUvarint returns the next value of binary.AppendUvarint.
func (r *Reader) ReadUvarint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.data, r.hasFailed = nil, true
		return 0
	}
	r.data = r.data[size:]
	return value
}
