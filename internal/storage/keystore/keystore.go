// Package keystore holds the secrets that a node must be able to erase: its
// member keys and one sealing key per shard, beside a write counter that detects
// a rolled-back data directory.
//
// Create and Open implement Keystore on a fixed-layout file that is overwritten
// in place. slot.go has the layout. Never back up or copy the directory.
package keystore

import (
	"crypto/ed25519"
	"errors"
)

// MaxShardCount bounds shard numbers: a keystore serves shards 0 to MaxShardCount-1.
const MaxShardCount = 4096

var (
	// ErrCorrupt is returned by Open if the member keys, the counter or the
	// metadata are damaged. A damaged or unreadable sealing key affects only its shard.
	ErrCorrupt = errors.New("keystore is corrupt; create a new keystore and replace the node")
)

// SealingKey is the AES-256 key of exactly one version of one shard file.
type SealingKey [32]byte

// Keystore is the erasable storage of one node. It is safe for concurrent use.
//
// An update is durable when it returns nil. After an error, the getters and the
// next Open each return the previous or the new value, and the call may be retried.
// Getters return copies, which the caller zeroes after use.
type Keystore interface {
	// GetMemberKeys returns the member key, and its successor or nil.
	GetMemberKeys() (current, pending ed25519.PrivateKey)
	// SetMemberKeys stores current and pending, which may be nil, and erases
	// every other member key.
	SetMemberKeys(current, pending ed25519.PrivateKey) error

	// GetCounter returns the last value of SetCounter, initially 0.
	GetCounter() uint64
	// SetCounter stores value with one write and one fdatasync.
	SetCounter(value uint64) error
	// GetCounterKey returns a random MAC key that never changes.
	GetCounterKey() [32]byte

	// GetIdentity returns the last value of SetIdentity, initially zero.
	GetIdentity() [32]byte
	// SetIdentity stores a digest that names the keystore's node.
	SetIdentity(identity [32]byte) error

	// GetSealingKeys returns the keys of shard: none, one, or two between
	// AddSealingKey and RetainSealingKey. It first retries a slot that Open could not read.
	GetSealingKeys(shard uint32) []SealingKey
	// CountUsedSlots returns the number of keys that shard may have, including damaged and unreadable ones.
	CountUsedSlots(shard uint32) int
	// AddSealingKey stores and returns a random key for shard. If shard has two
	// keys, it replaces the older one.
	AddSealingKey(shard uint32) (SealingKey, error)
	// RetainSealingKey erases every key of shard except key, which must be stored.
	RetainSealingKey(shard uint32, key SealingKey) error
	// EraseSealingKeys erases every key of shard.
	EraseSealingKeys(shard uint32) error

	// ScrubRecords reads the member keys, the counter and the sealing keys of shards from the file, and rewrites
	// the damaged ones from memory. It returns vfs.ErrUnlinked if the file is no longer in its directory.
	ScrubRecords(shards []uint32) error
	// AreRecordsIntact reports whether ScrubRecords would find no damage and no error. It writes nothing, and delays other calls by one read at most.
	AreRecordsIntact(shards []uint32) bool

	// RepairFile follows an error. It scrubs every record, and completes an interrupted erasure as Open does.
	RepairFile() error
	// CheckReadable returns vfs.ErrUnreadable while a slot that Open could not read has been neither read nor written.
	CheckReadable() error
	// CheckLinked returns vfs.ErrUnlinked if the file is no longer at its path.
	CheckLinked() error

	// WriteCopy atomically creates a keystore in directory from the keys in memory. If one exists, the error matches fs.ErrExist.
	// No refresh erases the copy's sealing keys, so the caller must, with EraseFile.
	WriteCopy(directory string, hasSealingKeys bool) error
	// EraseRemovedFile zeroes the open file if it has no name left, because free blocks would keep the keys. Those in memory stay.
	EraseRemovedFile() error

	// Close zeroes the keys in memory and releases the lock.
	Close() error
}

// Options configures Open.
type Options struct {
	// AllowCopyOnWrite accepts a file on which erased keys stay recoverable, in place of
	// vfs.ErrCopyOnWrite from Open and from each write of a key. It is off by default because
	// it voids the erasure guarantee; set it only for development clusters (journal/storage.md).
	AllowCopyOnWrite bool
}
