package member

import (
	"errors"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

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
	delete(l.backoffs, record.Plan.Subject.Shard)
	l.driver, l.invalidAttemptCount = nil, 0
	return record
}

// recordFailure backs off from the shard and excludes a suspect. Wrong data does
// not name its sender, so repeated failures exclude each peer in turn.
func (m *Member) recordFailure(failure *exchange.Failure) {
	l, subject, now := m.leadership, m.leadership.driver.GetSubject(), m.getUptime()
	m.counters.FailedExchanges++
	m.config.Logger.Warn("an exchange failed", "shard", subject.Shard, "epoch", subject.Epoch, "error", failure.Cause)
	failureCount := l.backoffs[subject.Shard].failureCount + 1
	l.backoffs[subject.Shard] = backoff{failureCount: failureCount, retryAt: now + min(minBackoff<<min(failureCount-1, 8), maxBackoff)}
	l.driver = nil
	if subject.IsKeygen() {
		return
	}
	// The failed attempt does not count towards the pace.
	l.pacedAt = now - m.getCycleTime()
	peers := m.getLiveSeats().Without(m.config.Seat)
	suspects := failure.Silent & peers
	if failure.Silent == 0 && peers != 0 {
		if l.invalidAttemptCount++; l.invalidAttemptCount > 1 {
			clear(l.excludedUntil[:])
			suspects = seat.NewSet(slices.Collect(peers.All())[l.invalidAttemptCount%peers.GetSize()])
		}
	}
	for i := range suspects.All() {
		l.excludedUntil[i] = now + exclusionTime
	}
}

func (m *Member) answerExchangeRequest(from seat.Index, request *exchange.Request) {
	if leader, ok := m.log.GetLeader(); !ok || leader != from {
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
