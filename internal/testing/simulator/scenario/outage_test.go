package scenario

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

const longAbsence = maxAbsence + 5*time.Second

func (c *cluster) readmitNodes(nodes ...*simulator.Node) {
	for _, node := range nodes {
		c.ReadmitSeat(node.Seat)
	}
	c.PushTopology(seat.Full)
}

// requireExpired requires that running nodes show themselves as expired, and neither sign nor apply an entry for 3 s.
func (c *cluster) requireExpired(nodes ...*simulator.Node) {
	c.t.Helper()
	c.AdvanceTime(2 * time.Second)
	var indexes []uint64
	for _, node := range nodes {
		indexes = append(indexes, node.GetStatus().CertifiedIndex)
	}
	c.AdvanceTime(3 * time.Second)
	for i, node := range nodes {
		require.Equal(c.t, member.StateExpired, node.GetState(), c.FormatStatus())
		require.True(c.t, hasAlert(node, member.AlertMemberExpired))
		require.Contains(c.t, node.GetStatus().Remedy, "dilmun node readmit")
		require.False(c.t, node.Ring.IsServing())
		require.Equal(c.t, indexes[i], node.GetStatus().CertifiedIndex)
	}
}

// requireNoExpiry requires that no running node flags any seat during the duration.
func (c *cluster) requireNoExpiry(duration time.Duration) {
	c.t.Helper()
	require.False(c.t, c.RunUntil(duration, func() bool {
		return slices.ContainsFunc(c.Nodes[:], func(node *simulator.Node) bool { return hasAlert(node, member.AlertMemberExpired) })
	}), c.FormatStatus())
}

func TestMemberThatStartsLateAfterAnOutageOfTheGroupIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(*simulator.Node){
		"with its disk": func(*simulator.Node) {}, "with an empty disk": (*simulator.Node).WipeDataDirectory,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			late, others := c.Nodes[0], c.Nodes[1:6]
			killNodes(c.Nodes[:]...)
			c.AdvanceTime(longAbsence)
			startNodes(others...)
			c.requireExpired(others...)
			c.readmitNodes(others...)
			leader := c.waitForLeader(others...)
			leader.RefreshKey(c.keyID)
			require.Equal(t, member.StateExpired, leader.GetStatus().Seats[late.Seat].State)
			prepare(late)
			late.Start()
			c.requireExpired(late)
			c.readmitNodes(late, c.Nodes[6])
			c.requireRecovery()
		})
	}
}

func TestFourMembersBeyondTheLimitAreAllRefused(t *testing.T) {
	for name, fault := range map[string]struct {
		begin, end func(*cluster, *simulator.Node)
	}{
		"killed":  {func(_ *cluster, node *simulator.Node) { node.Kill() }, func(_ *cluster, node *simulator.Node) { node.Start() }},
		"paused":  {func(_ *cluster, node *simulator.Node) { node.Pause() }, func(_ *cluster, node *simulator.Node) { node.Resume() }},
		"cut off": {func(c *cluster, node *simulator.Node) { c.IsolateSeats(getSeats(node)) }, func(c *cluster, _ *simulator.Node) { c.HealPartitions() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			absent, present := c.Nodes[:4], c.Nodes[4:]
			for _, node := range absent {
				fault.begin(c, node)
			}
			c.AdvanceTime(longAbsence)
			for _, node := range absent {
				require.Equal(t, member.StateExpired, present[0].GetStatus().Seats[node.Seat].State)
			}
			for _, node := range absent {
				fault.end(c, node)
			}
			c.requireExpired(absent...)
			for _, node := range c.Nodes {
				require.NotEqual(t, member.StateExpired, node.GetStatus().Seats[present[0].Seat].State, c.FormatStatus())
			}
			// The quorum that one order restores admits no other member.
			c.readmitNodes(absent[0])
			c.waitForLeader(append([]*simulator.Node{absent[0]}, present...)...).RefreshKey(c.keyID)
			c.requireExpired(absent[1:]...)
			c.readmitNodes(absent[1:]...)
			c.requireRecovery()
		})
	}
}

func TestReadmitOrderCoversOneAbsence(t *testing.T) {
	t.Run("the log lacks the order", func(t *testing.T) {
		c := startCluster(t, expirySettings)
		peer, absent := c.Nodes[0], c.Nodes[6]
		killNodes(c.Nodes[1:]...)
		c.AdvanceTime(longAbsence)
		c.readmitNodes(absent)
		absent.Start()
		c.waitForState(absent, member.StateCurrent)
		absent.Kill()
		c.AdvanceTime(longAbsence)
		absent.Start()
		c.requireExpired(absent)
		require.Equal(t, member.StateExpired, peer.GetStatus().Seats[absent.Seat].State)
	})
	t.Run("the group stops after the order", func(t *testing.T) {
		c := startCluster(t, expirySettings)
		absent, others := c.Nodes[0], c.Nodes[1:]
		absent.Kill()
		c.readmitNodes(absent)
		c.AdvanceTime(2 * time.Second)
		killNodes(others...)
		c.AdvanceTime(longAbsence)
		c.readmitNodes(others...)
		startNodes(c.Nodes[:]...)
		c.requireExpired(absent)
	})
}

