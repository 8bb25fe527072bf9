package memfs

import (
	"io"
	"io/fs"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// handle is a file, object or lock that one process has open.
type handle struct {
	fileSystem *FS
	path       string
	processID  int
	holdsLock  bool
	isClosed   bool
}

func (f *FS) newHandle(path string) *handle {
	return &handle{fileSystem: f, path: path, processID: f.processID}
}

func (h *handle) isValid() bool { return !h.isClosed && h.processID == h.fileSystem.processID }

// Close releases the handle. It is not an operation and cannot fail.
func (h *handle) Close() error {
	h.fileSystem.mutex.Lock()
	defer h.fileSystem.mutex.Unlock()
	if h.isValid() && h.holdsLock {
		delete(h.fileSystem.lockedPaths, h.path)
	}
	h.isClosed = true
	return nil
}

type file struct {
	*handle
	node *inode
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.fileSystem.runHandleOperation(f.handle, Read, func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		if f.hasUnreadableBlock(offset, len(buffer)) {
			return syscall.EIO
		}
		count = f.node.readAt(buffer, offset)
		return nil
	}, nil)
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	fileSystem := f.fileSystem
	writeData := func() error {
		count = f.node.writeAt(data, offset, !fileSystem.faults.isFull)
		fileSystem.recordWrite(f.path, offset, data[:count])
		f.remapBlocks(offset, count)
		if count < len(data) {
			return errNoSpace
		}
		return nil
	}
	err = fileSystem.runHandleOperation(f.handle, Write, writeData, func() {
		// A failed write stores all of data, or a prefix of any order of magnitude.
		data = data[:len(data)>>fileSystem.drawInteger(14)]
		_ = writeData()
	})
	return count, err
}

// Sync models Linux: a failure marks the dirty blocks clean and keeps them cached.
func (f *file) Sync() error {
	return f.fileSystem.runHandleOperation(f.handle, Sync, func() error {
		f.node.flushBlocks(getCachedData)
		return nil
	}, func() { f.node.flushBlocks(f.fileSystem.tearBlock) })
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) DropCache() error {
	return f.fileSystem.runHandleOperation(f.handle, Read, func() error {
		f.node.dropCache()
		return nil
	}, nil)
}

func (f *file) GetSize() (size int64, err error) {
	err = f.fileSystem.runHandleOperation(f.handle, Read, func() error {
		size = f.node.size
		return nil
	}, nil)
	return size, err
}

// CheckOverwrite is not an operation, so no fault applies to it.
func (f *file) CheckOverwrite() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.fileSystem.isCopyOnWrite {
		return vfs.ErrCopyOnWrite
	}
	return nil
}

// CheckLinked is not an operation, so no fault applies to it.
func (f *file) CheckLinked() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if node, _ := f.fileSystem.findInode(f.path); node != f.node {
		return vfs.ErrRemoved
	}
	return nil
}
