package grouplog

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// StoreFormat is the latest format of the log, because a release would apply a later entry as an empty one.
const StoreFormat = 6

// unsignedBarrierFormat is the format whose barrier needs header.UpgradeIndex, because any leader could log it.
const unsignedBarrierFormat = 5

// The formats from firstStoreFormat on have the same rows.
const firstStoreFormat = 1

// Table is the first byte of a row's key; a big-endian 64-bit number follows.
type Table byte

// The tables of the store. The upper-case ones belong to the caller, and 'K' to package migration.
const (
	tableHeader       Table = 'h'
	tableLinks        Table = 'l' // by index: link
	tableData         Table = 'd' // by index: entry data
	tableCertificates Table = 'c' // by index: roster.Certificate
	tableRosters      Table = 'r' // by roster version: roster.Link
	// TableOfferRevisions holds, by shard, the revision for which its offered update key was generated.
	TableOfferRevisions Table = 'O'
	// TableEndorsements holds, for each member key that this member has had or a checkpoint has listed, its signature of the group key.
	TableEndorsements Table = 'E'
	// TableSnapshots names the snapshots in the chunk store.
	TableSnapshots Table = 'S'
	// TableStarts holds, by seat, the latest known start without a witness.
	TableStarts Table = 'B'
	// TableLocal holds single values, such as the topology.
	TableLocal Table = 'L'
)

// ErrIdentityMismatch is returned by OpenStore for the store of another node.
var ErrIdentityMismatch = errors.New("the data directory belongs to another node or cluster")

// Entry is one log entry. Raft's own entries have no data.
type Entry struct {
	_    struct{} `cbor:",toarray"`
	Term uint64
	Data []byte
}

// link is what memory holds of an entry.
type link struct {
	_    struct{} `cbor:",toarray"`
	Term uint64
	// Hash is the running hash of the log through this entry.
	Hash [32]byte
	Size uint32
}

// Anchor identifies a log by its entry at Index.
type Anchor struct {
	_           struct{} `cbor:",toarray"`
	Index, Term uint64
	Hash        [32]byte
}

// appendEntry returns the anchor after entry has been appended.
// AppendEntry returns the anchor after entry.
func (a Anchor) AppendEntry(entry Entry) Anchor {
	hash := sha256.New()
	hash.Write(a.Hash[:])
	hash.Write(binary.BigEndian.AppendUint64(nil, a.Index+1))
	hash.Write(binary.BigEndian.AppendUint64(nil, entry.Term))
	hash.Write(entry.Data)
	return Anchor{Index: a.Index + 1, Term: entry.Term, Hash: [32]byte(hash.Sum(nil))}
}

// header invariant: Base.Index <= Certified <= Commit <= the last index.
type header struct {
	Format   int      `cbor:"1,keyasint"`
	Identity [32]byte `cbor:"2,keyasint"`
	// Counter equals the keystore's counter, or exceeds it by one after a crash.
	Counter   uint64 `cbor:"3,keyasint"`
	Term      uint64 `cbor:"4,keyasint"`
	Vote      uint64 `cbor:"5,keyasint"`
	Commit    uint64 `cbor:"6,keyasint"`
	Certified uint64 `cbor:"7,keyasint"`
	// Base is the last compacted entry.
	Base Anchor `cbor:"8,keyasint"`
	// IsIntact is false while the store may lack something that its node has promised.
	IsIntact bool `cbor:"9,keyasint"`
	// Tag is random and new with each Sync. Unlike Counter, it differs between two
	// copies of a store that have diverged.
	Tag         uint64 `cbor:"10,keyasint,omitempty"`
	PreviousTag uint64 `cbor:"11,keyasint,omitempty"`
	// UpgradeIndex is Certified at the time at which Format reached unsignedBarrierFormat.
	UpgradeIndex uint64 `cbor:"12,keyasint,omitempty"`
}

// Counter is the write counter in the keystore.
type Counter interface {
	GetCounter() uint64
	SetCounter(uint64) error
}

// Store holds the log. Changes are visible at once and
// durable after Sync. The first I/O error is kept and returned by every later
// Sync, so callers check only there, before anything leaves the process.
type Store struct {
	rows    kv.Store
	counter Counter
	header  header
	// isDetached is true while the store does not match the keystore's counter. Sync
	// then changes neither counter, so either can be swapped for the matching one.
	isDetached  bool
	tagObserver func(tag uint64) error
	// links[i] describes the entry at index header.Base.Index+1+i.
	links         []link
	retainedBytes int64

	syncedHeader header
	writes       []kv.Write
	unsynced     map[string][]byte
	err          error
}

// OpenStore loads the store, and compares it with the keystore's counter to
// detect a rollback of either.
func OpenStore(rows kv.Store, counter Counter, identity [32]byte) (*Store, error) {
	s := &Store{rows: rows, counter: counter, unsynced: map[string][]byte{}}
	if format, isFound := codec.ReadFormat(s.GetRow(tableHeader, 0)); isFound && (format < firstStoreFormat || format > StoreFormat) {
		return nil, fmt.Errorf("the log store has format %d, expected %d to %d; %w", format, firstStoreFormat, StoreFormat, release.ErrUnknownFormat)
	}
	s.header = header{Identity: identity}
	s.LoadRow(tableHeader, 0, &s.header)
	if s.header.Format < unsignedBarrierFormat {
		s.header.UpgradeIndex = s.header.Certified
	}
	s.header.Format = StoreFormat
	switch {
	case s.err != nil:
		return nil, s.err
	case s.header.Identity != identity:
		return nil, ErrIdentityMismatch
	}
	expected := counter.GetCounter()
	s.isDetached = s.header.Counter != expected && s.header.Counter != expected+1
	s.RecordError(rows.Scan(buildKey(tableLinks, 0), buildKey(tableLinks+1, 0), func(key, value []byte) bool {
		var loaded link
		if err := codec.Unmarshal(value, &loaded); err != nil || string(key) != string(buildKey(tableLinks, s.GetLastIndex()+1)) {
			s.RecordError(fmt.Errorf("%w: log entry %d", kv.ErrCorrupt, s.GetLastIndex()+1))
			return false
		}
		s.links = append(s.links, loaded)
		s.retainedBytes += int64(loaded.Size)
		return true
	}))
	if h := s.header; h.Base.Index > h.Certified || h.Certified > h.Commit || h.Commit > s.GetLastIndex() {
		s.RecordError(fmt.Errorf("%w: certified index %d and commit index %d are outside the log", kv.ErrCorrupt, h.Certified, h.Commit))
	}
	return s, s.err
}

