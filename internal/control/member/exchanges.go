package member

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func (m *Member) buildRefreshView() *refresh.View {
	return &refresh.View{
		State: m.state, Settings: m.topology.Settings, Now: m.getUptime(), GroupTimeMS: m.groupClock.EstimateTimeMS(m.getUptime()),
		Live: m.getLiveSeats(), Unstable: m.peers.getUnstable(m.getLiveSeats()), FilterHolders: m.filterHolders,
		Omitted:         m.supervisor.GetDueOmissions(m.getUptime()),
		IsRepairRunning: m.peers.getReachable().Filter(func(i seat.Index) bool { return len(m.peers.rows[i].Missing) > 0 }) != 0,
	}
}

func (m *Member) startExchange(proposed *groupstate.Record) {
	l := m.leadership
	// Shard ages are measured in group time, which may be stale before this leader's first tick.
	if m.state.TickIndex < l.firstIndex {
		return
	}
	view := m.buildRefreshView()
	view.Proposed = proposed
	if subject, invited, isDue := l.scheduler.ChooseExchange(view); isDue {
		l.driver, l.exchangeStartedAt = exchange.StartDriver(host{m}, subject, invited), view.Now
	}
}

func (m *Member) advanceExchange() {
	l := m.leadership
	if l.driver == nil {
		return
	}
	if m.state.CheckSubject(l.driver.GetSubject()) != nil {
		l.driver = nil
		return
	}
	if l.driver.Advance(); l.driver.Failure != nil {
		m.recordFailure(l.driver.Failure)
	}
}

// takeRecord returns the finished record, if it is valid.
func (m *Member) takeRecord() *groupstate.Record {
	l := m.leadership
	if l.driver == nil || l.driver.Record == nil {
		return nil
	}
	record := l.driver.Record
	if err := m.state.CheckRecord(record); err != nil {
		m.recordFailure(&exchange.Failure{Cause: err})
		return nil
	}
	l.scheduler.RecordSuccess(record.Plan.Subject.Shard)
	l.driver = nil
	return record
}

func (m *Member) recordFailure(failure *exchange.Failure) {
	l, subject := m.leadership, m.leadership.driver.GetSubject()
	m.counters.FailedExchanges++
	m.config.Logger.Warn("an exchange failed", "shard", subject.Shard, "epoch", subject.Epoch, "error", failure.Cause)
	l.scheduler.RecordFailure(m.buildRefreshView(), subject, failure.Silent)
	l.driver = nil
}

func (m *Member) answerExchangeRequest(from seat.Index, request *exchange.Request) {
	// A seal could otherwise enter the log under the rules of an earlier format.
	if leader, ok := m.log.GetLeader(); !ok || leader != from || !m.state.HasCurrentFormat() {
		return
	}
	m.deferredInvite = nil
	response, err := m.participant.HandleRequest(request)
	if errors.Is(err, exchange.ErrNotReady) {
		m.deferredInvite = request
		return
	}
	if err != nil {
		m.config.Logger.Info("refused to take part in an exchange", "round", request.Round, "error", err)
	}
	if response != nil {
		m.sendMessage(from, &Message{ExchangeResponse: response})
	}
}

func (m *Member) retryInvite() {
	if leader, ok := m.log.GetLeader(); ok && m.deferredInvite != nil {
		m.answerExchangeRequest(leader, m.deferredInvite)
	}
}
