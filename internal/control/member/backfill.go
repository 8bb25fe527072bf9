package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// getBackfillSources returns the admitted peers whose last heartbeat claims retained entries that this member lacks.
// It includes unreachable ones, because their silence does not show that the entries are gone.
// A peer without a heartbeat since this member's start counts unless the log shows that it lacks them, or an order has abandoned its log.
func (m *Member) getBackfillSources() seat.Set {
	if !m.backfill.IsNeeded() {
		return 0
	}
	baseIndex := m.store.GetBaseIndex()
	return m.peers.seats.Filter(func(i seat.Index) bool {
		p := &m.peers.rows[i]
		isSource := p.IsIntact && p.BaseIndex < baseIndex && baseIndex <= p.Certified.Index
		if logged := &m.state.Seats[i]; p.BootID == 0 {
			isSource = !logged.IsVacant && !m.topology.getOrders(i).Lost && !m.getUnreturnedSeats().Has(i) && (logged.BehindIndex == 0 || logged.BehindIndex > baseIndex)
		}
		return isSource && m.authority.getExclusion(i) == ""
	})
}

// isBackfillPending reports whether the member waits for retained entries. It continues to request them after it has stopped waiting.
// That is when the download has stalled and 3 voting peers lack them too: either the claims are false, or more than 3 members have failed.
func (m *Member) isBackfillPending() bool {
	sources := m.getBackfillSources()
	lacking := m.getLiveSeats().Without(m.config.Seat) &^ sources
	return sources != 0 && (lacking.GetSize() < seat.Threshold-1 || !m.backfill.IsStalled(m.getUptime()))
}

func (m *Member) advanceBackfill() {
	m.backfill.Checkpoint, m.backfill.KeyRecoveries = m.topology.Groups[m.config.Group].Checkpoint, m.topology.getKeyRecoveries()
	sources := m.getBackfillSources() & m.peers.getReachable()
	if source, request := m.backfill.Advance(sources, m.getUptime()); request != nil {
		m.sendMessage(source, &Message{TransferRequest: request})
	}
	if sources == 0 && m.store.GetBaseIndex() < m.retriedBaseIndex {
		m.retriedBaseIndex = m.store.GetBaseIndex()
		if m.shareStore.RetryMissingShards() {
			m.settledIndex = 0 // It would acknowledge those shards, which no longer count as missing.
		}
	}
	if m.isCompletingRejoin && !m.backfill.IsNeeded() {
		m.isCompletingRejoin = false
		m.config.Logger.Info("rejoined the group", "index", m.state.Index)
	}
}
