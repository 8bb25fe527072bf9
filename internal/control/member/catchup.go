package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// fetchDelay is how long a voting member lets Raft close a small gap.
	fetchDelay   = 100 * time.Millisecond
	fetchTimeout = 500 * time.Millisecond
	// usualLag is the number of entries by which live members differ.
	usualLag = 2
	// maxFetchFailures is the count after which a peer's claim of a longer log is ignored.
	maxFetchFailures = 4
)

// catchUp fetches certified pages from one peer at a time.
type catchUp struct {
	// hasCaughtUp is set once this member has had the certified index of every reachable peer.
	hasCaughtUp bool
	// lagIndex is the certified index at which this member has been behind since lagSince.
	lagIndex uint64
	lagSince time.Duration

	isFetching    bool
	source        seat.Index
	claimedIndex  uint64
	fetchDeadline time.Duration
	// backlogEnd is in the future while full pages keep arriving.
	backlogEnd time.Duration
}

// isFetchingBacklog reports whether more pages are expected. Shares wait for
// them, so that each shard is rewritten once and not once per epoch.
func (m *Member) isFetchingBacklog() bool { return m.getUptime() < m.catchUp.backlogEnd }

// getPeersAhead returns the reachable peers that claim a longer certified log.
func (m *Member) getPeersAhead() seat.Set {
	return m.getReachablePeers().Filter(func(i seat.Index) bool { return m.peers[i].Certified.Index > m.store.GetCertifiedIndex() })
}

// getLag returns the number of certified entries that this member lacks, by the claims that it does not ignore.
func (m *Member) getLag() uint64 {
	var lag uint64
	for i := range m.getPeersAhead().All() {
		if m.peers[i].fetchFailures < maxFetchFailures {
			lag = max(lag, m.peers[i].Certified.Index-m.store.GetCertifiedIndex())
		}
	}
	return lag
}

func (m *Member) advanceCatchUp() {
	c, now, certifiedIndex := &m.catchUp, m.getUptime(), m.store.GetCertifiedIndex()
	if c.isFetching && now >= c.fetchDeadline {
		c.isFetching = false
		m.peers[c.source].fetchFailures++
	}
	hasAllHeartbeats := m.getReachablePeers() == m.getPeerSet() || now-m.openedAt >= reachableTimeout
	c.hasCaughtUp = c.hasCaughtUp || hasAllHeartbeats && m.getLag() == 0 && !m.log.HasCandidate()

	ahead := m.getPeersAhead()
	if ahead == 0 || c.lagIndex != certifiedIndex {
		c.lagIndex, c.lagSince = certifiedIndex, now
	}
	isRaftEnough := m.log.IsVoting() && m.getLag() <= usualLag && now-c.lagSince < fetchDelay
	if ahead == 0 || c.isFetching || isRaftEnough || m.log.HasCandidate() && m.log.GetConflicts() == 0 {
		return
	}
	if m.log.HasCandidate() && now < c.fetchDeadline {
		return
	}
	// A peer that has compacted the entries stays silent, and so loses its rank.
	first := seat.Index(m.jitter.IntN(seat.Count))
	for offset := range seat.Index(seat.Count) {
		i := (first + offset) % seat.Count
		if ahead.Has(i) && (!c.isFetching || m.peers[i].fetchFailures < m.peers[c.source].fetchFailures) {
			c.isFetching, c.source = true, i
		}
	}
	c.claimedIndex, c.fetchDeadline = m.peers[c.source].Certified.Index, now+fetchTimeout
	m.sendMessage(c.source, &Message{FetchAfter: &certifiedIndex})
}

func (m *Member) servePage(to seat.Index, afterIndex uint64) {
	if !m.mayReceiveLog(to) {
		return
	}
	if page := m.store.ReadPageAfter(afterIndex); page != nil {
		m.sendMessage(to, &Message{Page: page})
	}
}

func (m *Member) receivePage(from seat.Index, page *grouplog.Page) {
	c, lastIndex := &m.catchUp, page.Start.Index+uint64(len(page.Entries))
	isNew := lastIndex > m.store.GetCertifiedIndex()
	if err := m.log.ReceivePage(page); err != nil {
		m.rejectMessage(from, err)
		return
	}
	hasMore := isNew && page.IsFull() && lastIndex < m.peers[from].Certified.Index
	if hasMore {
		c.backlogEnd = m.getUptime() + 2*fetchTimeout
	} else if isNew {
		c.backlogEnd = 0
	}
	// A short page that stops before the claimed index is left to time out.
	if hasMore || from == c.source && lastIndex >= c.claimedIndex {
		c.isFetching, m.peers[from].fetchFailures = false, 0
	}
}

// rejoinIfCompacted handles a disk that was restored together with its keystore,
// from before the oldest entry that the peers retain.
func (m *Member) rejoinIfCompacted() {
	ahead := m.getPeersAhead()
	compacted := ahead.Filter(func(i seat.Index) bool { return m.peers[i].BaseIndex > m.store.GetCertifiedIndex() })
	untried := (ahead &^ compacted).Filter(func(i seat.Index) bool { return m.peers[i].fetchFailures < maxFetchFailures })
	if compacted.GetSize() >= seat.Threshold && untried == 0 && m.getRefusal() == "" {
		m.startRejoin("the peers have compacted entries that this disk lacks")
	}
}
