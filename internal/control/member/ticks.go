package member

import (
	"math"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxApplyDelay is the time by which a member may apply a tick after the leader, and still report when that asks.
	maxApplyDelay = time.Second
	// maxClockLead is the time by which a member's clock may exceed the group's without an outage.
	maxClockLead = 3 * time.Second
	// earlyTickPeriod follows a tick that has deferred work. It leaves most of the control goroutine's time to other entries.
	earlyTickPeriod = time.Second
)

func (m *Member) sendReport(leader seat.Index, tickIndex uint64) {
	// A leader that withholds the barrier gets no tick, so no delay or erasure advances under the earlier rules.
	if !m.state.HasLatestRules() || tickIndex != m.state.TickIndex || len(m.listOmittedCancellations()) > 0 || m.isReportEarly() {
		return
	}
	// The order suspends each delay, because a lost entry may have cancelled it. No tick may end one first.
	clockMS := m.getClockMS()
	if m.hasUnloggedRecovery() && m.state.HasDueDelay(clockMS) {
		return
	}
	report := &groupstate.Report{Seat: m.config.Seat, TickIndex: tickIndex, SettledIndex: m.settledIndex, ClockMS: clockMS, HasMissingShards: !m.hasAllShards(m.config.Seat)}
	report.HasConflict, report.WasRolledBack = m.getForkedPeers() != 0 || m.hasUnloggedConflict(), m.wasRolledBack()
	report.Signature = m.signAsMember(report.ComputeDigest(m.scope))
	m.sendMessage(leader, &Message{Report: report})
}

// isReportEarly reports whether a tick now could count more time toward a delay than has passed since the last one.
// Each tick needs an honest report, so corrupt clocks cannot replay an outage as a quick series of punctual ticks.
func (m *Member) isReportEarly() bool {
	elapsed := m.groupClock.GetTimeSinceTick(m.getUptime())
	return m.hasAppliedTick && elapsed < m.topology.Settings.GetTickPeriod()-maxApplyDelay &&
		m.getClockMS()-m.state.DelayClockMS > (elapsed+maxClockLead).Milliseconds() && m.state.HasDueDelay(math.MaxInt64)
}

func (m *Member) receiveReport(from seat.Index, report *groupstate.Report) {
	if m.leadership == nil || !m.leadership.collector.IsRunning() || report.Seat != from {
		return
	}
	if err := m.state.CheckReport(report); err != nil {
		m.rejectMessage(from, err)
		return
	}
	m.leadership.collector.AddReport(report)
	m.leadership.hasInput = true
}

// collectTick requests reports when a tick is due, and returns them once they are complete.
func (m *Member) collectTick() []groupstate.Report {
	l, now := m.leadership, m.getUptime()
	// One report under a replaced member key would invalidate the whole tick.
	if l.reportRosterVersion != m.state.Roster.Version {
		l.reportRosterVersion = m.state.Roster.Version
		l.collector.RemoveInvalidReports(m.state.CheckReport)
	}
	period := m.topology.Settings.GetTickPeriod()
	if m.state.HasDeferredWork() {
		period = min(period, earlyTickPeriod)
	}
	isDue := m.state.TickIndex < l.firstIndex || m.groupClock.GetTimeSinceTick(now) >= period
	reports, asked := l.collector.Advance(m.state.TickIndex, isDue, m.authority.getIntactPeers().With(m.config.Seat), m.getOmittedRoundTrip(), now)
	if asked != 0 {
		m.multicastMessage(asked, &Message{ReportRequest: new(m.state.TickIndex)})
	}
	return reports
}

// getOmittedRoundTrip returns the longest round trip of a stable peer that the last tick lacks. The log is kept for such a peer, and erasure may need its report.
// A leader's first tick waits for none, because its exchanges wait for that tick.
func (m *Member) getOmittedRoundTrip() (longest time.Duration) {
	for i := range (m.authority.getIntactPeers() &^ m.peers.getUnstable(m.getLiveSeats())).All() {
		if roundTrip := m.peers.getPeakRoundTrip(i); m.state.Seats[i].BehindIndex != 0 && m.state.TickIndex >= m.leadership.firstIndex && roundTrip <= maxRoundTrip {
			longest = max(longest, roundTrip)
		}
	}
	return longest
}
