// Package memfs is a deterministic in-memory vfs.FS for fault tests and the
// simulator. The seed and the sequence of calls determine every outcome.
//
// It separates cached from durable state. faults.go injects power loss and I/O
// errors, explore.go tries each fault at each operation, and snapshot.go clones,
// restores and deletes directories.
package memfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// FS is one simulated machine's storage. It is safe for concurrent use.
type FS struct {
	mutex  sync.Mutex
	random rand.PCG

	directories map[string]bool
	// entries is durableEntries with pendingChanges applied in order.
	entries        map[string]*inode
	durableEntries map[string]*inode
	pendingChanges []entryChange

	// processID changes at Restart, which invalidates older handles.
	processID   int
	lockedPaths map[string]bool

	faults          faultState
	operationCounts [operationKindCount]int
	isCopyOnWrite   bool
	isRecording     bool
	writeHistory    []WriteRecord
}

var _ vfs.FS = (*FS)(nil)

// entryChange is an atomic update of one directory. An empty path is unused.
type entryChange struct {
	removedPath, addedPath string
	node                   *inode
}

func (c entryChange) applyTo(entries map[string]*inode) {
	delete(entries, c.removedPath)
	if c.addedPath != "" {
		entries[c.addedPath] = c.node
	}
}

func (c entryChange) getDirectory() string {
	if c.addedPath != "" {
		return filepath.Dir(c.addedPath)
	}
	return filepath.Dir(c.removedPath)
}

// New returns an empty file system whose faults are drawn from seed.
func New(seed uint64) *FS {
	return &FS{
		random:         *rand.NewPCG(seed, 0),
		directories:    map[string]bool{"/": true, ".": true},
		entries:        map[string]*inode{},
		durableEntries: map[string]*inode{},
		lockedPaths:    map[string]bool{},
	}
}

func (f *FS) changeEntry(change entryChange) {
	change.applyTo(f.entries)
	f.pendingChanges = append(f.pendingChanges, change)
}

func (f *FS) findInode(path string) (*inode, error) {
	if node := f.entries[filepath.Clean(path)]; node != nil {
		return node, nil
	}
	return nil, fs.ErrNotExist
}

func (f *FS) checkDirectory(directory string) error {
	if !f.directories[filepath.Clean(directory)] {
		return fs.ErrNotExist
	}
	return nil
}

func (f *FS) addDirectory(directory string) {
	for directory = filepath.Clean(directory); !f.directories[directory]; directory = filepath.Dir(directory) {
		f.directories[directory] = true
	}
}

// OpenFile implements vfs.FS.
func (f *FS) OpenFile(path string) (opened vfs.File, err error) {
	err = f.runOperation(Open, path, func() error {
		node, err := f.findInode(path)
		if err == nil {
			opened = &file{handle: f.newHandle(path), node: node}
		}
		return err
	})
	return opened, err
}

// CreateFile implements vfs.FS.
func (f *FS) CreateFile(path string) (vfs.File, error) {
	var created vfs.File
	err := f.runOperation(Create, path, func() error {
		if err := f.checkDirectory(filepath.Dir(path)); err != nil {
			return err
		}
		if f.faults.isFull {
			return errNoSpace
		}
		node := &inode{}
		f.changeEntry(entryChange{addedPath: filepath.Clean(path), node: node})
		created = &file{handle: f.newHandle(path), node: node}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return created, nil
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.runOperation(Rename, oldPath, func() error {
		node, err := f.findInode(oldPath)
		if err != nil {
			return err
		}
		if filepath.Dir(oldPath) != filepath.Dir(newPath) {
			return fs.ErrInvalid
		}
		f.changeEntry(entryChange{removedPath: filepath.Clean(oldPath), addedPath: filepath.Clean(newPath), node: node})
		return nil
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	return f.runOperation(Remove, path, func() error {
		if path := filepath.Clean(path); f.entries[path] != nil {
			f.changeEntry(entryChange{removedPath: path})
		}
		return nil
	})
}

// MakeDirectory implements vfs.FS.
func (f *FS) MakeDirectory(directory string) error {
	return f.runOperation(MakeDirectory, directory, func() error {
		f.addDirectory(directory)
		return nil
	})
}

// ListDirectory implements vfs.FS.
func (f *FS) ListDirectory(directory string) (names []string, err error) {
	err = f.runOperation(Read, directory, func() error {
		for path := range f.entries {
			if filepath.Dir(path) == filepath.Clean(directory) {
				names = append(names, filepath.Base(path))
			}
		}
		slices.Sort(names)
		return f.checkDirectory(directory)
	})
	return names, err
}

// SyncDirectory implements vfs.FS. After a failure the changes are still pending.
func (f *FS) SyncDirectory(directory string) error {
	return f.runOperation(SyncDirectory, directory, func() error {
		f.pendingChanges = slices.DeleteFunc(f.pendingChanges, func(change entryChange) bool {
			if change.getDirectory() != filepath.Clean(directory) {
				return false
			}
			change.applyTo(f.durableEntries)
			return true
		})
		return f.checkDirectory(directory)
	})
}

// Lock implements vfs.FS. Restart releases every lock.
func (f *FS) Lock(path string) (closer io.Closer, err error) {
	path = filepath.Clean(path)
	err = f.runOperation(Open, path, func() error {
		if f.entries[path] == nil && !f.directories[path] {
			return fs.ErrNotExist
		}
		if f.lockedPaths[path] {
			return vfs.ErrLocked
		}
		f.lockedPaths[path] = true
		lock := f.newHandle(path)
		lock.holdsLock = true
		closer = lock
		return nil
	})
	return closer, err
}

// SetCopyOnWrite sets whether CheckOverwrite fails.
func (f *FS) SetCopyOnWrite(isCopyOnWrite bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isCopyOnWrite = isCopyOnWrite
}

func listSortedPaths(entries map[string]*inode) []string {
	return slices.Sorted(maps.Keys(entries))
}
