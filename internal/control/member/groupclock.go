package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// groupClock measures this member's uptime since the last tick, across restarts.
type groupClock struct {
	// tickAt is the uptime at which the last tick was applied. It is negative
	// if earlier boots contribute more than this one has run.
	tickAt, saveAt time.Duration
}

type storedUptime struct {
	_         struct{} `cbor:",toarray"`
	TickIndex uint64
	Elapsed   time.Duration
}

func (m *Member) getClockMS() int64 { return m.config.Clock.GetWallTime().UnixMilli() }

func (m *Member) getTimeSinceTick() time.Duration { return m.getUptime() - m.groupClock.tickAt }

// estimateGroupTimeMS is a lower bound of the time, from no wall clock of this member.
func (m *Member) estimateGroupTimeMS() int64 {
	return m.state.TimeMS + m.getTimeSinceTick().Milliseconds()
}

func (m *Member) loadGroupClock() {
	m.groupClock.tickAt = m.getUptime()
	var stored storedUptime
	if m.store.LoadRow(grouplog.TableLocal, rowUptime, &stored) && stored.TickIndex == m.state.TickIndex {
		m.groupClock.tickAt -= stored.Elapsed
	}
}

// saveGroupClock writes only while ticks are missing.
func (m *Member) saveGroupClock() {
	period := m.topology.Settings.GetTickPeriod()
	if elapsed := m.getTimeSinceTick(); elapsed > 2*period && m.isDue(&m.groupClock.saveAt, period) {
		m.store.PutRow(grouplog.TableLocal, rowUptime, codec.Marshal(storedUptime{TickIndex: m.state.TickIndex, Elapsed: elapsed}))
	}
}

func (m *Member) sendReport(leader seat.Index, tickIndex uint64) {
	if tickIndex != m.state.TickIndex {
		return
	}
	report := &groupstate.Report{Seat: m.config.Seat, TickIndex: tickIndex, SettledIndex: m.settledIndex, ClockMS: m.getClockMS()}
	report.Signature = m.signAsMember(report.ComputeDigest(m.scope))
	m.sendMessage(leader, &Message{Report: report})
}

// reportCollection is the leader's work on the next tick.
type reportCollection struct {
	tickIndex            uint64
	reports              [seat.Count]*groupstate.Report
	startedAt, requestAt time.Duration
	// maxAge is the age at which the reports' clocks are too old to date the preceding entry.
	maxAge time.Duration
}

// reportTimeout is how long a tick waits for more reports than a quorum.
const reportTimeout = 600 * time.Millisecond

func (m *Member) receiveReport(from seat.Index, report *groupstate.Report) {
	if m.leadership == nil || m.leadership.collection == nil || report.Seat != from {
		return
	}
	if err := m.state.CheckReport(report); err != nil {
		m.rejectMessage(from, err)
		return
	}
	m.leadership.collection.reports[from], m.leadership.hasInput = report, true
}

// collectTick requests reports when a tick is due, and returns them once they are complete.
func (m *Member) collectTick() []groupstate.Report {
	l := m.leadership
	if l.collection != nil && l.collection.tickIndex != m.state.TickIndex {
		l.collection = nil
	}
	if l.collection == nil {
		if m.state.TickIndex >= l.firstIndex && m.getTimeSinceTick() < m.topology.Settings.GetTickPeriod() {
			return nil
		}
		l.collection = &reportCollection{tickIndex: m.state.TickIndex, startedAt: m.getUptime(), maxAge: 2 * reportTimeout}
	}
	c := l.collection
	if age := m.getUptime() - c.startedAt; age > c.maxAge {
		// The limit grows, so that a log whose every entry is that slow still gets ticks.
		*c = reportCollection{tickIndex: c.tickIndex, startedAt: m.getUptime(), maxAge: 2 * age}
	}
	awaited := m.getIntactPeers().With(m.config.Seat)
	var reports []groupstate.Report
	for _, report := range c.reports {
		if report != nil {
			reports, awaited = append(reports, *report), awaited.Without(report.Seat)
		}
	}
	if len(reports) >= seat.Threshold && (awaited == 0 || m.getUptime()-c.startedAt > reportTimeout) {
		return reports
	}
	if m.isDue(&c.requestAt, resendInterval) {
		m.multicastMessage(awaited, &Message{ReportRequest: &c.tickIndex})
	}
	return nil
}
