package groupstate

import "hash/maphash"

const (
	// indexTableCount keeps the growth of one table, which moves all its entries, under a millisecond.
	indexTableCount = 256
	// A table grows by a quarter once it is maxIndexLoadPercent full, so a name takes about indexSizePerName bytes.
	maxIndexLoadPercent = 85
	indexSizePerName    = 11
)

// nameIndex finds the last record of a key in the segments. It is in no snapshot, and decides no order, so its random seed changes no result.
// A Go map of the same entries takes twice the memory; see journal/packed-tables.md.
type nameIndex struct {
	seed   maphash.Seed
	tables [indexTableCount]indexTable
}

// indexTable is a hash table with linear probing. It always has an empty entry.
type indexTable struct {
	entries []indexEntry
	count   int
}

// indexEntry is empty if hash is 0.
type indexEntry struct {
	hash     uint32
	position namePosition
}

func newNameIndex(expectedCount int) *nameIndex {
	index := &nameIndex{seed: maphash.MakeSeed()}
	for i := range index.tables {
		index.tables[i].resize(expectedCount / indexTableCount)
	}
	return index
}

func (x *nameIndex) selectTable(key RequestKey) (table *indexTable, hash uint32) {
	wideHash := maphash.Comparable(x.seed, key)
	return &x.tables[wideHash%indexTableCount], uint32(wideHash>>32) | 1
}

// probe returns the entry with hash whose position isMatch accepts, or else the empty one that it would take.
func (t *indexTable) probe(hash uint32, isMatch func(namePosition) bool) *indexEntry {
	for i := int(uint64(hash) * uint64(len(t.entries)) >> 32); ; i++ {
		if i == len(t.entries) {
			i = 0
		}
		if entry := &t.entries[i]; entry.hash == 0 || entry.hash == hash && isMatch(entry.position) {
			return entry
		}
	}
}

// resize leaves room for a quarter more than count entries.
func (t *indexTable) resize(count int) {
	previous := t.entries
	t.entries = make([]indexEntry, (count+count/4)*100/maxIndexLoadPercent+4)
	for _, entry := range previous {
		if entry.hash != 0 {
			*t.probe(entry.hash, func(namePosition) bool { return false }) = entry
		}
	}
}

// findPosition returns the position of key. getKey returns the key of the record at a position.
func (x *nameIndex) findPosition(key RequestKey, getKey func(namePosition) RequestKey) (position namePosition, isFound bool) {
	table, hash := x.selectTable(key)
	entry := table.probe(hash, func(other namePosition) bool { return getKey(other) == key })
	return entry.position, entry.hash != 0
}

// setPosition makes position that of its record's key.
func (x *nameIndex) setPosition(position namePosition, getKey func(namePosition) RequestKey) {
	key := getKey(position)
	table, hash := x.selectTable(key)
	entry := table.probe(hash, func(other namePosition) bool { return getKey(other) == key })
	if entry.hash == 0 {
		table.count++
	}
	if *entry = (indexEntry{hash, position}); table.count*100 >= len(table.entries)*maxIndexLoadPercent {
		table.resize(table.count)
	}
}
