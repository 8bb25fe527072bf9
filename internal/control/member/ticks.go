package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func (m *Member) sendReport(leader seat.Index, tickIndex uint64) {
	if tickIndex != m.state.TickIndex || len(m.listOmittedCancellations()) > 0 {
		return
	}
	// The order restarts each delay, because a lost entry may have cancelled it. No tick may end one first.
	clockMS := m.getClockMS()
	if m.hasUnloggedAdoption() && m.state.HasDueDelay(clockMS) {
		return
	}
	for i := range seat.Full.All() {
		m.authority.absences.ObserveLag(i, m.state.Seats[i].BehindIndex, true)
	}
	report := &groupstate.Report{Seat: m.config.Seat, TickIndex: tickIndex, SettledIndex: m.settledIndex, ClockMS: clockMS, HasMissingShards: m.vault.HasMissing()}
	report.SuspectsFork, report.SharedIndex = m.describePossibleFork()
	report.Signature = m.signAsMember(report.ComputeDigest(m.scope))
	m.sendMessage(leader, &Message{Report: report})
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
	isDue := m.state.TickIndex < l.firstIndex || m.groupClock.GetTimeSinceTick(now) >= m.topology.Settings.GetTickPeriod()
	isEarly := m.expectsErasureHold()
	reports, asked := l.collector.Advance(m.state.TickIndex, isDue || isEarly, m.authority.getIntactPeers().With(m.config.Seat), now)
	if isEarly && reports != nil {
		l.earlyTickAt = now + earlyTickInterval
	}
	if asked != 0 {
		m.multicastMessage(asked, &Message{ReportRequest: new(m.state.TickIndex)})
	}
	return reports
}
