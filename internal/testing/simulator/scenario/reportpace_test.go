package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// After an outage, the clocks of 3 corrupt members advance by one tick period per tick. They restart
// in turn, because each new leader asks for a tick at once. A tick needs the report of the honest member.
func TestCorruptClocksCountNoOutageTowardADelay(t *testing.T) {
	const outage, attackTime, tickPeriod, countedTickTime = 4 * time.Minute, 25 * time.Second, 30 * time.Second, 33 * time.Second
	c := startCluster(t, onDemandSettings)
	c.DisableChecker()
	c.scheduleDeletion()
	corrupt, honest := c.Nodes[:3], c.Nodes[6]
	getRemainingDelay := func() time.Duration {
		return time.Duration(c.requirePendingDeletion().DeleteAtMS-c.GetCertifiedState().DelayClockMS) * time.Millisecond
	}
	remainingBefore := getRemainingDelay()
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(outage)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From != honest || getKind(message) != "Log/Raft/MsgPreVote"
	})
	honest.Start()
	for end := c.GetWallTime().Add(attackTime); c.GetWallTime().Before(end); c.AdvanceTime(4 * time.Second) {
		killNodes(corrupt...)
		for _, node := range corrupt {
			node.ClockOffset = min(0, time.UnixMilli(c.GetCertifiedState().DelayClockMS).Add(tickPeriod).Sub(c.GetWallTime()))
		}
		startNodes(corrupt...)
	}
	require.Positive(t, remainingBefore-getRemainingDelay(), "no tick has followed the outage")
	require.LessOrEqual(t, remainingBefore-getRemainingDelay(), countedTickTime)
}

// With right clocks, a pending delay does not postpone the first tick of a new leader.
func TestNewLeaderGetsEarlyReportsDuringADelay(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.scheduleDeletion()
	followers, tickIndex := c.listFollowers(), c.GetCertifiedState().TickIndex
	c.GetLeader().Kill()
	c.WaitUntil(5*time.Second, "a tick", func() bool { return c.GetCertifiedState().TickIndex > tickIndex })
	c.waitForLeader(followers...).CreateKeys(keyid.Ed25519, 1)
}
