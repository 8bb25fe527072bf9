// Package memkv is an in-memory kv.Store that is stored in a memfs.FS. Each Commit
// is one mutation on that file system's fault schedule, and the file system's
// Clone, RestoreDirectory, RemoveDirectory and write history include the store.
package memkv

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

// entry is immutable, so clones share its slices.
type entry struct{ key, value []byte }

// table holds entries in ascending key order.
type table struct{ entries []entry }

func (t *table) Clone() memfs.Object { return &table{entries: slices.Clone(t.entries)} }

func (t *table) findKey(key []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(t.entries, key, func(candidate entry, key []byte) int {
		return bytes.Compare(candidate.key, key)
	})
}

// findRange returns the indexes of the keys in [start, end); a nil end is unbounded.
func (t *table) findRange(start, end []byte) (startIndex, endIndex int) {
	startIndex, _ = t.findKey(start)
	if end == nil {
		return startIndex, len(t.entries)
	}
	endIndex, _ = t.findKey(end)
	return startIndex, max(startIndex, endIndex)
}

func (t *table) applyWrite(write kv.Write) {
	if write.DeleteEnd != nil {
		startIndex, endIndex := t.findRange(write.Key, write.DeleteEnd)
		t.entries = slices.Delete(t.entries, startIndex, endIndex)
		return
	}
	switch index, exists := t.findKey(write.Key); {
	case write.Value != nil && exists:
		t.entries[index].value = bytes.Clone(write.Value)
	case write.Value != nil:
		t.entries = slices.Insert(t.entries, index, entry{bytes.Clone(write.Key), bytes.Clone(write.Value)})
	case exists:
		t.entries = slices.Delete(t.entries, index, index+1)
	}
}

type store struct {
	file *memfs.ObjectFile

	commitMutex sync.Mutex
	commitError error
}

// Open opens the store at path in fileSystem, and creates it if it is missing.
// Open it again after fileSystem.Restart.
func Open(fileSystem *memfs.FS, path string) (kv.Store, error) {
	file, err := fileSystem.OpenObject(path, &table{})
	if err != nil {
		return nil, err
	}
	return &store{file: file}, nil
}

func (s *store) Get(key []byte) (value []byte, err error) {
	err = s.file.Read(func(object memfs.Object) {
		content := object.(*table)
		if index, exists := content.findKey(key); exists {
			value = bytes.Clone(content.entries[index].value)
		}
	})
	return value, err
}

func (s *store) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	var selected []entry
	err := s.file.Read(func(object memfs.Object) {
		content := object.(*table)
		startIndex, endIndex := content.findRange(start, end)
		selected = slices.Clone(content.entries[startIndex:endIndex])
	})
	for _, current := range selected {
		if !visit(bytes.Clone(current.key), bytes.Clone(current.value)) {
			break
		}
	}
	return err
}

func (s *store) Commit(writes []kv.Write) error {
	if err := kv.ValidateWrites(writes); err != nil {
		return err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.commitError != nil {
		return fmt.Errorf("%w: %w", kv.ErrCommitFailed, s.commitError)
	}
	if len(writes) == 0 {
		return nil
	}
	s.commitError = s.file.Commit(func(object memfs.Object, recordWrite func([]byte)) {
		for _, write := range writes {
			object.(*table).applyWrite(write)
			recordWrite(write.Key)
			recordWrite(write.Value)
		}
	})
	return s.commitError
}

func (s *store) Close() error { return s.file.Close() }
