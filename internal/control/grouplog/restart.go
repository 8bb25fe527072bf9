package grouplog

import "slices"

// Tail is a member's Raft term and the entries after its certified index. It is
// the evidence in the restart check: a log position counts only with its entries.
type Tail struct {
	_         struct{} `cbor:",toarray"`
	Term      uint64
	Certified Anchor
	Entries   []Entry
}

// ListEntriesAfter returns the entries that follow start, and the anchor after the last one. Both are zero if the tail does not pass through start.
func (t *Tail) ListEntriesAfter(start Anchor) (entries []Entry, last Anchor) {
	anchors := listAnchors(t.Certified, t.Entries)
	if i := slices.Index(anchors, start); i >= 0 {
		return t.Entries[i:], anchors[len(t.Entries)]
	}
	return nil, Anchor{}
}

// IsMoreRecent applies Raft's rule for elections to the ends of two logs.
func (a Anchor) IsMoreRecent(other Anchor) bool {
	return a.Term > other.Term || a.Term == other.Term && a.Index > other.Index
}

// GetTail returns this member's tail, including what Raft has not yet stored.
func (l *Log) GetTail() Tail {
	l.drainRaft()
	return l.Store.ReadTail()
}

// ReadTail returns the stored tail, cut to about MaxEntrySize bytes.
func (s *Store) ReadTail() Tail {
	tail := Tail{Term: s.header.Term, Certified: s.GetAnchor(s.header.Certified)}
	for index, size := tail.Certified.Index+1, 0; index <= s.GetLastIndex(); index++ {
		entry := s.GetEntry(index)
		if size += getPageCost(len(entry.Data)); size > MaxEntrySize && len(tail.Entries) > 0 {
			break
		}
		tail.Entries = append(tail.Entries, entry)
	}
	return tail
}

// StartVoting joins Raft. The disk may have been restored without a trace, so
// the member may have voted for and acknowledged more than it remembers. It
// therefore counts as having voted in the highest term of its peers, and takes
// over the most recent of their logs. The caller has caught up with the
// certified index of every tail.
func (l *Log) StartVoting(tails []Tail) {
	h := &l.Store.header
	highestTerm, hasTruncated := h.Term, false
	for _, tail := range tails {
		if tail.Term > l.getTermLimit() || !l.areEntriesValid(tail.Entries, tail.Certified.Term, tail.Term) {
			continue
		}
		highestTerm = max(highestTerm, tail.Term)
		hasTruncated = l.adoptTail(tail) || hasTruncated
	}
	if hasTruncated {
		// The leader's match index may cover the replaced entries; a higher term resets it.
		highestTerm++
	}
	if highestTerm > h.Term || h.Vote == 0 {
		h.Term, h.Vote = highestTerm, getRaftID(l.Seat)
	}
	l.restartRaft()
	l.scheduleElection(electionTimeout / 4)
}

// adoptTail takes over a peer's log if it is more recent by Raft's rule and
// contains the committed entries. It reports whether own entries were replaced.
func (l *Log) adoptTail(tail Tail) bool {
	anchors := listAnchors(tail.Certified, tail.Entries)
	if !anchors[len(anchors)-1].IsMoreRecent(l.Store.GetAnchor(l.Store.GetLastIndex())) || !slices.Contains(anchors, l.Store.GetAnchor(l.Store.header.Commit)) {
		return false
	}
	return l.mergeEntries(anchors, tail.Entries)
}

// listAnchors returns start, followed by the anchor after each entry.
func listAnchors(start Anchor, entries []Entry) []Anchor {
	anchors := append(make([]Anchor, 0, len(entries)+1), start)
	for _, entry := range entries {
		anchors = append(anchors, anchors[len(anchors)-1].AppendEntry(entry))
	}
	return anchors
}

// mergeEntries writes the entries that the store lacks, and reports whether it
// replaced any. The anchors, from listAnchors, pass through the certified index.
func (l *Log) mergeEntries(anchors []Anchor, entries []Entry) (hasTruncated bool) {
	for i, entry := range entries {
		if anchor := anchors[i+1]; anchor.Index > l.Store.header.Certified && !l.Store.ContainsAnchor(anchor) {
			hasTruncated = hasTruncated || anchor.Index <= l.Store.GetLastIndex()
			l.Store.putEntry(anchor.Index, entry)
		}
	}
	return hasTruncated
}
