package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestMemberThatStoppedBeforeTheFirstTickDoesNotAdmitItself(t *testing.T) {
	c := newCluster(t, expirySettings)
	absent, peer := c.Nodes[6], c.Nodes[0]
	startNodes(c.Nodes[:]...)
	c.WaitUntil(recoveryTimeout, "a leader", func() bool { return absent.GetStatus().Leader >= 0 })
	require.Zero(t, c.GetCertifiedState().TickIndex)
	absent.Kill()
	c.AdvanceTime(longAbsence)
	require.NotZero(t, c.GetCertifiedState().TickIndex)
	admitsItself := false
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == absent && message.Heartbeat != nil && message.Heartbeat.Presence.Statement.Admitted.Has(absent.Seat) {
			admitsItself = true
		}
		return false
	})
	absent.Start()
	c.AdvanceTime(5 * time.Second)
	require.Equal(t, member.StateExpired, absent.GetState())
	require.Equal(t, member.StateExpired, peer.GetStatus().Seats[absent.Seat].State)
	require.True(t, hasAlert(peer, member.AlertMemberExpired))
	require.False(t, admitsItself)
}

// One member runs alone beyond the limit, and another stops for as long before the group has a quorum.
func TestMembersOfANewGroupStartAtAnyTime(t *testing.T) {
	c := newCluster(t, expirySettings)
	startNodes(c.Nodes[:2]...)
	c.AdvanceTime(time.Second)
	c.Nodes[1].Kill()
	c.AdvanceTime(longAbsence)
	startNodes(c.Nodes[1:]...)
	for _, node := range c.Nodes {
		c.waitForState(node, member.StateCurrent)
	}
}

// The group loses its quorum before its first tick. The absence of seat 6 exceeds the limit by half, and its part after that tick does not.
func TestAbsenceBeforeTheFirstTickCounts(t *testing.T) {
	for name, isReady := range map[string]func(member.Status) bool{
		"without an entry": func(status member.Status) bool { return status.Recovery.IsVoting },
		"with an entry":    func(status member.Status) bool { return status.CertifiedIndex != 0 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, expirySettings)
			absent, interval := c.Nodes[6], maxAbsence*3/4
			startNodes(c.Nodes[:]...)
			for _, node := range c.Nodes {
				c.WaitUntil(recoveryTimeout, name, func() bool { return isReady(node.GetStatus()) })
			}
			killNodes(c.Nodes[3:]...)
			c.AdvanceTime(interval)
			require.Zero(t, c.GetCertifiedState().TickIndex)
			startNodes(c.Nodes[3:6]...)
			c.AdvanceTime(interval)
			require.NotZero(t, c.GetCertifiedState().TickIndex)
			c.Nodes[1].Kill()
			startNodes(c.Nodes[1], absent)
			c.AdvanceTime(2 * time.Second)
			require.Equal(t, member.StateExpired, absent.GetState())
		})
	}
}