func TestOutageAddsToAnEarlierAbsence(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.Nodes[0].Kill()
	c.AdvanceTime(maxAbsence * 2 / 3)
	killNodes(c.Nodes[1:]...)
	c.AdvanceTime(maxAbsence * 2 / 3)
	startNodes(c.Nodes[:]...)
	c.requireExpired(c.Nodes[0])
	c.waitForLeader(c.Nodes[1:]...).RefreshKey(c.keyID)
}

// The member's clock hides its downtime, as a thief would.
func TestMemberThatLacksAnEntryFromBeforeAnOutageIsRefusedWhateverItClaims(t *testing.T) {
	c := startCluster(t, expirySettings)
	absent, others := c.Nodes[0], c.Nodes[1:]
	absent.Kill()
	c.AdvanceTime(maxAbsence / 4)
	killNodes(others...)
	c.AdvanceTime(longAbsence)
	c.readmitNodes(others...)
	absent.ClockOffset = -2 * longAbsence
	startNodes(c.Nodes[:]...)
	c.requireExpired(absent)
}

func TestResetClockAdmitsNoOtherMemberAfterAnOutage(t *testing.T) {
	c := startCluster(t, expirySettings)
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(longAbsence)
	c.Nodes[0].ClockOffset = -outageTime
	startNodes(c.Nodes[:]...)
	c.requireExpired(c.Nodes[1:]...)
}

func TestClocksThatJumpUnderRunningMembersExpireNobody(t *testing.T) {
	for _, offset := range []time.Duration{outageTime, -outageTime} {
		t.Run(offset.String(), func(t *testing.T) {
			c := startCluster(t, expirySettings)
			c.Nodes[6].Kill()
			for _, step := range []time.Duration{offset, 0, offset} {
				for _, node := range c.Nodes {
					node.ClockOffset = step
				}
				c.requireNoExpiry(2 * time.Second)
			}
			c.Nodes[6].Start()
			c.requireNoExpiry(2 * time.Second)
			require.Equal(t, member.StateCurrent, c.Nodes[6].GetState())
			killNodes(c.Nodes[:]...)
			startNodes(c.Nodes[:]...)
			c.requireNoExpiry(3 * time.Second)
			c.waitForLeader(c.Nodes[:]...)
		})
	}
}

func TestThreeWrongClocksExpireNobody(t *testing.T) {
	for _, offset := range []time.Duration{outageTime, -outageTime} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			c := startCluster(t, expirySettings)
			wrong, fourth := c.Nodes[:3], c.Nodes[3]
			killNodes(c.Nodes[:]...)
			for _, node := range wrong {
				node.ClockOffset = offset
			}
			// They start first, and then are 3 of the 4 clocks of each tick.
			startNodes(wrong...)
			c.requireNoExpiry(3 * time.Second)
			fourth.Start()
			c.requireNoExpiry(5 * time.Second)
			c.waitForLeader(c.Nodes[:4]...)
			startNodes(c.Nodes[4:]...)
			c.requireNoExpiry(5 * time.Second)
			c.waitForLeader(c.Nodes[:]...)
			require.Zero(t, c.Marks[markExpiry])
		})
	}
}

func TestThreeMembersThatClaimExpiriesDoNotStopTheOthers(t *testing.T) {
	c := startCluster(t, expirySettings)
	corrupt, honest := getSeats(c.Nodes[:3]...), c.Nodes[3:]
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if heartbeat := message.Heartbeat; heartbeat != nil && corrupt.Has(p.From.Seat) {
			heartbeat.Certified.Index += 10
			heartbeat.ReceiverState, heartbeat.Presence.Statement.Admitted = member.StateExpired, 0
		}
		return true
	})
	killNodes(honest...)
	honest[0].ClockOffset = 2 * maxAbsence
	startNodes(honest...)
	c.AdvanceTime(longAbsence)
	c.requireSignatureBy(getSeats(honest...), c.keyID)
}

// Each side has been heard by the 2 members that reach both.
func TestTwoSidesWithoutALinkNeedNoOrder(t *testing.T) {
	c := startCluster(t, expirySettings)
	killNodes(c.Nodes[:5]...)
	for _, node := range c.Nodes[:4] {
		node.Reboot()
	}
	left, right := seat.NewSet(0, 1), seat.NewSet(2, 3)
	stop := c.dropMessages(func(p *simulator.Packet, _ *member.Message) bool {
		return left.Has(p.From.Seat) && right.Has(p.To.Seat) || right.Has(p.From.Seat) && left.Has(p.To.Seat)
	})
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(longAbsence)
	stop()
	c.AdvanceTime(2 * time.Second)
	c.readmitNodes(c.Nodes[4])
	c.requireRecovery()
}

