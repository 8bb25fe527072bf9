package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxStallTime is the silence after which a connected peer counts as down. Heartbeats wait for the
// disk, so a slow one interrupts them. Such a peer counts for no quorum, but a refresh must still heal it.
const maxStallTime = 10 * time.Second

// maxReconnectTime covers the replacement of a connection that only one side can dial, with one repeated dial.
const maxReconnectTime = 4 * time.Second

// maxCreationWait covers one dial. A member that is down thus delays `no_capacity` by at most 1 s after it has become unreachable.
const maxCreationWait = 2 * reachableTimeout

// recentStallTime covers the delay from a stall to the repetition of the refresh that it has missed.
const recentStallTime = time.Minute

// rotationAwaitTimeout keeps an exchange below the delay at which a queued rotation raises an alert.
const rotationAwaitTimeout = 8 * time.Second

// getOpenPeers returns the connected peers that last reported that they vote, and have not closed their stores since.
func (m *Member) getOpenPeers() seat.Set {
	return (m.peers.seats & m.config.GetConnectedPeers()).Filter(func(i seat.Index) bool {
		p := &m.peers.rows[i]
		// A heartbeat on another connection can arrive after the notice.
		isClosed := p.closedAt != 0 && p.receivedAt-p.closedAt < reachableTimeout
		// A rotation can apply before the first heartbeat that proves the new key.
		wasAuthorized := p.bootID == p.BootID && p.receivedAt-p.intactAt < maxStallTime && m.authority.getAuthorizedKey(i) != roster.Key{}
		return p.IsVoting && wasAuthorized && !isClosed
	})
}

// getRunningSeats returns the live members, and the open peers that were live within maxStallTime.
func (m *Member) getRunningSeats() seat.Set {
	now := m.getUptime()
	return m.getLiveSeats() | m.getOpenPeers().Filter(func(i seat.Index) bool { return now-m.peers.rows[i].acknowledgedAt < maxStallTime })
}

// getExpectedSeats returns the running members, and those that may only be replacing their connection.
// Key generation needs all 7, and creations keep waiting for it while each is expected.
func (m *Member) getExpectedSeats() seat.Set {
	return m.getRunningSeats() | m.peers.seats.Filter(func(i seat.Index) bool {
		p := &m.peers.rows[i]
		return p.IsVoting && m.getUptime()-min(p.acknowledgedAt, p.intactAt) < maxCreationWait
	})
}

// getStalledPeers returns the running peers whose process responds, while their heartbeats are missing or have only just resumed.
func (m *Member) getStalledPeers() seat.Set {
	now := m.getUptime()
	return (m.getRunningSeats() & m.peers.seats & m.config.GetResponsivePeers()).Filter(func(i seat.Index) bool {
		return !m.peers.rows[i].isReachableAt(now) || now-m.peers.rows[i].connectedAt < reachableTimeout
	})
}

// getResponsiveSeats returns this member, and the peers that it does not refuse and whose process responds.
func (m *Member) getResponsiveSeats() seat.Set {
	return (m.peers.seats & m.config.GetResponsivePeers()).Filter(func(i seat.Index) bool {
		// A process that has never proven the member key is not the member.
		return m.peers.rows[i].bootID == m.peers.rows[i].BootID && m.authority.getAuthorizedKey(i) != roster.Key{}
	}).With(m.config.Seat)
}

// recordRunningIndexes keeps the index of a peer whose stall exceeds maxStallTime, so that earlier refresh requests still await it.
func (m *Member) recordRunningIndexes() {
	running, open, connected := m.getRunningSeats(), m.getOpenPeers(), m.config.GetConnectedPeers()
	for i := range m.peers.seats.All() {
		p := &m.peers.rows[i]
		if (running | open).Has(i) {
			p.openAt = m.getUptime()
		}
		if running.Has(i) {
			m.runningIndexes[i] = m.state.Index
		} else if connected.Has(i) && !open.Has(i) || m.getUptime()-p.openAt > maxReconnectTime {
			m.runningIndexes[i] = 0
		}
	}
}

// getSeatsToHeal returns the members that this one awaits for the last refresh request. Peers without a link to them await them too.
func (m *Member) getSeatsToHeal() seat.Set {
	return m.getRunningSeats() | m.peers.seats.Filter(func(i seat.Index) bool { return m.runningIndexes[i] >= max(m.state.RefreshRequestIndex, 1) })
}

// getSeatsRunningAt is getSeatsConnectedAt for members that may have stalled.
func (m *Member) getSeatsRunningAt(timeMS int64) seat.Set {
	return m.filterPresentAt(m.getRunningSeats(), timeMS, func(p *peer) time.Duration { return p.runningSince })
}

// getAwaitedSeats returns the recently stalled members for which a refresh is repeated. It is empty
// while a shard is overdue or nearly so, so that a corrupt member cannot delay the others beyond the interval.
func (m *Member) getAwaitedSeats(subject groupstate.Subject) seat.Set {
	if subject.IsKeygen() {
		return 0
	}
	awaited := m.supervisor.GetLastOmission(subject.Shard)
	if shard := m.state.Shards[subject.Shard]; shard.Urgency != groupstate.UrgencyRequested {
		awaited |= refresh.FilterRotated(m.state, seat.Full, shard.RequestIndex).Filter(func(i seat.Index) bool { return shard.HealedIndexes[i] < shard.RequestIndex })
	}
	if awaited == 0 || m.buildRefreshView().HasOverdueShard() || m.getOldestShareAge()+maxStallTime > m.topology.Settings.GetRefreshInterval() {
		return 0
	}
	live := m.getLiveSeats()
	return (awaited & m.peers.seats & m.getRunningSeats()).Filter(func(i seat.Index) bool {
		p := &m.peers.rows[i]
		return !live.Has(i) || p.connectedAt > p.runningSince && m.getUptime()-p.connectedAt < recentStallTime
	})
}

// getAwaitTimeout bounds one round's wait for getAwaitedSeats.
func (m *Member) getAwaitTimeout(exchangeAge time.Duration) time.Duration {
	if m.leadership.queue.AwaitsExchanges && exchangeAge > rotationAwaitTimeout {
		return 0
	}
	return min(maxStallTime, m.topology.Settings.GetRefreshInterval()/20)
}
