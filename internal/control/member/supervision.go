package member

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxOmissions is the number of consecutive entries that may leave a live member out.
	maxOmissions = 3
	// distrustInterval separates two attempts to replace the leader.
	distrustInterval = 20 * time.Second
	// minConnectedTime outlasts the exchange and the exclusion that a restart or silence may cause.
	minConnectedTime = exclusionTime + 5*time.Second
	// rotationTimeout is the time for which a live member's due rotation may be missing from the log.
	rotationTimeout = 10 * time.Second
)

// supervision watches the leader, and the use of this member's own seat. A
// member that is left out of refreshes keeps its update key, so a stolen copy of it stays valid.
type supervision struct {
	refreshOmissions, tickOmissions [seat.Count]int
	// lastOmitted holds, by shard, the live members that its last refresh left out.
	lastOmitted map[uint32]seat.Set
	// A seat counts as omitted until omittedUntil. Its rotation is expected by rotationDeadlines.
	omittedUntil, rotationDeadlines [seat.Count]time.Duration
	// oldestRefreshMS is the earliest refresh time among the shards.
	oldestRefreshMS int64
	// progressAt is when oldestRefreshMS last changed, or last was not expected to.
	progressAt, checkedAt, distrustAt, freezeAt time.Duration
	// isSuperseded is set when another process has rejoined with this member's key.
	isSuperseded bool
}

// getCurrentSeats returns the live members that have no reason to miss the entry
// that was applied last. Who is live now says nothing about an older entry.
func (m *Member) getCurrentSeats() seat.Set {
	connected := m.getLiveSeats().Filter(func(i seat.Index) bool {
		return i == m.config.Seat || m.getUptime()-m.peers[i].connectedAt > minConnectedTime
	})
	if m.getLag() > usualLag || m.state.Index < m.store.GetCertifiedIndex() || connected.GetSize() < seat.Threshold {
		return 0
	}
	return connected.Filter(func(i seat.Index) bool {
		if i == m.config.Seat {
			return !m.vault.HasMissing() && m.vault.CountPendingEpochs() <= 1
		}
		return m.peers[i].State == StateCurrent
	})
}

func (m *Member) countOmissions(counts *[seat.Count]int, included seat.Set) {
	omitted := m.getCurrentSeats() &^ included
	for i := range seat.Full.All() {
		if counts[i]++; !omitted.Has(i) {
			counts[i] = 0
		}
	}
}

func (m *Member) recordParticipants(record *groupstate.Record) {
	s, subject := &m.supervision, record.Plan.Subject
	if subject.IsKeygen() {
		return
	}
	m.countOmissions(&s.refreshOmissions, record.Plan.Participants)
	// A leader could include a member in the refreshes of all shards but one.
	omitted := m.getCurrentSeats() &^ record.Plan.Participants
	for i := range (omitted & s.lastOmitted[subject.Shard]).All() {
		s.omittedUntil[i] = m.getUptime() + distrustInterval
	}
	s.lastOmitted[subject.Shard] = omitted
	oldest := slices.MinFunc(m.state.Shards, func(a, b *groupstate.Shard) int { return cmp.Compare(a.RefreshedAtMS, b.RefreshedAtMS) })
	if oldest.RefreshedAtMS != s.oldestRefreshMS {
		s.oldestRefreshMS, s.progressAt = oldest.RefreshedAtMS, m.getUptime()
	}
}

// superviseRotations notices a leader that drops rotations, and so keeps stolen member keys valid.
func (m *Member) superviseRotations() {
	s, now, current := &m.supervision, m.getUptime(), m.getCurrentSeats()
	for i := range seat.Full.All() {
		isDue := current.Has(i) && m.getKeyAge(&m.state.Seats[i]) > m.getKeyLifetime()
		switch {
		case !isDue || s.rotationDeadlines[i] == 0:
			s.rotationDeadlines[i] = now + rotationTimeout
		case now > s.rotationDeadlines[i]:
			s.omittedUntil[i] = max(s.omittedUntil[i], now+resendInterval)
		}
	}
}

func (m *Member) recordReporters() {
	m.countOmissions(&m.supervision.tickOmissions, seat.Full.Filter(func(i seat.Index) bool { return m.state.Seats[i].BehindIndex == 0 }))
}

func (m *Member) getOmittedSeats() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		s := &m.supervision
		return max(s.refreshOmissions[i], s.tickOmissions[i]) >= maxOmissions || m.getUptime() < s.omittedUntil[i]
	})
}

func (m *Member) superviseLeader() {
	s, now := &m.supervision, m.getUptime()
	// The time in which this member was paused does not count against the leader.
	if now-s.checkedAt > reachableTimeout {
		s.progressAt, s.rotationDeadlines = now, [seat.Count]time.Duration{}
	}
	s.checkedAt = now
	if !m.hasQuorum() || !m.isRefreshOverdue() {
		s.progressAt = now
	}
	m.superviseRotations()
	isFailing := m.getOmittedSeats() != 0 || now-s.progressAt > distrustInterval/2
	if isFailing && m.log.IsVoting() && !m.log.IsLeader() && m.isDue(&s.distrustAt, distrustInterval) {
		m.config.Logger.Warn("replacing the leader: it omits a live member or an overdue shard")
		m.log.DistrustLeader()
	}
	if m.isDue(&s.freezeAt, 4*resendInterval) && !m.state.Seats[m.config.Seat].IsFrozen {
		m.reportSupersession()
	}
}

// reportSupersession freezes this seat if another holder of the member key has
// rotated it or has rejoined. The proof names the superseding key, so a peer
// that forges one obtains nothing that the log accepts.
func (m *Member) reportSupersession() {
	ownKey := m.state.Roster.Keys[m.config.Seat]
	if m.supervision.isSuperseded && m.keys.hasKey(ownKey) {
		m.sendFreeze(m.getReachablePeers(), ownKey, ownKey)
	}
	ownCurrentKey := roster.GetPublicKey(m.keys.current)
	for i := range m.getReachablePeers().All() {
		if p := &m.peers[i]; p.IsIntact && p.Certified.Index >= m.store.GetCertifiedIndex() && !m.keys.hasKey(p.ReceiverKey) {
			m.sendFreeze(seat.NewSet(i), ownCurrentKey, p.ReceiverKey)
		}
	}
}

func (m *Member) sendFreeze(to seat.Set, key, supersedingKey roster.Key) {
	freeze := &groupstate.Freeze{Seat: m.config.Seat, Key: key, SupersedingKey: supersedingKey}
	freeze.Signature = m.keys.signDigest(key, freeze.ComputeDigest(m.scope))
	m.multicastMessage(to, &Message{Freeze: freeze})
}
