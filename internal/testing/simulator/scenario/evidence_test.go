package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/absence"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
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
	require.Equal(t, member.StateExpired, getStateAfterOutage(-longAbsence))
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
	require.Equal(t, member.StateExpired, getStateAfterReturn(-downtime))
}

// The peer and the member are both stopped, and start alone. One of their clocks is at the time of the peer's stop.
func TestOneResetClockReadmitsNoStoppedMember(t *testing.T) {
	for _, resetIndex := range []int{0, 1} {
		c := startCluster(t, expirySettings)
		followers := c.listFollowers()
		expired, stale := followers[0], followers[1]
		expired.Kill()
		c.AdvanceTime(maxAbsence * 3 / 4)
		stale.Kill()
		c.AdvanceTime(maxAbsence / 2)
		c.IsolateSeats(getSeats(expired, stale))
		followers[resetIndex].ClockOffset = -maxAbsence / 2
		startNodes(expired, stale)
		c.AdvanceTime(3 * time.Second)
		require.Less(t, expired.GetStatus().CertifiedIndex, stale.GetStatus().CertifiedIndex)
		c.HealPartitions()
		c.requireExpired(expired)
	}
}

// The member misses no entry before its peers stop, and each of them is absent for less than the limit.
func TestExpiredMemberGetsNoSharesAfterItLosesItsDataDirectory(t *testing.T) {
	for name, stoppedCount := range map[string]int{"without a quorum": 3, "outage": 6} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			expired, others := c.Nodes[0], c.Nodes[1:]
			killNodes(c.Nodes[:1+stoppedCount]...)
			c.AdvanceTime(maxAbsence * 4 / 5)
			startNodes(others...)
			c.AdvanceTime(maxAbsence / 2)
			expired.WipeDataDirectory()
			expired.Start()
			for range 2 {
				c.requireExpired(expired)
				leader := c.waitForLeader(others...)
				leader.Kill()
				c.AdvanceTime(3 * time.Second)
				leader.Start()
			}
			require.Zero(t, c.Marks[markRejoin])
			c.readmitNodes(expired)
			c.requireRecovery()
		})
	}
}

// The only peer that saw the member's return stays down.
func TestReceiptAdmitsAMemberWhoseWitnessIsDown(t *testing.T) {
	for secondAbsence, isAdmitted := range map[time.Duration]bool{maxAbsence * 2 / 3: true, longAbsence: false} {
		c := startCluster(t, expirySettings)
		absent, peer, others := c.returnWithoutQuorum(maxAbsence * 2 / 3)
		killNodes(absent, peer)
		startNodes(others...)
		c.AdvanceTime(secondAbsence)
		absent.Start()
		if isAdmitted {
			c.waitForLeader(append(others, absent)...).RefreshKey(c.keyID)
			c.requireSignatureBy(getSeats(absent, others[0], others[1], others[2]), c.keyID)
		} else {
			c.requireExpired(absent)
		}
	}
}

// The members hear each other throughout, and later claim the present tick. One may return in time, and reach the other only afterwards.
func TestMembersThatAreCutOffTogetherDoNotRenewEachOther(t *testing.T) {
	for name, hasTimelyReturn := range map[string]bool{"both late": false, "one in time": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			followers := c.listFollowers()
			late := followers[:2]
			c.IsolateSeats(getSeats(late...))
			c.AdvanceTime(maxAbsence * 4 / 5)
			if hasTimelyReturn {
				late = late[:1]
				c.HealPartitions()
				c.IsolateSeats(getSeats(late...))
			}
			c.AdvanceTime(maxAbsence / 2)
			c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
				if message.Heartbeat != nil && slices.Contains(late, p.From) {
					message.Heartbeat.Presence.Statement = absence.Statement{TickIndex: c.GetCertifiedState().TickIndex, Admitted: seat.Full}
				}
				return true
			})
			c.DisableChecker()
			c.HealPartitions()
			c.requireExpired(late...)
		})
	}
}

// The peer's monotonic clock omits its pause, as that of a virtual machine can. So it understates the member's absence.
func TestPeerWithAnUnderstatedAgeReadmitsNoMember(t *testing.T) {
	c := startCluster(t, expirySettings)
	followers := c.listFollowers()
	expired, peer := followers[0], followers[1]
	expired.Kill()
	c.AdvanceTime(2 * time.Second)
	heldIndex := c.GetCertifiedState().Seats[expired.Seat].BehindIndex - 1
	c.AdvanceTime(longAbsence)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat != nil && p.From == peer {
			statement := &message.Heartbeat.Presence.Statement
			statement.Admitted, statement.AgesMS[expired.Seat], statement.TickLags[expired.Seat] = seat.Full, 1000, statement.TickIndex-heldIndex
		}
		return true
	})
	c.requireRefusal(expired, c.GetLeader())
}

// The peer learns of the member's order only after the member has exceeded the limit again.
func TestOrderThatAPeerLearnsLateGivesNoSecondLimit(t *testing.T) {
	c := startCluster(t, expirySettings)
	followers := c.listFollowers()
	expired, peer := followers[0], followers[1]
	killNodes(expired, peer)
	c.AdvanceTime(2 * time.Second)
	c.readmitNodes(expired)
	c.AdvanceTime(longAbsence)
	c.readmitNodes(peer)
	startNodes(expired, peer)
	c.waitForState(peer, member.StateCurrent)
	c.requireExpired(expired)
}

