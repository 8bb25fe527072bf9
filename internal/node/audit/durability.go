package audit

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// maxSyncDelay bounds the time for which a stalled audit disk postpones the member's snapshots.
const maxSyncDelay = 5 * time.Second

// unsyncedEntry is the first log entry with changes in one flush. The zero value stands for none.
type unsyncedEntry struct {
	logIndex uint64
	queuedAt time.Time
}

// IsSyncPending reports whether a power cut would lose the lines of an entry up to logIndex, and if so hastens
// their flush. It does not block, and reports false once those lines have waited for maxSyncDelay and are spooled.
func (l *Log) IsSyncPending(logIndex uint64) bool {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	oldest := l.firstFlushing
	if oldest.logIndex == 0 {
		oldest = l.firstQueued
	}
	if oldest.logIndex == 0 || oldest.logIndex > logIndex {
		return false
	}
	if time.Since(oldest.queuedAt) >= maxSyncDelay {
		return l.awaitSpool(logIndex)
	}
	if l.flushTimer != nil && l.flushTimer.Stop() {
		go l.Flush()
	}
	return true
}

// syncFile makes the written lines durable. A tool that has renamed the file is responsible for it.
func (l *Log) syncFile() error {
	file, err := l.fileSystem.OpenFile(filepath.Join(l.directory, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The write may have created or rotated the file.
	return errors.Join(file.SyncData(), file.Close(), l.fileSystem.SyncDirectory(l.directory))
}

// truncateTornLine removes what follows the last line break of a file. A power cut can leave a part of a line there, or NUL bytes.
func truncateTornLine(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	} else if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, buffer := info.Size(), make([]byte, maxWriteSize)
	for lineBreak := -1; size > 0 && lineBreak < 0; {
		chunk := buffer[:min(size, maxWriteSize)]
		offset := size - int64(len(chunk))
		if _, err := file.ReadAt(chunk, offset); err != nil {
			return err
		}
		lineBreak = bytes.LastIndexByte(chunk, '\n')
		size = offset + int64(lineBreak+1)
	}
	if size == info.Size() {
		return nil
	}
	return os.Truncate(path, size)
}
