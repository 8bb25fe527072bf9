package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func (c *cluster) setMaxAbsence(limit time.Duration) {
	c.UpdateTopology(func(next *topology.Topology) { next.Settings.MaxAbsenceMS = limit.Milliseconds() })
	c.PushTopology(seat.Full)
}

func TestStalePeerDoesNotReadmitAnExpiredMember(t *testing.T) {
	for name, clockOffset := range map[string]time.Duration{"correct clock": 0, "the expired member sets its clock back": -maxAbsence} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			followers := c.listFollowers()
			expired, stale := followers[0], followers[1]
			c.IsolateSeats(getSeats(expired))
			c.AdvanceTime(maxAbsence * 4 / 5)
			stale.Kill()
			c.AdvanceTime(maxAbsence / 2)
			index := expired.GetStatus().CertifiedIndex
			c.HealPartitions()
			c.IsolateSeats(getSeats(expired, stale))
			expired.ClockOffset = clockOffset
			stale.Start()
			c.AdvanceTime(4 * time.Second)
			require.Equal(t, index, expired.GetStatus().CertifiedIndex)
			if clockOffset == 0 {
				require.Equal(t, member.StateExpired, expired.GetState())
				require.True(t, hasAlert(stale, member.AlertMemberExpired))
			}
			c.HealPartitions()
			c.requireExpired(expired)
		})
	}
}

func TestReadmissionOfOneMemberReadmitsNoOther(t *testing.T) {
	c := startCluster(t, topology.Settings{RefreshIntervalMS: 2000, MaxAbsenceMS: maxAbsence.Milliseconds()})
	leader, followers := c.GetLeader(), c.listFollowers()
	expired, readmitted := followers[0], followers[1]
	c.IsolateSeats(getSeats(expired, readmitted))
	// Each page of the catch-up covers less than the maximum absence.
	c.AdvanceTime(2 * maxAbsence)
	index := expired.GetStatus().CertifiedIndex
	c.HealPartitions()
	c.BlockTraffic(seat.Full&^getSeats(readmitted), getSeats(expired))
	c.BlockTraffic(getSeats(expired), seat.Full&^getSeats(readmitted))
	c.BytesPerSecond[readmitted.Seat] = 300_000
	c.readmitNodes(readmitted)
	leaderIndex := leader.GetStatus().CertifiedIndex
	c.WaitUntil(recoveryTimeout, "the catch-up", func() bool { return readmitted.GetStatus().CertifiedIndex >= leaderIndex })
	require.Equal(t, index, expired.GetStatus().CertifiedIndex)
	c.HealPartitions()
	c.requireExpired(expired)
}

func TestRaisedLimitReadmitsNoExpiredMember(t *testing.T) {
	for name, stoppedCount := range map[string]int{"with a quorum": 0, "a peer misses the expiry": 1, "without a quorum": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			c.DisableChecker() // It measures every absence against the present limit.
			followers := c.listFollowers()
			expired, stopped := followers[0], followers[1:1+stoppedCount]
			c.IsolateSeats(getSeats(expired))
			c.AdvanceTime(maxAbsence / 2)
			killNodes(stopped...)
			c.AdvanceTime(maxAbsence * 3 / 4)
			c.setMaxAbsence(10 * maxAbsence)
			startNodes(stopped...)
			c.AdvanceTime(3 * time.Second)
			c.HealPartitions()
			c.requireExpired(expired)
			c.readmitNodes(expired)
			c.requireRecovery()

			expired.Kill()
			c.requireNoExpiry(longAbsence)
			c.requireRecovery()
		})
	}
}

func TestRaisedLimitReadmitsNoMemberAfterAnOutageOfTheGroup(t *testing.T) {
	c := startCluster(t, expirySettings)
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(longAbsence)
	startNodes(c.Nodes[:]...)
	c.requireExpired(c.Nodes[:]...)
	c.setMaxAbsence(10 * maxAbsence)
	c.requireExpired(c.Nodes[:]...)
	c.readmitNodes(c.Nodes[:]...)
	c.requireRecovery()
}

func TestLimitThatIsRaisedInTimeExtendsAnAbsence(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.listFollowers()[0].Kill()
	c.AdvanceTime(maxAbsence / 2)
	c.setMaxAbsence(10 * maxAbsence)
	c.requireNoExpiry(maxAbsence)
	c.requireRecovery()
}

