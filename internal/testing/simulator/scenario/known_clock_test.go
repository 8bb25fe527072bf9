package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// All 7 members are stopped beyond the limit, and the order readmits only 6.
func TestMemberWithAResetClockExpiresAfterAnOutageOfItsGroup(t *testing.T) {
	getStateAfterOutage := func(clockOffset time.Duration) member.State {
		c := startCluster(t, expirySettings)
		c.DisableChecker()
		readmitted, late := c.Nodes[:6], c.Nodes[6]
		killNodes(c.Nodes[:]...)
		c.AdvanceTime(longAbsence)
		startNodes(readmitted...)
		c.requireExpired(readmitted...)
		c.readmitNodes(readmitted...)
		late.ClockOffset = clockOffset
		late.Start()
		c.AdvanceTime(10 * time.Second)
		return late.GetState()
	}
	require.Equal(t, member.StateExpired, getStateAfterOutage(0))
	state := getStateAfterOutage(-longAbsence)
	testenv.ExpectFailure(t, "A reset clock hides an absence during an outage", func(t require.TestingT) { require.Equal(t, member.StateExpired, state) })
}

// The peer is down during the expiry, and starts with its wall clock at the time of its stop.
func TestStalePeerWithAResetClockReadmitsNoExpiredMember(t *testing.T) {
	const downtime = maxAbsence / 2
	getStateAfterReturn := func(clockOffset time.Duration) member.State {
		c := startCluster(t, expirySettings)
		c.DisableChecker()
		followers := c.listFollowers()
		expired, stale := followers[0], followers[1]
		c.IsolateSeats(getSeats(expired))
		c.AdvanceTime(maxAbsence * 3 / 4)
		stale.Kill()
		c.AdvanceTime(downtime)
		c.HealPartitions()
		c.IsolateSeats(getSeats(expired, stale))
		stale.ClockOffset = clockOffset
		stale.Start()
		c.AdvanceTime(2 * time.Second)
		c.HealPartitions()
		c.AdvanceTime(10 * time.Second)
		return expired.GetState()
	}
	require.Equal(t, member.StateExpired, getStateAfterReturn(0))
	state := getStateAfterReturn(-downtime)
	testenv.ExpectFailure(t, "A peer with a reset clock readmits an expired member", func(t require.TestingT) { require.Equal(t, member.StateExpired, state) })
}
