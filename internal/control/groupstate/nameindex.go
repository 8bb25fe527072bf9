package groupstate

import (
	"hash/maphash"
	"iter"
)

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

// buildNameIndex returns the index of count positions, of which a later one supersedes an earlier one with its key.
// It fills one table at a time, which then stays in the processor's cache.
func buildNameIndex(positions iter.Seq[namePosition], count int, getKey func(namePosition) RequestKey) *nameIndex {
	index := &nameIndex{seed: maphash.MakeSeed()}
	for i := range index.tables {
		index.tables[i].entries = make([]indexEntry, 0, computeTableSize(count/indexTableCount))
	}
	for position := range positions {
		table, hash := index.selectTable(getKey(position))
		table.entries = append(table.entries, indexEntry{hash, position})
	}
	var pending []indexEntry
	for i := range index.tables {
		table := &index.tables[i]
		pending, table.entries = append(pending[:0], table.entries...), table.entries[:cap(table.entries)]
		clear(table.entries)
		for _, entry := range pending {
			table.setEntry(entry, getKey)
		}
	}
	return index
}

// computeTableSize leaves room for a quarter more than count entries.
func computeTableSize(count int) int { return (count+count/4)*100/maxIndexLoadPercent + 4 }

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

func (t *indexTable) resize(count int) {
	previous := t.entries
	t.entries = make([]indexEntry, computeTableSize(count))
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
	table, hash := x.selectTable(getKey(position))
	table.setEntry(indexEntry{hash, position}, getKey)
}

func (t *indexTable) setEntry(next indexEntry, getKey func(namePosition) RequestKey) {
	entry := t.probe(next.hash, func(other namePosition) bool { return getKey(other) == getKey(next.position) })
	if entry.hash == 0 {
		t.count++
	}
	if *entry = next; t.count*100 >= len(t.entries)*maxIndexLoadPercent {
		t.resize(t.count)
	}
}
