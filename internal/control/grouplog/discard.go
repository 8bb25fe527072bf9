package grouplog

// DiscardUncertified removes every entry after the certified index, also a committed one. This member may have signed it,
// and 3 others too, so only an order that treats those entries as an abandoned branch may cause the call.
func (l *Log) DiscardUncertified() {
	l.drainRaft()
	h := &l.Store.header
	l.Store.truncateEntries(h.Certified + 1)
	h.Commit, l.frontier, l.votes[l.Seat] = h.Certified, 0, nil
	// The leader's match index may cover the entries; a higher term resets it.
	if h.Term, h.Vote = h.Term+1, 0; l.IsVoting() {
		l.restartRaft()
	}
}
