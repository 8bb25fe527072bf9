package memfs

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// WriteRecord is one write, whether or not it became durable.
type WriteRecord struct {
	Path   string
	Offset int64
	Data   []byte
}

// RecordWrites starts keeping every byte written. It is off by default because
// the history grows without bound; enable it to test erasure.
func (f *FS) RecordWrites() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRecording = true
}

// GetWriteHistory returns the writes since RecordWrites, in order, including
// overwritten and deleted data. The caller must not modify the Data fields.
func (f *FS) GetWriteHistory() []WriteRecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.writeHistory)
}

func (f *FS) recordWrite(path string, offset int64, data []byte) {
	if f.isRecording && len(data) > 0 {
		f.writeHistory = append(f.writeHistory, WriteRecord{Path: path, Offset: offset, Data: bytes.Clone(data)})
	}
}

// Clone returns an independent copy with the same unsynced data, objects
// and write history, and with no open handle, lock or fault. It is a block-level
// snapshot, so a keystore in it does not report a restore.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	cloned := New(0)
	cloned.random, cloned.isCopyOnWrite = f.random, f.isCopyOnWrite
	cloned.isRecording, cloned.writeHistory = f.isRecording, slices.Clip(f.writeHistory)
	cloned.directories = maps.Clone(f.directories)
	clonedInodes := map[*inode]*inode{nil: nil}
	cloneInode := func(node *inode) *inode {
		if _, exists := clonedInodes[node]; !exists {
			clonedInodes[node] = node.clone()
		}
		return clonedInodes[node]
	}
	for path, node := range f.entries {
		cloned.entries[path] = cloneInode(node)
	}
	for path, node := range f.durableEntries {
		cloned.durableEntries[path] = cloneInode(node)
	}
	for _, change := range f.pendingChanges {
		change.node = cloneInode(change.node)
		cloned.pendingChanges = append(cloned.pendingChanges, change)
	}
	return cloned
}

// SetSeed restarts the fault generator, so that clones can draw different faults.
func (f *FS) SetSeed(seed uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.random.Seed(seed, 0)
}

// RemoveDirectory durably deletes directory with all files, objects and
// subdirectories. Call it between processes; it ignores faults.
func (f *FS) RemoveDirectory(directory string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.removeTree(directory)
}

// RestoreDirectory durably replaces directory with its content in source. Call it
// between processes; it ignores faults.
func (f *FS) RestoreDirectory(source *FS, directory string) {
	source = source.Clone()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.removeTree(directory)
	for path := range source.directories {
		if isInDirectory(path, directory) {
			f.addDirectory(path)
		}
	}
	for _, path := range listSortedPaths(source.entries) {
		if !isInDirectory(path, directory) {
			continue
		}
		node := source.entries[path]
		node.flushBlocks(getCachedData)
		for index := range node.blocks {
			node.blocks[index].durable = node.blocks[index].cached
		}
		f.setDurableEntry(path, node)
	}
}

func (f *FS) setDurableEntry(path string, node *inode) {
	f.pendingChanges = slices.DeleteFunc(f.pendingChanges, func(change entryChange) bool {
		return change.removedPath == path && change.addedPath == ""
	})
	f.entries[path], f.durableEntries[path] = node, node
}

func (f *FS) removeTree(directory string) {
	isRemoved := func(path string, _ *inode) bool { return isInDirectory(path, directory) }
	maps.DeleteFunc(f.entries, isRemoved)
	maps.DeleteFunc(f.durableEntries, isRemoved)
	maps.DeleteFunc(f.directories, func(path string, _ bool) bool {
		return path != "/" && path != "." && isInDirectory(path, directory)
	})
	f.pendingChanges = slices.DeleteFunc(f.pendingChanges, func(change entryChange) bool {
		return isInDirectory(change.getDirectory(), directory)
	})
}

// isInDirectory reports whether the clean path is directory or a descendant of it.
func isInDirectory(path, directory string) bool {
	directory = filepath.Clean(directory)
	if directory == "." {
		return !filepath.IsAbs(path)
	}
	return path == directory || strings.HasPrefix(path, strings.TrimSuffix(directory, "/")+"/")
}
