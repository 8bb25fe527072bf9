package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/catchup"
	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/control/supervision"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// minConnectedTime outlasts the exchange and the exclusion that a restart or silence may cause.
const minConnectedTime = refresh.ExclusionTime + 5*time.Second

// getSeatsConnectedAt returns the members that have been live since minConnectedTime before timeMS, or none if they are no quorum.
func (m *Member) getSeatsConnectedAt(timeMS int64) seat.Set {
	return m.filterPresentAt(m.getLiveSeats(), timeMS, func(p *peer) time.Duration { return p.connectedAt })
}

// filterPresentAt returns the seats whose start precedes timeMS by minConnectedTime, or none if they are no quorum.
func (m *Member) filterPresentAt(seats seat.Set, timeMS int64, getStart func(*peer) time.Duration) seat.Set {
	age := time.Duration(max(0, m.getClockMS()-timeMS)) * time.Millisecond
	connected := seats.Filter(func(i seat.Index) bool {
		return i == m.config.Seat || m.getUptime()-getStart(&m.peers.rows[i])-minConnectedTime > age
	})
	if connected.GetSize() < seat.Threshold {
		return 0
	}
	return connected
}

// getCurrentSeats returns the live members that have no reason to miss the entry that was applied
// last. It is empty while this member lags, because the members that are live now may have been down then.
func (m *Member) getCurrentSeats() seat.Set {
	if m.fetcher.GetLag(m.describeLogs()) > catchup.UsualLag || m.state.Index < m.store.GetCertifiedIndex() {
		return 0
	}
	return m.getSeatsConnectedAt(m.getClockMS()).Filter(func(i seat.Index) bool {
		if i == m.config.Seat {
			return m.hasAllShards(i) && m.shareStore.CountPendingEpochs() <= 1
		}
		return m.peers.rows[i].State == StateCurrent
	})
}

func (m *Member) superviseLeader() {
	m.resendCancellations()
	m.advanceLinkBackoffs()
	conditions := supervision.Conditions{
		ExpectsRefresh: m.hasQuorum() && m.isRefreshOverdue(),
		IsFollower:     m.log.IsVoting() && !m.log.IsLeader(),
	}
	if !m.fetcher.IsFetchingBacklog(m.getUptime()) {
		connected, oldKeys := m.getSeatsConnectedAt(m.getClockMS()), m.filterKeysOlderThan(memberkey.GetLifetime(m.topology.Settings))
		conditions.DueRotations, conditions.OwnDueRotation = connected&oldKeys, seat.NewSet(m.config.Seat)&oldKeys
		// Each member's word counts only for itself here. Its State also depends on what a corrupt peer claims.
		conditions.Current = connected.Filter(m.hasAllShards).Filter(func(i seat.Index) bool {
			if i == m.config.Seat {
				return m.settledIndex >= m.state.TickIndex
			}
			return m.peers.rows[i].SettledIndex >= m.state.TickIndex
		})
	}
	if leader, ok := m.log.GetLeader(); ok && conditions.Current.Has(m.config.Seat) {
		if shard, isDue := m.supervisor.TakeDemand(m.config.Seat, m.getUptime()); isDue {
			m.sendMessage(leader, &Message{RefreshDemand: &refresh.Demand{Shard: shard, Epoch: m.state.Shards[shard].Epoch}})
		}
	}
	if leader, ok := m.log.GetLeader(); ok {
		conditions.Unlinked = m.getLiveSeats() &^ m.getConnectivity(leader).Links.With(leader)
	}
	if m.supervisor.ShouldReplaceLeader(conditions, m.getUptime()) {
		m.config.Logger.Warn("replacing the leader: it omits a live member, an overdue shard or a cancellation")
		m.log.DistrustLeader()
	}
}