// Each age passes through all members, and must not lose the delay of their links.
func TestSlowLinksDoNotSlowAnAbsence(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.Latency = 200 * time.Millisecond
	absent, peer := c.Nodes[0], c.Nodes[1]
	killNodes(append([]*simulator.Node{absent}, c.Nodes[4:]...)...)
	c.AdvanceTime(maxAbsence + 2*time.Second)
	require.Equal(t, member.StateExpired, peer.GetStatus().Seats[absent.Seat].State)
}

// Two restarted members cannot tell which clock is wrong, so they wait without a flag.
func TestCorrectedClockEndsARefusal(t *testing.T) {
	c := startCluster(t, expirySettings)
	absent, peer := c.Nodes[0], c.Nodes[1]
	absent.Kill()
	c.AdvanceTime(maxAbsence / 4)
	killNodes(c.Nodes[:]...)
	absent.ClockOffset = outageTime
	startNodes(absent, peer)
	c.requireNoExpiry(3 * time.Second)
	require.Contains(t, peer.GetStatus().WaitingFor, "clock")
	absent.ClockOffset = 0
	c.waitForState(absent, member.StateCurrent)
	require.Equal(t, peer.GetStatus().CertifiedIndex, absent.GetStatus().CertifiedIndex)
}

func TestResetClocksHideNoOutage(t *testing.T) {
	for name, counts := range map[string]struct{ started, reset int }{"one of 4": {4, 1}, "both of 2": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			startAfterOutage := func(startedCount int) bool {
				c := startCluster(t, expirySettings)
				killNodes(c.Nodes[:]...)
				c.AdvanceTime(longAbsence)
				for _, node := range c.Nodes[:counts.reset] {
					node.ClockOffset = -longAbsence
				}
				startNodes(c.Nodes[:startedCount]...)
				return c.RunUntil(5*time.Second, func() bool { return c.Nodes[1].GetState() == member.StateCurrent })
			}
			require.False(t, counts.reset == 1 && startAfterOutage(counts.started+1), "4 right clocks must overrule the reset one")
			isAdmitted := startAfterOutage(counts.started)
			testenv.ExpectLimit(t, "Reset clocks hide an outage", func(t require.TestingT) { require.False(t, isAdmitted) })
		})
	}
}

// The reports of a tick precede an outage of the log, and its certificate follows it. The member stops just before that, and its peer has no report in the tick.
func TestTickThatIsCertifiedLateExpiresNobody(t *testing.T) {
	c := startCluster(t, expirySettings)
	absent, peer, isProposed := c.listFollowers()[0], c.listFollowers()[1], false
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		isProposed = isProposed || slices.ContainsFunc(listEntries(message), func(entry groupstate.Entry) bool {
			return len(entry.Commands) > 0 && len(entry.Commands[0].Tick) == seat.Count-2
		})
		return (message.Report == nil || p.From != absent && p.From != peer) && (!isProposed || message.Log == nil || message.Log.Vote == nil)
	})
	require.True(t, c.RunUntil(recoveryTimeout, func() bool { return isProposed }))
	c.AdvanceTime(longAbsence)
	absent.Kill()
	c.Intercept = nil
	c.requireNoExpiry(maxAbsence / 2)
	c.requireRecovery()
}

// The order is withdrawn before the expiry or after it. A peer then rejoins, and so has no record of the orders that it has counted.
func TestWithdrawnReplacementReadmitsNobody(t *testing.T) {
	for name, isAfterExpiry := range map[string]bool{"before the expiry": false, "after the expiry": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			expired, peer := c.listFollowers()[0], c.listFollowers()[1]
			for _, isReplaced := range []bool{!isAfterExpiry, isAfterExpiry} {
				if isReplaced {
					c.WithdrawReplacement(c.ReplaceMachine(expired.Seat))
					c.PushTopology(seat.Full)
					c.AdvanceTime(5 * time.Second)
				}
				expired.Kill()
				c.AdvanceTime(longAbsence)
			}
			peer.WipeDataDirectory()
			peer.Start()
			c.waitForState(peer, member.StateCurrent)
			expired.Start()
			c.requireExpired(expired)
		})
	}
}

// The other members lose their records with their logs, so only the recovered state dates the absence. The outage counts too.
func TestRecoveredStateDatesTheAbsenceOfAMember(t *testing.T) {
	for outage, isAdmitted := range map[time.Duration]bool{0: true, 50 * time.Second: false} {
		c := startCluster(t, topology.Settings{RefreshIntervalMS: onDemandSettings.RefreshIntervalMS})
		c.DisableChecker()
		absent, others := c.Nodes[6], c.Nodes[:6]
		killNodes(c.Nodes[:]...)
		c.AdvanceTime(outage)
		startNodes(others...)
		c.AdvanceTime(10 * time.Second)
		others[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: c.keyID}))
		c.AdvanceTime(5 * time.Second)
		c.restartWithoutLogs(others...)
		if isAdmitted {
			absent.Start()
		}
		c.AdvanceTime(2 * time.Second)
		c.recoverGroup(fleetstatus.RecoveryOptions{AllowsSnapshot: true})
		if isAdmitted {
			c.requireNoExpiry(10 * time.Second)
			c.waitForState(absent, member.StateCurrent)
		} else {
			c.waitForState(others[0], member.StateCurrent)
			absent.Start()
			c.requireExpired(absent)
		}
	}
}
