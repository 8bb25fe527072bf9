package vfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. Linux is the production platform;
// macOS is supported for development.
type OS struct{}

var _ FS = OS{}

type osFile struct{ *os.File }

// WrapFile returns file as a File.
func WrapFile(file *os.File) File { return osFile{file} }

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// OpenFile implements FS.
func (OS) OpenFile(path string) (File, error) { return openOSFile(path, 0) }

// CreateFile implements FS.
func (o OS) CreateFile(path string) (File, error) {
	if err := o.Remove(path); err != nil {
		return nil, err
	}
	return openOSFile(path, os.O_CREATE|os.O_EXCL)
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// MakeDirectory implements FS. It also syncs the ancestors of an existing
// directory, because the process that created them may not have.
func (o OS) MakeDirectory(directory string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for parent := filepath.Dir(directory); parent != directory; directory, parent = parent, filepath.Dir(parent) {
		// This user cannot have created an entry in a parent without write access.
		if isWritable := unix.Access(parent, unix.R_OK|unix.W_OK) == nil; !isWritable {
			break
		}
		if err := o.SyncDirectory(parent); err != nil {
			return err
		}
	}
	return nil
}

// MakeLinkedDirectory is MakeDirectory, but it also creates the target of a dangling symbolic link.
func (o OS) MakeLinkedDirectory(directory string) error {
	return o.MakeDirectory(resolveSymlinks(directory, maxSymlinkCount))
}

// FindMountPoint returns the highest directory on the file system or bind mount of path, or of its nearest existing ancestor.
func FindMountPoint(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	var mountPoint string
	var lowest *syscall.Stat_t
	for path = resolveSymlinks(path, maxSymlinkCount); mountPoint != path; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return "", err
		}
		status := info.Sys().(*syscall.Stat_t)
		if lowest = cmp.Or(lowest, status); status.Dev != lowest.Dev {
			break
		}
		mountPoint = path
		if isMountPoint, err := isBindMountPoint(path); isMountPoint || err != nil {
			return mountPoint, err
		}
	}
	return mountPoint, nil
}

// maxSymlinkCount is the limit of Linux for one path.
const maxSymlinkCount = 40

// resolveSymlinks follows the symbolic links in path to a depth of maxDepth. Their targets need not exist.
func resolveSymlinks(path string, maxDepth int) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return path
	}
	parent := resolveSymlinks(filepath.Dir(path), maxDepth)
	path = filepath.Join(parent, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || maxDepth == 0 {
		return path
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(parent, target)
	}
	return resolveSymlinks(filepath.Clean(target), maxDepth-1)
}

// ListDirectory implements FS.
func (OS) ListDirectory(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Lock implements FS with flock.
func (OS) Lock(path string) (io.Closer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, wrapPathError("lock", path, err)
	}
	return osLock{file}, nil
}

type osLock struct{ file *os.File }

// Close unlocks explicitly: a child process between fork and exec shares the
// descriptor and would otherwise keep the lock.
func (l osLock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) CheckLinked() error {
	opened, err := f.Stat()
	if err != nil {
		return err
	}
	if opened.Sys().(*syscall.Stat_t).Nlink == 0 {
		return wrapPathError("check", f.Name(), ErrRemoved)
	}
	present, err := os.Stat(f.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(opened, present) {
		return wrapPathError("check", f.Name(), ErrUnlinked)
	}
	return err
}

// wrapPathError adds operation and path to err, and returns nil if err is nil.
func wrapPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
