package member

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file makes members that sign together switch an epoch together. Each accepts a certificate on its own evidence, so beside
// lossy peers they do that seconds apart. Only the time of the switch rests on the peers' claims (journal/epoch-switch.md).

const (
	// maxSwitchDelay lets a peer ask for conflicting certificates twice: for an earlier entry, and for the record.
	maxSwitchDelay = 5 * time.Second
	// delayHalfLife is the time in which a peer's peak delay halves.
	delayHalfLife = 5 * time.Second
	// A well-connected peer is within delayTolerance of the third nearest. That is less than one retransmission.
	delayTolerance = 125 * time.Millisecond
	// The switches wait for one peer alone for at most maxSoleWait, and for 1/soleWaitDivisor of the time, so a corrupt one delays few.
	maxSoleWait     = 2500 * time.Millisecond
	soleWaitDivisor = 10
	// A peer beyond maxRoundTrip could miss the timeout of every round of an exchange, so no plan requires it.
	maxRoundTrip = 5 * time.Second
)

// getPeakRoundTrip returns the decaying peak of a peer's round trips.
func (t *peerTable) getPeakRoundTrip(index seat.Index) time.Duration {
	p := &t.rows[index]
	return time.Duration(float64(p.peakRoundTrip) * math.Exp2(-float64(t.clock.GetUptime()-p.peakAt)/float64(delayHalfLife)))
}

// getDelay returns getPeakRoundTrip, or the lateness of the peer's next heartbeat.
func (t *peerTable) getDelay(index seat.Index) time.Duration {
	return max(t.getPeakRoundTrip(index), t.clock.GetUptime()-t.rows[index].receivedAt-heartbeatInterval)
}

// recordRoundTrip follows recordHeartbeat.
func (t *peerTable) recordRoundTrip(index seat.Index, roundTrip time.Duration) {
	if p, now := &t.rows[index], t.clock.GetUptime(); roundTrip > maxRoundTrip {
		p.unstableUntil = now + refresh.ExclusionTime
	}
	if roundTrip > t.getDelay(index) {
		t.rows[index].peakRoundTrip, t.rows[index].peakAt = roundTrip, t.clock.GetUptime()
	}
}

// selectSwitchIndex returns the index through which the held records may take effect: what the 3 peers with the lowest delay
// have certified, or what any well-connected peer has applied. The latter keeps one late peer from splitting those who wait for it from the others.
func (m *Member) selectSwitchIndex(waitTime time.Duration) uint64 {
	live := m.getLiveSeats() & m.peers.seats
	// The present state would exclude a peer that waits for a certificate, because that soon reports catching_up.
	nearest := slices.SortedStableFunc(live.Filter(func(i seat.Index) bool { return m.getUptime() < m.peers.rows[i].upToDateUntil }).All(),
		func(a, b seat.Index) int { return cmp.Compare(m.peers.getDelay(a), m.peers.getDelay(b)) })
	if len(nearest) < seat.Threshold-1 || !m.config.Ring.IsServing() || m.fetcher.IsFetchingBacklog(m.getUptime()) {
		return math.MaxUint64
	}
	index, maxDelay := m.selectCertifiedIndex(nearest[:seat.Threshold-1], live, waitTime), m.peers.getDelay(nearest[seat.Threshold-2])+delayTolerance
	for _, peer := range nearest {
		if m.peers.getDelay(peer) <= maxDelay {
			index = max(index, m.peers.rows[peer].SettledIndex)
		}
	}
	return index
}

// selectCertifiedIndex returns the index that all awaited peers have certified. If one of them alone
// keeps 4 or more others waiting, it charges waitTime to that peer, and ignores it beyond its budget.
func (m *Member) selectCertifiedIndex(awaited []seat.Index, live seat.Set, waitTime time.Duration) uint64 {
	compareIndexes := func(a, b seat.Index) int {
		return cmp.Compare(m.peers.rows[a].Certified.Index, m.peers.rows[b].Certified.Index)
	}
	last := slices.MinFunc(awaited, compareIndexes)
	p, now := &m.peers.rows[last], m.getUptime()
	othersIndex := m.peers.rows[slices.MinFunc(slices.Collect(live.Without(last).All()), compareIndexes)].Certified.Index
	if live.GetSize() > seat.Threshold && othersIndex > p.Certified.Index {
		if p.soleWaitEnd = max(p.soleWaitEnd, now) + soleWaitDivisor*waitTime; p.soleWaitEnd >= now+soleWaitDivisor*maxSoleWait {
			p.soleWaitEnd = now + soleWaitDivisor*maxSoleWait
			return othersIndex
		}
	}
	return p.Certified.Index
}

// advanceEpochSwitches ends the holds that are over. It first tells the peers of a new one, because a switch takes time.
func (m *Member) advanceEpochSwitches() error {
	now := m.getUptime()
	if m.hasNewHold {
		m.hasNewHold, m.holdCheckedAt = false, now
		m.sendHeartbeats()
		if err := m.releaseOutbox(); err != nil {
			return err
		}
	}
	if m.shareStore.CountHeldShards() > 0 {
		m.shareStore.ReleaseShards(m.selectSwitchIndex(now-m.holdCheckedAt), now)
		m.holdCheckedAt = now
	}
	return nil
}
