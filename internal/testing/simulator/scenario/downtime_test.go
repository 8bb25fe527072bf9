package scenario

import (
	"testing"
	"time"
)

// The checker sees the heartbeats before the test reads any state, so the planted bug ignore-own-downtime gives its violation.
func TestNoMemberAdmitsItselfAfterAnOutageBeyondTheMaximumAbsence(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.AssumeIntactDisks()
	c.AdvanceTime(5 * time.Second)
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(2 * longAbsence)
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(5 * time.Second)
	c.requireExpired(c.Nodes[:]...)
}