func TestClockThatIsCorrectedDuringARestartExpiresNobody(t *testing.T) {
	c := startCluster(t, expirySettings)
	followers := c.listFollowers()
	absent, observer := followers[0], followers[1]
	observer.ClockOffset = -maxAbsence * 3 / 4
	absent.Kill()
	c.AdvanceTime(maxAbsence / 2)
	observer.Kill()
	observer.ClockOffset = 0
	observer.Start()
	c.requireNoExpiry(maxAbsence / 4)
}

func TestRejoinFromABackupBeforeAnOutageExpiresNobody(t *testing.T) {
	c := startCluster(t, expirySettings)
	killNodes(c.Nodes[:]...)
	restored, absent := c.Nodes[0], c.Nodes[1]
	backup := restored.Disk.Clone()
	c.AdvanceTime(longAbsence)
	startNodes(c.Nodes[:]...)
	c.readmitNodes(c.Nodes[:]...)
	c.WaitForConvergence(recoveryTimeout)
	absent.Kill()
	c.AdvanceTime(maxAbsence / 4)
	restored.Kill()
	restored.RestoreFiles(backup, simulator.DataDirectory)
	restored.Start()
	c.requireNoExpiry(maxAbsence / 2)
	require.Equal(t, member.StateCurrent, restored.GetState())
}

// The member's last report is in a tick that is certified only after an outage, and its clock hides its downtime.
func TestTickFromBeforeAnOutageEndsNoSilence(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.DisableChecker()
	absent, observer, isProposed := c.listFollowers()[0], c.listFollowers()[1], false
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		isProposed = isProposed || slices.ContainsFunc(listEntries(message), func(entry groupstate.Entry) bool {
			return len(entry.Commands) > 0 && len(entry.Commands[0].Tick) == seat.Count
		})
		return !isProposed || message.Log == nil || message.Log.Vote == nil
	})
	require.True(t, c.RunUntil(recoveryTimeout, func() bool { return isProposed }))
	absent.Kill()
	c.AdvanceTime(maxAbsence * 2 / 3)
	c.Intercept = nil
	c.AdvanceTime(maxAbsence * 2 / 3)
	absent.ClockOffset = -2 * maxAbsence
	absent.Start()
	c.requireExpired(absent)
	require.Equal(t, member.StateExpired, observer.GetStatus().Seats[absent.Seat].State)
}

// The observer learns of the member's last reports only after a partition, and the member's clock hides its downtime.
func TestTicksOfACatchUpEndNoSilence(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.DisableChecker()
	followers := c.listFollowers()
	absent, observer := followers[0], followers[1]
	c.IsolateSeats(getSeats(observer))
	c.AdvanceTime(maxAbsence / 10)
	for _, node := range []*simulator.Node{absent, followers[2], followers[3]} {
		node.Kill()
	}
	c.AdvanceTime(maxAbsence * 2 / 3)
	c.HealPartitions()
	c.AdvanceTime(maxAbsence * 2 / 3)
	absent.ClockOffset = -2 * maxAbsence
	absent.Start()
	c.requireExpired(absent)
	require.Equal(t, member.StateExpired, observer.GetStatus().Seats[absent.Seat].State)
}

// A start fails at each of its disk operations before the first heartbeat. No peer runs, so only the member measures its stop.
func TestFailedStartEndsNoDowntime(t *testing.T) {
	for step := 0; ; step++ {
		c := startCluster(t, expirySettings)
		for _, node := range c.Nodes {
			node.Kill()
		}
		absent := c.Nodes[0]
		c.AdvanceTime(maxAbsence * 2 / 3)
		absent.Disk.ScheduleError(step, syscall.EIO)
		absent.Start()
		c.AdvanceTime(time.Millisecond)
		if absent.Member != nil {
			require.Positive(t, step)
			return
		}
		absent.Kill()
		c.AdvanceTime(maxAbsence * 2 / 3)
		absent.Start()
		c.AdvanceTime(time.Second)
		require.Equal(t, member.StateUnproven, absent.GetState(), "error at step %d: %s", step, c.FormatStatus())
	}
}

// Three peers have heard the rebooted member. Its restart check needs the fourth, which has not heard it within the limit.
// The log makes no progress, so no new entry shows that the member was present.
func TestPeerAdmitsARebootedMemberThatOnlyOthersHaveHeard(t *testing.T) {
	c := startCluster(t, expirySettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	rebooted, observer := followers[0], followers[1]
	followers[2].Kill()
	followers[3].Kill()
	resumeLog := c.dropMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.Log != nil })
	c.BlockTraffic(getSeats(rebooted), getSeats(observer))
	rebooted.CutPower()
	rebooted.Start()
	c.AdvanceTime(maxAbsence * 3 / 2)
	c.HealPartitions()
	c.AdvanceTime(5 * time.Second)
	require.Equal(t, member.StateCurrent, rebooted.GetState(), c.FormatStatus())
	resumeLog()
	c.waitForLeader(rebooted, observer, followers[4], followers[5], leader).RefreshKey(c.keyID)
}
