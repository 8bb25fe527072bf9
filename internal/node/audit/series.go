package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	fileExtension = ".jsonl"
	// maxWriteSize is the size from which lines are written. It is well below the smallest file size.
	maxWriteSize = 256 << 10
	// maxHeaderSize bounds the encoding of a header.
	maxHeaderSize = 256
)

type appendableFile interface {
	io.WriteCloser
	Sync() error
}

func openForAppending(path string) (appendableFile, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}

// series is the file NAME.jsonl and its predecessors NAME-NUMBER.jsonl, whose numbers ascend from 1.
// The file is open only during a write, so it can be renamed, truncated or removed at any time.
type series struct {
	directory, name string
	maxFileSize     int64
	// maxFileCount includes the current file.
	maxFileCount int
	logger       *slog.Logger
	openFile     func(path string) (appendableFile, error)
	deletedCount atomic.Uint64

	// isIntact is true if the last write has succeeded, so that the file ends in a whole line of this release.
	isIntact bool
	// needsRollback is true while the file may have lines of a failed write. rollbackFile is the file before that write, or nil if there was none.
	needsRollback bool
	rollbackFile  fs.FileInfo
	// hasRotated is true from a rotation until a later write is synced. Only that shows that the disk keeps what replaces the oldest file.
	hasRotated bool
	// syncedSequence is the Sequence of the last batch that this process has synced to the series.
	syncedSequence uint64
	// rewritten holds the restored batches that the files had already. It is nil until the first batch is flushed.
	rewritten map[*batch]bool
}

func (s *series) getPath() string { return filepath.Join(s.directory, s.name+fileExtension) }

func (s *series) getRotatedPath(number uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-%010d%s", s.name, number, fileExtension))
}

// appendLines writes whole lines to one file. It removes those of a failed call before it writes any
// others, so a retry takes no further space: a device's error shows only at the sync, after the file has grown.
func (s *series) appendLines(data []byte, needsSync bool) error {
	if err := s.rollBack(); err != nil {
		return err
	}
	err := s.prepareFile(int64(len(data)))
	if err == nil {
		err = s.writeOrRollBack(data, needsSync || s.hasRotated)
	}
	if s.isIntact = err == nil; s.isIntact && s.hasRotated {
		s.hasRotated = false
		s.deleteOldestFiles()
	}
	return err
}