func buildKey(table Table, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(table)}, number)
}

// RecordError records err, if it is the first error.
func (s *Store) RecordError(err error) {
	if s.err == nil {
		s.err = err
	}
}

// HasFailed reports whether an error has been recorded.
func (s *Store) HasFailed() bool { return s.err != nil }

// GetRow returns a row, or nil.
func (s *Store) GetRow(table Table, number uint64) []byte {
	key := buildKey(table, number)
	if value, ok := s.unsynced[string(key)]; ok {
		return value
	}
	value, err := s.rows.Get(key)
	s.RecordError(err)
	return value
}

// LoadRow decodes a row into target and reports whether it exists.
func (s *Store) LoadRow(table Table, number uint64, target any) bool {
	value := s.GetRow(table, number)
	if value == nil {
		return false
	}
	if err := codec.UnmarshalTrusted(value, target); err != nil {
		s.RecordError(fmt.Errorf("%w: row %d of table %c: %w", kv.ErrCorrupt, number, table, err))
		return false
	}
	return true
}

// PutRow writes a row. An empty value deletes it.
func (s *Store) PutRow(table Table, number uint64, value []byte) {
	if len(value) == 0 {
		value = nil
	}
	key := buildKey(table, number)
	s.writes = append(s.writes, kv.Write{Key: key, Value: value})
	s.unsynced[string(key)] = value
}

// DeleteRows deletes the rows from first up to, and not including, end.
func (s *Store) DeleteRows(table Table, first, end uint64) {
	s.writes = append(s.writes, kv.Write{Key: buildKey(table, first), DeleteEnd: buildKey(table, end)})
}

// Sync makes all changes durable, and then advances the keystore's counter and reports the new tag.
func (s *Store) Sync() error {
	if s.err != nil || len(s.writes) == 0 && s.header == s.syncedHeader {
		return s.err
	}
	if s.isDetached {
		s.commitWrites()
		return s.err
	}
	// After a crash between the two writes below, the keystore is one behind.
	// It must not fall two behind, which would read as a rollback.
	if s.counter.GetCounter()+1 == s.header.Counter {
		s.RecordError(s.counter.SetCounter(s.header.Counter))
	}
	var tag [8]byte
	_, _ = rand.Read(tag[:]) // It never fails.
	s.header.Counter, s.header.PreviousTag, s.header.Tag = s.header.Counter+1, s.header.Tag, binary.BigEndian.Uint64(tag[:])|1
	if s.commitWrites(); s.err == nil {
		s.RecordError(s.counter.SetCounter(s.header.Counter))
	}
	if s.err == nil && s.tagObserver != nil {
		s.RecordError(s.tagObserver(s.header.Tag))
	}
	return s.err
}

func (s *Store) commitWrites() {
	s.PutRow(tableHeader, 0, codec.Marshal(s.header))
	if s.err == nil {
		s.RecordError(s.rows.Commit(s.writes))
	}
	s.syncedHeader, s.writes = s.header, nil
	clear(s.unsynced)
}

// GetTags returns the tags of the last two calls of Sync that wrote, or 0.
func (s *Store) GetTags() (last, previous uint64) { return s.header.Tag, s.header.PreviousTag }

// ObserveTags sets the function, or nil, to which Sync reports each tag that has become durable.
func (s *Store) ObserveTags(observer func(tag uint64) error) { s.tagObserver = observer }

// IsUnused reports whether neither the store nor the keystore has ever been written.
func (s *Store) IsUnused() bool { return s.header.Counter == 0 && !s.isDetached }

// IsIntact reports whether the store is whole and matches the keystore. A restore of both leaves it true.
func (s *Store) IsIntact() bool { return s.header.IsIntact && !s.isDetached }

// SetIntact marks the store as being rebuilt, or as whole again. Either makes it
// the store that the keystore belongs to, so that no other copy matches.
func (s *Store) SetIntact(isIntact bool) {
	if s.isDetached {
		s.header.Counter, s.isDetached = max(s.header.Counter, s.counter.GetCounter()+1), false
	}
	s.header.IsIntact = isIntact
}

// GetCounter returns the number of the last Sync.
func (s *Store) GetCounter() uint64 { return s.header.Counter }

// GetUpgradeIndex returns the last entry that a release before log format 5 has certified in this log, or 0.
func (s *Store) GetUpgradeIndex() uint64 { return s.header.UpgradeIndex }

// GetTerm returns the current Raft term.
func (s *Store) GetTerm() uint64 { return s.header.Term }

// MatchesCounter reports whether the keystore's counter belongs to this store.
func (s *Store) MatchesCounter() bool { return !s.isDetached }
