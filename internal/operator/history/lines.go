package history

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
)

// maxLineSize bounds one line in bytes. A record with a 64 KiB message needs about 130 KiB.
const maxLineSize = 1 << 20

// Bytes is a byte string that JSON encodes as hex.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err == nil {
		*b = decoded
	}
	return err
}

// ReadLines decodes JSON Lines and calls visit with each value and its line
// number, counted from 1. It skips blank lines, and adds the line number to errors.
func ReadLines[T any](reader io.Reader, visit func(line int, value *T) error) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineSize)
	line := 1
	for ; scanner.Scan(); line++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		var value T
		err := json.Unmarshal(scanner.Bytes(), &value)
		if err == nil {
			err = visit(line, &value)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return nil
}
