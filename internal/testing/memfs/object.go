package memfs

import (
	"io/fs"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// Object is the content of a file that is kept as a Go value and updated
// atomically. It models a transactional database without serializing it, on the
// same fault schedule and in the same snapshots as the regular files.
type Object interface {
	// Clone returns a copy that later updates of the receiver do not change.
	Clone() Object
}

// ObjectFile is an open, exclusively locked Object.
type ObjectFile struct {
	*handle
	object Object
}

// OpenObject opens the Object at path. If there is none, it durably creates the
// parent directories and stores initial.
func (f *FS) OpenObject(path string, initial Object) (opened *ObjectFile, err error) {
	path = filepath.Clean(path)
	err = f.runOperation(Open, path, func() error {
		if f.lockedPaths[path] {
			return vfs.ErrLocked
		}
		node := f.entries[path]
		if node == nil {
			node = &inode{object: initial}
			f.addDirectory(filepath.Dir(path))
			f.setDurableEntry(path, node)
		}
		if node.object == nil {
			return fs.ErrInvalid
		}
		f.lockedPaths[path] = true
		opened = &ObjectFile{handle: f.newHandle(path), object: node.object}
		opened.holdsLock = true
		return nil
	})
	return opened, err
}

// Read calls read with the object. read must not call the file system.
func (o *ObjectFile) Read(read func(Object)) error {
	return o.fileSystem.runHandleOperation(o.handle, Read, func() error {
		read(o.object)
		return nil
	}, nil)
}

// Commit calls update with the object as one durable mutation. After an error,
// update ran completely or not at all. update passes the bytes that it stores to
// recordWrite, for GetWriteHistory, and must not call the file system.
func (o *ObjectFile) Commit(update func(object Object, recordWrite func(data []byte))) error {
	fileSystem := o.fileSystem
	applyUpdate := func() error {
		if fileSystem.faults.isFull {
			return errNoSpace
		}
		update(o.object, func(data []byte) { fileSystem.recordWrite(o.path, 0, data) })
		return nil
	}
	return fileSystem.runHandleOperation(o.handle, Commit, applyUpdate, func() {
		if fileSystem.drawInteger(2) == 0 {
			_ = applyUpdate()
		}
	})
}
