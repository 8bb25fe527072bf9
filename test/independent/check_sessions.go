package main

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// clockTolerance bounds the difference between this process's clock and a node's.
const clockTolerance = 100 * time.Millisecond

// addRecoveryOrders adds each attempt at `fleet recover` for group as a write that ends all sessions.
func (c *checker) addRecoveryOrders(m *keyModel, group int) {
	for _, order := range c.recoveryOrders {
		if strings.HasSuffix(order.Label, " --group "+strconv.Itoa(group)) {
			w := &write{interval: interval{order.Start, endOfTime}, first: order}
			if order.Observed == "success" {
				w.end = order.End
			}
			m.sessionEnds = append(m.sessionEnds, w)
		}
	}
}

// checkSessionAnswer requires that a session key signs until its expiry or the next end of the key's sessions, and not afterwards.
func (c *checker) checkSessionAnswer(m *keyModel, e event) {
	session := e.Session
	switch e.Code {
	case "":
		c.require(ruleSession, e.Start < session.ExpiresAt+clockTolerance, e, "signed %v after the session's expiry", e.Start-session.ExpiresAt)
		hasEnded := slices.ContainsFunc(m.sessionEnds, func(w *write) bool { return session.IssueEnd < w.start && w.end < e.Start })
		c.require(ruleSession, !hasEnded, e, "signed after an acknowledged end of the session")
	case "permission_denied":
		mayHaveEnded := slices.ContainsFunc(m.sessionEnds, func(w *write) bool { return session.IssueStart <= w.end && w.start <= e.End })
		c.require(ruleSession, mayHaveEnded || e.End > session.ExpiresAt-clockTolerance, e, "a valid session was refused")
	default:
		c.checkKeyAnswer(m, e)
	}
}
