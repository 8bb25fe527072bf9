package grouplog

// discardWithdrawnEntry removes an uncertified replacement that the operators have since withdrawn, so that the next
// leader does not commit it. Only entries without a command can follow it, because a leader proposes commands on a certified log.
//
// Another member may have committed the entry on this one's acknowledgement. That is safe, because only a certificate
// applies an entry. A member that has committed the entry may have signed it, so it keeps it while a certificate is possible.
func (l *Log) discardWithdrawnEntry() {
	l.drainRaft()
	h, index := &l.Store.header, l.FindWithdrawnEntry()
	if index == 0 || index <= h.Commit && (l.candidate != nil || l.Host.CanBeCertified(index, l.Store.GetEntry(index).Data)) {
		return
	}
	l.Logger.Info("discarded the entry of a withdrawn replacement", "index", index, "was_committed", index <= h.Commit)
	l.Store.truncateEntries(index)
	if index <= h.Commit {
		h.Commit, l.frontier, l.votes[l.Seat] = index-1, 0, nil
	}
	// The leader's match index may cover the entry; a higher term resets it.
	h.Term, h.Vote = h.Term+1, 0
	l.restartRaft()
}

// FindWithdrawnEntry returns the index of an uncertified replacement that the operators have withdrawn, or 0.
func (l *Log) FindWithdrawnEntry() uint64 {
	// Each status asks, and during a catch-up Raft can be 100,000 entries ahead of the certificates.
	if !l.Host.HasPendingWithdrawal() {
		return 0
	}
	for index := l.Store.GetLastIndex(); index > l.Store.header.Certified; index-- {
		if l.Host.HasWithdrawnOrder(l.Store.GetEntry(index).Data) {
			return index
		}
	}
	return 0
}
