package groupclock

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// reportTimeout is how long a tick waits for more reports than a quorum.
const reportTimeout = 600 * time.Millisecond

// Collector is the leader's work on the next tick. Its zero value is idle.
type Collector struct {
	tickIndex            uint64
	reports              [seat.Count]*groupstate.Report
	startedAt, requestAt time.Duration
	// maxAge is the age at which the reports' clocks are too old to date the preceding entry. It is 0 while idle.
	maxAge time.Duration
}

// IsRunning reports whether reports are awaited.
func (c *Collector) IsRunning() bool { return c.maxAge != 0 }

// AddReport records a report that has passed groupstate.State.CheckReport.
func (c *Collector) AddReport(report *groupstate.Report) { c.reports[report.Seat] = report }

// RemoveInvalidReports removes the reports that no longer pass checkReport. The next Advance asks for them again.
func (c *Collector) RemoveInvalidReports(checkReport func(*groupstate.Report) error) {
	for i, report := range c.reports {
		if report != nil && checkReport(report) != nil {
			c.reports[i], c.requestAt = nil, 0
		}
	}
}

// Advance starts a collection if isDue. It returns the reports for the tick after
// tickIndex once they are complete, and until then the members to ask for theirs.
// slowRoundTrip is the longest round trip of a member that the tick should wait for, or 0.
func (c *Collector) Advance(tickIndex uint64, isDue bool, members seat.Set, slowRoundTrip, now time.Duration) (reports []groupstate.Report, asked seat.Set) {
	// The member must apply the last tick before it can answer.
	timeout, age := max(reportTimeout, 3*slowRoundTrip), time.Duration(0)
	if c.IsRunning() && c.tickIndex == tickIndex {
		age = now - c.startedAt
	} else if *c = (Collector{}); !isDue {
		return nil, 0
	}
	if !c.IsRunning() || age > max(c.maxAge, 2*timeout) {
		// The limit grows, so that a log whose every entry is that slow still gets ticks.
		*c = Collector{tickIndex: tickIndex, startedAt: now, maxAge: 2 * max(age, reportTimeout)}
	}
	missing := members
	for _, report := range c.reports {
		if report != nil {
			reports, missing = append(reports, *report), missing.Without(report.Seat)
		}
	}
	switch {
	case len(reports) >= seat.Threshold && (missing == 0 || now-c.startedAt > timeout):
		*c = Collector{}
		return reports, 0
	case !deadline.AdvanceIfDue(&c.requestAt, now, deadline.ResendInterval):
		return nil, 0
	case timeout > reportTimeout:
		// The near members replace their reports, so the longer wait makes no clock older.
		return nil, members
	}
	return nil, missing
}
