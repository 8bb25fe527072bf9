package wire

import (
	"encoding/binary"
)

// AppendUint64s appends each value in 8 bytes.
func AppendUint64s(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return data
}

// AppendFlag appends 0 or 1.
func AppendFlag(data []byte, flag bool) []byte {
	if flag {
		return append(data, 1)
	}
	return append(data, 0)
}

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

// Reader consumes untrusted bytes. After an error it returns zero values, so
// the caller checks only IsComplete.
type Reader struct {
	Data      []byte
	hasFailed bool
}

func (r *Reader) requireTrue(condition bool) {
	if !condition {
		r.Data, r.hasFailed = nil, true
	}
}

// IsComplete reports whether every read has succeeded and no byte is left.
func (r *Reader) IsComplete() bool { return !r.hasFailed && len(r.Data) == 0 }

// ReadBytes consumes size bytes, and returns them without a copy.
func (r *Reader) ReadBytes(size int) []byte {
	if r.requireTrue(size <= len(r.Data)); r.hasFailed || size == 0 {
		return nil
	}
	field := r.Data[:size:size]
	r.Data = r.Data[size:]
	return field
}

// ReadRest consumes all remaining bytes.
func (r *Reader) ReadRest() []byte { return r.ReadBytes(len(r.Data)) }

// ReadUint64 consumes 8 bytes.
func (r *Reader) ReadUint64() uint64 {
	var value [8]byte
	copy(value[:], r.ReadBytes(len(value)))
	return binary.BigEndian.Uint64(value[:])
}

// ReadUint8 consumes one byte.
func (r *Reader) ReadUint8() byte {
	var value [1]byte
	copy(value[:], r.ReadBytes(len(value)))
	return value[0]
}

// ReadFlag consumes the result of AppendFlag.
func (r *Reader) ReadFlag() bool {
	flag := r.ReadUint8()
	r.requireTrue(flag <= 1)
	return flag == 1
}

func (r *Reader) readField() []byte {
	size, count := binary.Uvarint(r.Data)
	isMinimal := count == 1 || count > 1 && r.Data[count-1] != 0
	if r.requireTrue(isMinimal && size <= MaxPayloadSize); r.hasFailed {
		return nil
	}
	r.Data = r.Data[count:]
	return r.ReadBytes(int(size))
}
