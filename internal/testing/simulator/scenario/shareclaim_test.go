package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// One survivor is down while the claims are logged. The 3 survivors then sign, so each has been repaired.
func TestAllMembersHoldAShardAfterItsLostRefreshesWereClaimed(t *testing.T) {
	c := startUncheckedCluster(t)
	lost := c.Nodes[:4]
	killNodes(c.Nodes[4:]...)
	for range 3 {
		c.waitForLeader(lost...).AdvanceEpoch(c.keyID)
	}
	c.AdvanceTime(time.Second)
	state := c.deleteLogs(lost...)
	hasClaim := false
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		isClaim := message.Command != nil && message.Command.ShareClaim != nil
		hasClaim = hasClaim || isClaim
		return !isClaim
	})
	c.orderAdoption(state, lost...)
	c.AdvanceTime(20 * time.Second)
	require.True(t, hasClaim)
	c.Nodes[6].Kill()
	c.Intercept = nil
	c.AdvanceTime(20 * time.Second)
	killNodes(c.Nodes[:]...)
	startNodes(c.Nodes[:]...)
	for _, node := range c.Nodes {
		c.waitForState(node, member.StateCurrent)
	}
	killNodes(c.Nodes[:3]...)
	c.AdvanceTime(5 * time.Second)
	c.Nodes[6].RequireSignature(c.keyID)
}

// Seat 6 is silent. It has either missed the lost entries, or has the only log with them.
func TestLaterSharesSignAfterTheAbandonmentOfASilentMember(t *testing.T) {
	for name, hasLaterLog := range map[string]bool{"stale log": false, "later log": true} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			lost := c.Nodes[:4]
			if killNodes(c.Nodes[4:6]...); !hasLaterLog {
				c.Nodes[6].Kill()
			}
			c.waitForLeader(c.Nodes[:4]...).AdvanceEpoch(c.keyID)
			created := lost[0].CreateKeys(keyid.Ed25519, 1)[0]
			c.AdvanceTime(time.Second)
			c.Nodes[6].Kill()
			for _, node := range lost {
				node.DeleteLogStore()
			}
			startNodes(c.Nodes[:6]...)
			c.AdvanceTime(12 * time.Second)
			c.abandonSeats(6)
			c.AdvanceTime(12 * time.Second)
			former := c.ReplaceMachine(6)
			c.PushTopology(seat.Full)
			c.Nodes[6].Start()
			c.waitForState(c.Nodes[6], member.StateCurrent)
			c.Nodes[6].RequireSignature(c.keyID)
			if !hasLaterLog {
				return
			}
			c.restoreKeys(former, c.Nodes[6], created.ID)
			c.Nodes[6].RequireSignature(created.ID)
		})
	}
}

// A requested refresh replaces the member keys of all live members.
func TestGroupSignsAfterTheLossOfAllLogsWithFourMemberKeys(t *testing.T) {
	c := startUncheckedCluster(t)
	lost := c.Nodes[:4]
	killNodes(c.Nodes[4:]...)
	c.waitForLeader(lost...).RefreshKey(c.keyID)
	c.AdvanceTime(2 * time.Second)
	for _, node := range lost {
		node.DeleteLogStore()
	}
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(12 * time.Second)
	c.recoverWithMemberKeys()
	c.AdvanceTime(recoveryTimeout)
	c.requireEqualEpochs(lost...)
	lost[0].RequireSignature(c.keyID)
}
