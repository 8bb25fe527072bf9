// Package kv is the ordered, transactional store of a node's log and public
// state. OpenBolt stores it in a bbolt file, and package memkv in memory.
//
// The file keeps deleted values in its free pages, so never store a secret in it.
package kv

import (
	"errors"
	"fmt"
)

// Limits of one Write, in bytes.
const (
	MaxKeySize   = 1024
	MaxValueSize = 1 << 30
)

var (
	// ErrCorrupt is returned by OpenBolt and by the Store's methods for a damaged
	// file. Close the Store, and reopen it with OpenMirror.
	ErrCorrupt = errors.New("log store is corrupt")
	// ErrCommitFailed is returned by every Commit after one that failed with an I/O error.
	ErrCommitFailed = errors.New("an earlier commit failed; repair the disk and reopen the log store")
)

// Store is an ordered map of byte strings. It is safe for concurrent use. It keeps
// no reference to its arguments, and the caller owns the slices that it returns.
type Store interface {
	// Get returns the value of key, or nil if key is absent.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [start, end) in ascending order until visit returns
	// false. A nil end is unbounded. visit must not call the Store.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// Commit applies writes in order, atomically and durably. After an I/O error,
	// all or none of writes are stored, and Commit fails until the Store is reopened.
	// Even without writes, it returns vfs.ErrUnlinked if the file is no longer at its path.
	Commit(writes []Write) error
	// Close releases the Store.
	Close() error
}

// Write sets Key to Value. A nil Value deletes Key, or the range [Key, DeleteEnd)
// if DeleteEnd is not nil. An empty non-nil Value is stored.
type Write struct{ Key, Value, DeleteEnd []byte }

// ValidateWrites returns an error if a Store must reject writes.
func ValidateWrites(writes []Write) error {
	for index, write := range writes {
		switch {
		case write.Value != nil && write.DeleteEnd != nil:
			return fmt.Errorf("write %d sets both Value and DeleteEnd", index)
		case len(write.Key) > MaxKeySize || (len(write.Key) == 0 && write.DeleteEnd == nil):
			return fmt.Errorf("write %d has a Key of %d bytes, expected 1 to %d", index, len(write.Key), MaxKeySize)
		case len(write.Value) > MaxValueSize:
			return fmt.Errorf("write %d has a Value of %d bytes, maximum %d", index, len(write.Value), MaxValueSize)
		}
	}
	return nil
}
