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

// getCurrentSeats returns the live members that have no reason to miss the entry that was applied
// last. It is empty while this member lags, because the members that are live now may have been down then.
func (m *Member) getCurrentSeats() seat.Set {
	connected := m.getLiveSeats().Filter(func(i seat.Index) bool {
		return i == m.config.Seat || m.getUptime()-m.peers.rows[i].connectedAt > minConnectedTime
	})
	if m.fetcher.GetLag(m.describeLogs()) > catchup.UsualLag || m.state.Index < m.store.GetCertifiedIndex() || connected.GetSize() < seat.Threshold {
		return 0
	}
	return connected.Filter(func(i seat.Index) bool {
		if i == m.config.Seat {
			return !m.vault.HasMissing() && m.vault.CountPendingEpochs() <= 1
		}
		return m.peers.rows[i].State == StateCurrent
	})
}

func (m *Member) superviseLeader() {
	conditions := supervision.Conditions{
		DueRotations:   m.getCurrentSeats() & m.filterKeysOlderThan(memberkey.GetLifetime(m.topology.Settings)),
		ExpectsRefresh: m.hasQuorum() && m.isRefreshOverdue(),
		Current:        m.getCurrentSeats(),
		IsFollower:     m.log.IsVoting() && !m.log.IsLeader(),
	}
	if m.supervisor.ShouldReplaceLeader(conditions, m.getUptime()) {
		m.config.Logger.Warn("replacing the leader: it omits a live member or an overdue shard")
		m.log.DistrustLeader()
	}
}