func TestPeerThatMissedATimelyRaiseAppliesTheNewLimit(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.DisableChecker() // It measures every absence against the present limit.
	followers := c.listFollowers()
	absent, peer, others := followers[0], followers[1], append(followers[2:], c.GetLeader())
	killNodes(absent, peer)
	c.AdvanceTime(2 * time.Second)
	c.setMaxAbsence(10 * maxAbsence)
	c.AdvanceTime(longAbsence)
	peer.Start()
	c.waitForState(peer, member.StateCurrent)
	c.requireNoExpiry(5 * time.Second)
	killNodes(others...)
	absent.Start()
	c.waitForState(absent, member.StateCurrent)
}

// The stopped members have no measurement of the isolated one, which has run all the time.
func TestReadmissionOfStoppedMembersReadmitsNoIsolatedOne(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.DisableChecker()
	stopped, isolated := c.Nodes[3:6], c.Nodes[6]
	killNodes(stopped...)
	c.IsolateSeats(getSeats(isolated))
	c.AdvanceTime(longAbsence)
	c.HealPartitions()
	startNodes(stopped...)
	c.requireExpired(stopped...)
	c.readmitNodes(stopped...)
	c.AdvanceTime(10 * time.Second)
	c.requireExpired(isolated)
}

// The tick that would date the peers' log needs the lagging member, so the peers must serve it without an order.
func TestRestartedPeersWithWrongClocksAndOneLaggingMemberRecover(t *testing.T) {
	for wrongCount := range 4 {
		t.Run(fmt.Sprint(wrongCount), func(t *testing.T) {
			c := startCluster(t, expirySettings)
			lagging, peers := c.Nodes[3], c.Nodes[:3]
			lagging.Kill()
			c.AdvanceTime(maxAbsence / 4)
			killNodes(c.Nodes[:]...)
			for _, node := range peers[:wrongCount] {
				node.ClockOffset = outageTime
			}
			startNodes(c.Nodes[:4]...)
			c.requireNoExpiry(5 * time.Second)
			tickIndex := c.GetCertifiedState().TickIndex
			c.WaitUntil(recoveryTimeout, "a tick", func() bool { return c.GetCertifiedState().TickIndex > tickIndex })
			if wrongCount < len(peers) {
				c.waitForLeader(c.Nodes[:4]...).RefreshKey(c.keyID)
			}
		})
	}
}

func TestOverlappingAbsencesDoNotAddUp(t *testing.T) {
	c := startCluster(t, expirySettings)
	followers := c.listFollowers()
	absent, peer, others := followers[0], followers[1], append(followers[2:], c.GetLeader())
	c.IsolateSeats(getSeats(peer))
	c.AdvanceTime(maxAbsence * 13 / 20)
	absent.Kill()
	c.AdvanceTime(maxAbsence / 10)
	c.HealPartitions()
	c.requireNoExpiry(maxAbsence * 2 / 5)
	killNodes(others...)
	absent.Start()
	c.waitForState(absent, member.StateCurrent)
	require.Equal(t, peer.GetStatus().CertifiedIndex, absent.GetStatus().CertifiedIndex)
}

// The peer's own downtime is within the limit, and hides a part of the member's absence from its monotonic clock.
func TestLateMemberIsFlaggedBesideOnePeer(t *testing.T) {
	for name, quorumTime := range map[string]time.Duration{"it lacks entries": maxAbsence / 2, "it lacks no entry": 0} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			late, peer := c.Nodes[0], c.Nodes[1]
			late.Kill()
			c.AdvanceTime(quorumTime)
			killNodes(c.Nodes[2:]...)
			c.AdvanceTime(maxAbsence/2 - quorumTime)
			peer.Kill()
			c.AdvanceTime(maxAbsence * 13 / 20)
			startNodes(peer, late)
			c.requireExpired(late)
			require.Equal(t, member.StateExpired, peer.GetStatus().Seats[late.Seat].State)
			// Without a quorum, the peer was itself alone or stopped for longer than the limit.
			require.Equal(t, quorumTime == 0, peer.GetState() == member.StateExpired)
		})
	}
}