func (s *series) writeOrRollBack(data []byte, needsSync bool) error {
	before, err := os.Stat(s.getPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err = s.writeFile(data, needsSync); err != nil {
		s.needsRollback, s.rollbackFile = true, before
	}
	return errors.Join(err, s.rollBack())
}

// rollBack truncates the file to its size before a failed write, unless a tool has replaced or truncated it.
func (s *series) rollBack() error {
	if !s.needsRollback {
		return nil
	}
	var size int64
	if s.rollbackFile != nil {
		size = s.rollbackFile.Size()
	}
	info, err := os.Stat(s.getPath())
	if err == nil && info.Size() > size && (s.rollbackFile == nil || os.SameFile(s.rollbackFile, info)) {
		err = os.Truncate(s.getPath(), size)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.needsRollback = false
	return nil
}

func (s *series) writeFile(data []byte, needsSync bool) error {
	file, err := s.openFile(s.getPath())
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil && needsSync {
		// The file may be new.
		err = errors.Join(file.Sync(), vfs.OS{}.SyncDirectory(s.directory))
	}
	// A network file system can report a failed write only at the close.
	return errors.Join(err, file.Close())
}

// prepareFile ensures that the current file, if there is one, can take size more bytes.
func (s *series) prepareFile(size int64) error {
	info, err := os.Stat(s.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		if s.isIntact {
			s.logger.Warn("the audit file was removed or renamed; starting a new one", "path", s.getPath())
		}
		return vfs.OS{}.MakeDirectory(s.directory)
	} else if err != nil || info.Size() == 0 {
		return err
	}
	if !s.isIntact {
		isEarlier, err := repairFile(s.getPath(), info.Size())
		if err != nil {
			return err
		} else if isEarlier {
			// It has the only copy of its changes, so it gets a name that rotation never deletes, like its predecessors.
			name := fmt.Sprintf("%s-%s-last%s", s.name, info.ModTime().UTC().Format("2006-01-02T15-04-05.000"), fileExtension)
			return os.Rename(s.getPath(), filepath.Join(s.directory, name))
		}
	}
	if info.Size()+size > s.maxFileSize {
		return s.rotateFile()
	}
	return nil
}

// rotateFile gives the current file the next number.
func (s *series) rotateFile() error {
	numbers, err := s.listNumbers()
	if err != nil {
		return err
	}
	// The stored number prevents a repetition after a tool has moved the rotated files away.
	numberPath := filepath.Join(s.directory, ".last-"+s.name+"-number")
	stored, _ := os.ReadFile(numberPath) // Without the file, the listed numbers decide.
	lastNumber, _ := strconv.ParseUint(string(stored), 10, 63)
	number := slices.Max(append(numbers, lastNumber)) + 1
	if err := os.Rename(s.getPath(), s.getRotatedPath(number)); err != nil {
		return err
	}
	s.hasRotated = true
	return vfs.ReplaceFile(vfs.OS{}, numberPath, strconv.AppendUint(nil, number, 10))
}

// deleteOldestFiles deletes the files beyond maxFileCount. The next rotation repeats a deletion that fails.
func (s *series) deleteOldestFiles() {
	numbers, err := s.listNumbers()
	if err != nil {
		s.logger.Warn("cannot list the rotated audit files", "directory", s.directory, "error", err)
	}
	for _, number := range numbers[:max(len(numbers)+1-max(s.maxFileCount, 2), 0)] {
		s.deleteFile(s.getRotatedPath(number))
	}
}

// listNumbers returns the numbers of the rotated files in ascending order.
func (s *series) listNumbers() (numbers []uint64, err error) {
	names, err := vfs.OS{}.ListDirectory(s.directory)
	for _, name := range names {
		digits := strings.TrimSuffix(strings.TrimPrefix(name, s.name+"-"), fileExtension)
		if number, err := strconv.ParseUint(digits, 10, 63); err == nil && filepath.Base(s.getRotatedPath(number)) == name {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (s *series) deleteFile(path string) {
	var counter lineCounter
	file, err := os.Open(path)
	if err == nil {
		_, err = io.Copy(&counter, file)
		err = errors.Join(err, file.Close())
	}
	removalErr := os.Remove(path)
	if removalErr == nil {
		s.deletedCount.Add(uint64(counter))
	}
	if err = errors.Join(err, removalErr); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot count or delete a rotated audit file", "path", path, "error", err)
	}
}

type lineCounter uint64

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte{'\n'}))
	return len(data), nil
}

// repairFile removes what follows the last line break of a file of fileSize bytes: a power cut or a failed write can leave
// a part of a line there, or NUL bytes. It reports whether the first line is of a release that had only one series.
func repairFile(path string, fileSize int64) (isEarlier bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	size, buffer := fileSize, make([]byte, maxWriteSize)
	for lineBreak := -1; size > 0 && lineBreak < 0; {
		chunk := buffer[:min(size, maxWriteSize)]
		offset := size - int64(len(chunk))
		if _, err := file.ReadAt(chunk, offset); err != nil {
			return false, err
		}
		lineBreak = bytes.LastIndexByte(chunk, '\n')
		size = offset + int64(lineBreak+1)
	}
	start := buffer[:min(size, maxHeaderSize)]
	if _, err = file.ReadAt(start, 0); err == nil && size < fileSize {
		err = os.Truncate(path, size)
	}
	firstLine, _, _ := bytes.Cut(start, []byte{'\n'})
	return size > 0 && !bytes.Contains(firstLine, []byte(`,"sequence":`)), err
}
