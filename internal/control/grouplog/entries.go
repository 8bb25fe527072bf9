package grouplog

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// GetBaseIndex returns the index of the last compacted entry.
func (s *Store) GetBaseIndex() uint64 { return s.header.Base.Index }

// GetCertifiedIndex returns the index of the last entry that may be applied.
func (s *Store) GetCertifiedIndex() uint64 { return s.header.Certified }

// GetLastIndex returns the index of the last entry.
func (s *Store) GetLastIndex() uint64 { return s.header.Base.Index + uint64(len(s.links)) }

// GetRetainedBytes returns the size of the data of all entries.
func (s *Store) GetRetainedBytes() int64 { return s.retainedBytes }

// GetAnchor returns the anchor at an index from the base to the last index.
func (s *Store) GetAnchor(index uint64) Anchor {
	if index == s.header.Base.Index {
		return s.header.Base
	}
	found := s.links[index-s.header.Base.Index-1]
	return Anchor{Index: index, Term: found.Term, Hash: found.Hash}
}

// ContainsAnchor reports whether anchor is on this log, at or after its base.
func (s *Store) ContainsAnchor(anchor Anchor) bool {
	return anchor.Index >= s.header.Base.Index && anchor.Index <= s.GetLastIndex() && s.GetAnchor(anchor.Index) == anchor
}

// GetEntry returns the entry at an index after the base, and checks it against the running hash.
func (s *Store) GetEntry(index uint64) Entry {
	anchor := s.GetAnchor(index)
	entry := Entry{Term: anchor.Term, Data: s.GetRow(tableData, index)}
	if s.GetAnchor(index-1).AppendEntry(entry) != anchor {
		s.RecordError(fmt.Errorf("%w: log entry %d does not match its hash", kv.ErrCorrupt, index))
	}
	return entry
}

// GetCertificate returns the certificate stored at index, or nil.
func (s *Store) GetCertificate(index uint64) *roster.Certificate {
	var certificate roster.Certificate
	if !s.LoadRow(tableCertificates, index, &certificate) {
		return nil
	}
	return &certificate
}

// PutCertificate stores a certificate at its index.
func (s *Store) PutCertificate(certificate *roster.Certificate) {
	s.PutRow(tableCertificates, certificate.Position.Index, codec.Marshal(certificate))
}

// writeEntry stores the rows of the entry that follows previous.
func (s *Store) writeEntry(previous Anchor, entry Entry) link {
	anchor := previous.AppendEntry(entry)
	written := link{Term: entry.Term, Hash: anchor.Hash, Size: uint32(len(entry.Data))}
	s.PutRow(tableLinks, anchor.Index, codec.Marshal(written))
	s.PutRow(tableData, anchor.Index, entry.Data)
	s.retainedBytes += int64(written.Size)
	return written
}

// putEntry replaces the log from index onward with entry. Index is after the certified index.
func (s *Store) putEntry(index uint64, entry Entry) {
	s.truncateEntries(index)
	s.links = append(s.links, s.writeEntry(s.GetAnchor(index-1), entry))
}

// truncateEntries deletes the entries from index onward.
func (s *Store) truncateEntries(index uint64) {
	for last := s.GetLastIndex(); last >= index; last-- {
		s.PutRow(tableLinks, last, nil)
		s.PutRow(tableData, last, nil)
		s.retainedBytes -= int64(s.links[len(s.links)-1].Size)
		s.links = s.links[:len(s.links)-1]
	}
}

// CompactEntries deletes the entries through index, which is certified.
func (s *Store) CompactEntries(index uint64) {
	if index <= s.header.Base.Index {
		return
	}
	base, count := s.GetAnchor(index), index-s.header.Base.Index
	for _, dropped := range s.links[:count] {
		s.retainedBytes -= int64(dropped.Size)
	}
	s.links = append([]link(nil), s.links[count:]...)
	s.header.Base = base
	for _, table := range []Table{tableLinks, tableData, tableCertificates} {
		s.DeleteRows(table, 0, index+1)
	}
}

// ResetLog replaces the log with an empty one that is certified through base.
func (s *Store) ResetLog(base Anchor) {
	for _, table := range []Table{tableLinks, tableData, tableCertificates} {
		s.DeleteRows(table, 0, s.GetLastIndex()+1)
	}
	s.links, s.retainedBytes, s.header.UpgradeIndex = nil, 0, 0
	s.header.Base, s.header.Certified, s.header.Commit = base, base.Index, base.Index
	s.header.Term, s.header.Vote = max(s.header.Term, base.Term), 0
}

// CheckLinked returns vfs.ErrUnlinked if the store's file is no longer at its path, whatever error is recorded.
func (s *Store) CheckLinked() error { return s.rows.Commit(nil) }
