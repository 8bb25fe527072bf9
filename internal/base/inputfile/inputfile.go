// Package inputfile reads the files that users supply: profiles, keys,
// certificates, configurations and lists. Every error names the file.
package inputfile

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the usual limit on a file, in bytes.
const MaxSize = 1 << 20

// Open opens a regular file or a pipe, and refuses a directory or a device. A
// named pipe without a writer is empty.
func Open(path string) (*os.File, error) {
	switch info, err := os.Stat(path); {
	case err != nil:
		// OpenFile reports it.
	case info.IsDir():
		return nil, fmt.Errorf("%s is a directory, expected a file", path)
	case info.Mode()&fs.ModeDevice != 0:
		return nil, fmt.Errorf("%s is a device, expected a file", path)
	}
	// Without O_NONBLOCK, the call would wait for the writer of a named pipe.
	return os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// ReadBytes returns the content of a file of at most maxSize bytes.
func ReadBytes(path string, maxSize int) ([]byte, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadAll(file, maxSize)
}

// ReadAll is ReadBytes for an open file.
func ReadAll(file *os.File, maxSize int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
	if len(data) > maxSize {
		return nil, fmt.Errorf("%s has more than %d bytes, which is the limit", file.Name(), maxSize)
	}
	return data, err
}

// NewDecoder returns a transformer to UTF-8. A byte order mark selects the
// encoding of its input; input without one stays unchanged.
func NewDecoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

// ReadText is ReadBytes followed by NewDecoder.
func ReadText(path string, maxSize int) ([]byte, error) {
	data, err := ReadBytes(path, maxSize)
	if err != nil {
		return nil, err
	}
	defer clear(data)
	text, _, err := transform.Bytes(NewDecoder(), data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}
