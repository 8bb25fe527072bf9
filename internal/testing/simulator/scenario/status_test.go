package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestMemberWithoutAPeerIsNotCurrent(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	isolated := c.listFollowers()[0]
	c.IsolateSeats(getSeats(isolated))
	c.AdvanceTime(2 * time.Second)
	require.Equal(t, member.StateCatchingUp, isolated.GetState())
	c.requireRecovery()
}

func TestMemberThatCannotFetchMissedEntriesIsNotCurrent(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	stale := c.listFollowers()[0]
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.To != stale || message.Heartbeat != nil
	})
	c.GetLeader().AdvanceEpoch(c.keyID)
	c.AdvanceTime(time.Second)
	require.False(t, c.RunUntil(recoveryTimeout, func() bool { return stale.GetState() == member.StateCurrent }))
	require.NotZero(t, stale.GetStatus().Seats[stale.Seat].PendingUpdates)
	c.requireRecovery()
}

// The operator's orders for a waiting restart check depend on that state.
func TestUnprovenMemberStaysUnprovenAfterTheClaimOfAFailedPeer(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, rebooted := c.GetLeader(), c.listFollowers()[0]
	rebooted.Reboot()
	leader.AdvanceEpoch(c.keyID)
	c.IsolateSeats(getSeats(leader, rebooted))
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.Page == nil })
	rebooted.Start()
	c.AdvanceTime(time.Second)
	leader.Kill()
	c.waitForState(rebooted, member.StateUnproven)
	c.requireRecovery()
}

func TestShardWithThreeHoldersHasAnAlertAndARemedy(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	absent, damaged := c.listFollowers()[0], c.listFollowers()[1:4]
	killNodes(absent)
	killNodes(damaged...)
	for _, node := range damaged {
		require.True(t, node.DamageShard(c.keyID.Shard))
	}
	startNodes(damaged...)
	c.AdvanceTime(5 * time.Second)
	require.True(t, hasAlert(damaged[0], member.AlertSharesUnavailable))
	require.Contains(t, damaged[0].GetStatus().Remedy, "start every member")
	c.requireRecovery()
}
