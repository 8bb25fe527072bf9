package member

import (
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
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
		IsRepairRunning: m.peers.getReachable().Filter(m.hasAllShards) != m.peers.getReachable(),
		LostPredecessors: seat.Full.Filter(func(i seat.Index) bool {
			return m.topology.getOrders(i).Replacement.WasLost || m.state.Seats[i].WasAbandoned
		}),
	}
}

func (m *Member) startExchanges() {
	l := m.leadership
	// Shard ages are measured in group time, which may be stale before this leader's first tick.
	for m.state.TickIndex >= l.firstIndex && !l.isVoiding && !l.queue.AwaitsExchanges && len(l.drivers) < exchange.MaxConcurrency {
		view := m.buildRefreshView()
		view.Unapplied = slices.Clone(l.proposed)
		for _, driver := range l.drivers {
			view.Unapplied = append(view.Unapplied, driver.GetSubject())
		}
		subject, invited, isDue := l.scheduler.ChooseExchange(view)
		if !isDue {
			return
		}
		l.drivers = append(l.drivers, exchange.StartDriver(host{m}, subject, invited))
	}
}

func (m *Member) advanceExchanges() {
	l := m.leadership
	l.drivers = slices.DeleteFunc(l.drivers, func(driver *exchange.Driver) bool { return m.state.CheckSubject(driver.GetSubject()) != nil })
	for _, driver := range l.drivers {
		driver.Awaited, driver.AwaitTimeout = m.getAwaitedSeats(driver.GetSubject()), m.getAwaitTimeout(driver.GetAge())
		if driver.Advance(); driver.Failure != nil {
			m.recordFailure(driver.GetSubject(), driver.Failure)
			return
		}
	}
}

// takeRecords returns the finished records that are valid.
func (m *Member) takeRecords() (records []*groupstate.Record) {
	l := m.leadership
	for _, driver := range l.drivers {
		if driver.Record == nil {
			continue
		}
		if err := m.state.CheckRecord(driver.Record); err != nil {
			m.recordFailure(driver.GetSubject(), &exchange.Failure{Cause: err})
			break
		}
		l.scheduler.RecordSuccess(driver.GetSubject().Shard)
		records = append(records, driver.Record)
	}
	l.drivers = slices.DeleteFunc(l.drivers, func(driver *exchange.Driver) bool { return driver.Record != nil })
	return records
}

// recordFailure ends all exchanges. They have the same participants, and the scheduler tries one suspect per failure.
func (m *Member) recordFailure(subject groupstate.Subject, failure *exchange.Failure) {
	m.counters.FailedExchanges++
	m.config.Logger.Warn("an exchange failed", "shard", subject.Shard, "epoch", subject.Epoch, "error", failure.Cause)
	m.leadership.scheduler.RecordFailure(m.buildRefreshView(), subject, failure.Silent)
	m.leadership.drivers = nil
}

// listDrivers returns the exchanges that this member leads.
func (m *Member) listDrivers() []*exchange.Driver {
	if m.leadership == nil {
		return nil
	}
	return m.leadership.drivers
}

// deferredInvite waits until this member has applied the epoch that it starts from, or until the leader repeats it.
type deferredInvite struct {
	from      seat.Index
	request   *exchange.Request
	expiresAt time.Duration
}

func (m *Member) receiveExchangeRequest(from seat.Index, request *exchange.Request) {
	if !m.answerExchangeRequest(from, request) && len(m.deferredInvites) < 2*exchange.MaxConcurrency {
		m.deferredInvites = append(m.deferredInvites, deferredInvite{from, request, m.getUptime() + deadline.ResendInterval})
	}
}

func (m *Member) retryInvites() {
	m.deferredInvites = slices.DeleteFunc(m.deferredInvites, func(invite deferredInvite) bool {
		return m.answerExchangeRequest(invite.from, invite.request) || m.getUptime() > invite.expiresAt
	})
}

// answerExchangeRequest reports false for an invitation that this member is not yet ready for.
func (m *Member) answerExchangeRequest(from seat.Index, request *exchange.Request) bool {
	if leader, ok := m.log.GetLeader(); !ok || leader != from {
		return true
	}
	// A seal could otherwise enter the log under the rules of an earlier format.
	if !m.state.HasCurrentFormat() {
		return false
	}
	response, err := m.participant.HandleRequest(request)
	if errors.Is(err, exchange.ErrNotReady) {
		return false
	}
	if err != nil {
		m.config.Logger.Info("refused to take part in an exchange", "round", request.Round, "error", err)
	}
	if response != nil {
		m.sendMessage(from, &Message{ExchangeResponse: response})
	}
	return true
}
