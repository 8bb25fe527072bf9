// Package vfs is the file system interface of the storage layer. OS implements
// it on the operating system, and package memfs in memory with fault injection.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// BlockSize is the unit in bytes that an interrupted write can destroy.
const BlockSize = 4096

// TemporarySuffix marks a file that ReplaceFile has not yet renamed.
const TemporarySuffix = ".tmp"

var (
	// ErrLocked is returned by FS.Lock while another holder has the lock.
	ErrLocked = errors.New("locked by another process; stop that process or configure a different path")
	// ErrCopyOnWrite is returned by File.CheckOverwrite.
	ErrCopyOnWrite = errors.New("the file system may keep overwritten data, so keys cannot be erased")
	// ErrUnlinked is returned by File.CheckLinked.
	ErrUnlinked = errors.New("the open file was removed, moved or replaced")
	// ErrRemoved is the case of ErrUnlinked in which the file has no name left, so that closing it deletes its data.
	ErrRemoved = fmt.Errorf("%w, and has no other name", ErrUnlinked)
	// ErrUnreadable is returned by ReadAt and ReadFile for a bad block. The content may become readable
	// again, so it permits a repair, but no erasure of anything that the content would have needed.
	ErrUnreadable = errors.New("the device cannot read a block")
	// ErrTooLarge is returned by ReadFile for a file longer than maxSize.
	ErrTooLarge = errors.New("file exceeds the size limit")
)

// FS is a file system. A missing path gives an error that matches fs.ErrNotExist.
// CreateFile, Rename and Remove are durable only after SyncDirectory.
type FS interface {
	// OpenFile opens an existing file for reading and writing.
	OpenFile(path string) (File, error)
	// CreateFile creates an empty file with mode 0600, replacing any existing one.
	CreateFile(path string) (File, error)
	// Rename atomically replaces newPath with oldPath, in the same directory.
	Rename(oldPath, newPath string) error
	// Remove deletes a file. A missing file is not an error.
	Remove(path string) error
	// MakeDirectory durably creates directory and its missing parents, with mode 0700.
	MakeDirectory(directory string) error
	// ListDirectory returns the sorted names of the files in directory.
	ListDirectory(directory string) ([]string, error)
	// SyncDirectory makes the entries of directory durable.
	SyncDirectory(directory string) error
	// Lock takes an exclusive lock on an existing path, or returns ErrLocked.
	// Closing the result or ending the process releases it.
	Lock(path string) (io.Closer, error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// GetSize returns the length in bytes.
	GetSize() (int64, error)
	// Sync makes the data and all metadata durable (fsync).
	Sync() error
	// SyncData makes the data and the length durable (fdatasync).
	SyncData() error
	// DropCache evicts the clean cached blocks, so that reads reach the device.
	DropCache() error
	// CheckOverwrite returns ErrCopyOnWrite, with the cause and the remedy, if a write
	// may leave a copy of the previous or the new data in a free block or a journal.
	CheckOverwrite() error
	// CheckLinked returns ErrUnlinked if the path that the file was opened with no longer
	// names it. Writes to such a file succeed, but the next start does not find them.
	CheckLinked() error
}

// CheckAbsent returns nil if there is no file at path, and fs.ErrExist if there is one.
func CheckAbsent(fileSystem FS, path string) error {
	file, err := fileSystem.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(fs.ErrExist, file.Close())
}

// Reload makes every later read of file return durable data. A sync alone is not
// sufficient: after a failed sync, Linux keeps the unwritten blocks in the cache
// and marks them clean, so the next sync succeeds without writing them.
func Reload(file File) error {
	if err := file.SyncData(); err != nil {
		return err
	}
	return file.DropCache()
}

// ReadAt is file.ReadAt. It adds ErrUnreadable to an EIO that a second read repeats.
func ReadAt(file File, data []byte, offset int64) (count int, err error) {
	if count, err = file.ReadAt(data, offset); errors.Is(err, syscall.EIO) {
		if _, secondErr := file.ReadAt(data, offset); errors.Is(secondErr, syscall.EIO) {
			return count, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
	return count, err
}

// ReadFile returns the content of path, or ErrTooLarge if it exceeds maxSize bytes.
func ReadFile(fileSystem FS, path string, maxSize int64) ([]byte, error) {
	file, err := fileSystem.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	if size > maxSize {
		return nil, fmt.Errorf("%s has %d bytes, maximum %d: %w", path, size, maxSize, ErrTooLarge)
	}
	data := make([]byte, size)
	if _, err := ReadAt(file, data, 0); err != nil {
		return nil, err
	}
	return data, nil
}

// ReloadFile applies Reload to the file at path.
func ReloadFile(fileSystem FS, path string) error {
	file, err := fileSystem.OpenFile(path)
	if err != nil {
		return err
	}
	return errors.Join(Reload(file), file.Close())
}

// DropFileCache makes the next read of path reach the device, and ignores a missing file.
// It does not sync, so the file must have been synced before it got its name.
func DropFileCache(fileSystem FS, path string) error {
	file, err := fileSystem.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.DropCache(), file.Close())
}

// ReplaceFile atomically and durably sets the content of path, with two syncs.
// After an error, path has its previous content or data, and
// path+TemporarySuffix may exist with any part of data.
func ReplaceFile(fileSystem FS, path string, data []byte) error {
	return replaceFile(fileSystem, path, writeBytes(data))
}

// CopyOpenFile durably copies source to path, and creates its directory. It returns fs.ErrExist if path exists.
// It leaves no incomplete file, which would keep the volume full.
func CopyOpenFile(fileSystem FS, path string, source File) error {
	size, err := source.GetSize()
	if err == nil {
		err = fileSystem.MakeDirectory(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	lock, err := fileSystem.Lock(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := CheckAbsent(fileSystem, path); err != nil {
		return err
	}
	err = replaceFile(fileSystem, path, func(file File) error {
		_, err := io.CopyBuffer(io.NewOffsetWriter(file, 0), io.NewSectionReader(source, 0, size), make([]byte, 16*BlockSize))
		return err
	})
	return errors.Join(err, fileSystem.Remove(path+TemporarySuffix))
}

// MaxConcurrentSyncCount files are synced at once, so that they share the commits of the file system's journal.
const MaxConcurrentSyncCount = 64

// ReplaceFiles is ReplaceFile for files of one directory, by name. None is durable before it returns.
func ReplaceFiles(fileSystem FS, directory string, files map[string][]byte) error {
	var writes errgroup.Group
	writes.SetLimit(MaxConcurrentSyncCount)
	for name, data := range files {
		writes.Go(func() error { return writeAndRename(fileSystem, filepath.Join(directory, name), writeBytes(data)) })
	}
	return errors.Join(writes.Wait(), fileSystem.SyncDirectory(directory))
}

func writeBytes(data []byte) func(File) error {
	return func(file File) error {
		_, err := file.WriteAt(data, 0)
		return err
	}
}

func replaceFile(fileSystem FS, path string, writeContent func(File) error) error {
	if err := writeAndRename(fileSystem, path, writeContent); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

func writeAndRename(fileSystem FS, path string, writeContent func(File) error) error {
	file, err := fileSystem.CreateFile(path + TemporarySuffix)
	if err != nil {
		return err
	}
	if err = writeContent(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fileSystem.Rename(path+TemporarySuffix, path)
}
