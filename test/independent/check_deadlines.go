package main

import "time"

// maxFailoverExtension is the part of deletionGrace beyond the tick period and 3 s, which docs/api.md adds to a deadline.
const maxFailoverExtension = 2 * time.Second

// getDeadline returns the deadline in key that the operation op sets, or 0.
func getDeadline(op string, key keyRecord) time.Duration {
	switch op {
	case "schedule_deletion":
		return time.Duration(key.DeleteAtMs) * time.Millisecond
	case "start_recovery":
		return time.Duration(key.RecoverAtMs) * time.Millisecond
	}
	return 0
}

// sumOutages returns the time from start to the end of e in which fewer than 4 members of the key's group voted.
func (c *checker) sumOutages(start time.Duration, e event) time.Duration {
	return c.groupOutages[getShardID(e.KeyID).group].sumOverlap(start, e.End)
}

// computeLatestDeadline bounds the deadline of w at the end of e.
func (c *checker) computeLatestDeadline(w *write, e event) time.Duration {
	return w.deadline + c.sumOutages(w.start, e)
}

// isOverdue reports whether the deletion or recovery of w must be final at the start of e. The acknowledged
// deadline, and each one in a confirmed read, can move only by the outages and recovery orders that follow it.
func (c *checker) isOverdue(m *keyModel, w *write, e event) bool {
	if w.deadline == 0 {
		return false
	}
	latestDeadline := c.computeLatestDeadline(w, e)
	for _, read := range m.confirmedReads {
		// A read includes the earlier outages only if a tick has followed them.
		deadline := getDeadline(w.first.Op, read.Keys[0])
		if deadline != 0 && read.End < e.Start && c.isTickDue(read, w.end) {
			latestDeadline = min(latestDeadline, deadline+c.sumOutages(read.Start, e))
		}
	}
	return c.isTickDue(e, latestDeadline)
}

// checkDeadlineExtension requires that outages explain how far the deadline of op in the confirmed record e has moved.
func (c *checker) checkDeadlineExtension(rule, op string, writes register, e event) {
	deadline := getDeadline(op, e.Keys[0])
	if !writes.hasCandidate(e, func(w *write) bool { return w.first.Op == op }) {
		return // The rules for the state and the pending owner report this.
	}
	c.require(rule, writes.hasCandidate(e, func(w *write) bool {
		return w.first.Op == op && (w.deadline == 0 || deadline <= c.computeLatestDeadline(w, e)+maxFailoverExtension)
	}), e, "the deadline of %s moved to %d ms, by more than the group's outages", op, deadline.Milliseconds())
}
