package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

const (
	maxAbsence = 20 * time.Second
	outageTime = 8 * 24 * time.Hour
)

var expirySettings = topology.Settings{MaxAbsenceMS: maxAbsence.Milliseconds()}

// requireRefusal starts an expired node, and requires that it is flagged and obtains nothing.
func (c *cluster) requireRefusal(expired, peer *simulator.Node) {
	before, err := expired.ReadShard(c.keyID.Shard)
	require.NoError(c.t, err)
	expired.Start()
	c.AdvanceTime(5 * time.Second)
	require.Equal(c.t, member.StateExpired, expired.GetState())
	require.Equal(c.t, member.StateExpired, peer.GetStatus().Seats[expired.Seat].State)
	require.True(c.t, hasAlert(peer, member.AlertMemberExpired))
	require.False(c.t, expired.Ring.IsServing())
	after, err := expired.ReadShard(c.keyID.Shard)
	require.NoError(c.t, err)
	require.Equal(c.t, before.Epoch, after.Epoch)
	require.Less(c.t, after.Epoch, c.getEpoch())
}

func TestMemberJustWithinTheLimitCatchesUp(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.listFollowers()[0].Kill()
	c.AdvanceTime(maxAbsence - time.Second)
	c.requireRecovery()
	require.Zero(t, c.Marks[markExpiry])
}

// The expired member's updates are retained, so it is one of the 4 shares that remain.
func TestExpiredMemberAndThreeLostDisksLoseNoKey(t *testing.T) {
	c := startCluster(t, expirySettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	expired := followers[0]
	expired.Kill()
	c.AdvanceTime(2 * maxAbsence)
	c.requireRefusal(expired, leader)

	for _, node := range followers[3:] {
		node.WipeDataDirectory()
		node.Start()
	}
	c.AdvanceTime(5 * time.Second)
	require.Error(t, leader.RunCall(c.NewSignRequest(c.keyID)).Err)
	c.ReadmitSeat(expired.Seat)
	c.PushTopology(getSeats(leader))
	c.requireRecovery()
}

func TestExpiryNeedsNoQuorum(t *testing.T) {
	c := startCluster(t, expirySettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	expired, peer := followers[0], followers[1]
	expired.Kill()
	c.AdvanceTime(time.Second)
	leader.RefreshKey(c.keyID)
	killNodes(append(followers[2:], leader)...)
	// The peer's uptime counts across its restarts, and the returning member's clock claims no absence.
	for range 3 {
		c.AdvanceTime(maxAbsence / 2)
		peer.CutPower()
		peer.Start()
	}
	expired.ClockOffset = -2 * maxAbsence
	c.requireRefusal(expired, peer)
	require.Zero(t, c.Marks[markExpiry])
}

func TestMemberThatAnswersAndNeverAppliesExpires(t *testing.T) {
	c := startCluster(t, expirySettings)
	node := c.listFollowers()[0]
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.To != node || isPeriodic(message)
	})
	c.AdvanceTime(maxAbsence + 5*time.Second)
	require.True(t, c.GetCertifiedState().Seats[node.Seat].IsExpired)
	c.Intercept = nil
	c.requireRefusal(node, c.GetLeader())
}

func TestOutageOfEightDaysExpiresEveryMemberUntilOneOrder(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	// The power fails in the middle of a refresh, so the members stop at different entries.
	for delay := time.Duration(0); delay < 30*time.Millisecond; delay += 2 * faultStride * time.Millisecond {
		c.Nodes[0].StartCall(c.newRefreshRequest())
		c.AdvanceTime(delay)
		for _, node := range c.Nodes {
			node.CutPower()
		}
		c.AdvanceTime(outageTime)
		for _, index := range c.Random.Perm(seat.Count) {
			c.Nodes[index].Start()
			c.AdvanceTime(time.Second)
		}
		c.requireExpired(c.Nodes[:]...)
		c.readmitNodes(c.Nodes[:]...)
		c.requireRecovery()
	}
	require.Zero(t, c.Marks[markExpiry])
}

func TestFourthAbsentMemberExpiresToo(t *testing.T) {
	c := startCluster(t, expirySettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	killNodes(followers[3:]...)
	c.AdvanceTime(maxAbsence + 5*time.Second)
	require.Equal(t, 3, c.Marks[markExpiry])
	followers[0].Kill()
	c.AdvanceTime(2 * maxAbsence)
	followers[0].Start()
	c.requireExpired(followers[0])
	c.readmitNodes(followers[0])
	c.waitForLeader(leader, followers[0], followers[1], followers[2]).RefreshKey(c.keyID)
	c.requireSignatureBy(seat.Full&^getSeats(followers[3:]...), c.keyID)
}

func TestOneWrongClockExpiresNobody(t *testing.T) {
	for _, offset := range []time.Duration{outageTime, -outageTime} {
		t.Run(offset.String(), func(t *testing.T) {
			c := startCluster(t, expirySettings)
			leader, followers := c.GetLeader(), c.listFollowers()
			killNodes(followers[3:]...)
			leader.ClockOffset = offset
			c.AdvanceTime(maxAbsence / 2)
			// Only the member with the wrong clock serves the returning ones.
			c.IsolateSeats(getSeats(followers[:3]...))
			startNodes(followers[3:]...)
			for _, node := range followers[3:] {
				c.waitForState(node, member.StateCurrent)
				require.Equal(t, leader.GetStatus().CertifiedIndex, node.GetStatus().CertifiedIndex)
			}
			leader.ClockOffset = 0
			c.requireRecovery()
			require.Zero(t, c.Marks[markExpiry])
		})
	}
}

// The request may enter the log before the first tick, while group time is 8 days old.
func TestOutageDoesNotShortenADeletionDelay(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(outageTime)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.Report == nil })
	c.readmitNodes(c.Nodes[:]...)
	startNodes(c.Nodes[:]...)
	const delay = 7 * 24 * time.Hour
	c.waitForLeader(c.Nodes[:]...).RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: c.keyID, DeletionDelayMS: delay.Milliseconds()}))
	c.requireRecovery()
	key, err := c.Nodes[0].Ring.FindKey(c.keyID)
	require.NoError(t, err)
	require.Equal(t, keyring.KeyPendingDeletion, key.State)
	require.WithinDuration(t, c.GetWallTime().Add(delay), time.UnixMilli(key.DeleteAtMS), auth.MaxLifetime)
}

func TestDeletionDelayStartsNoEarlierThanItsRequest(t *testing.T) {
	const delay, shortOutageTime = auth.MinDeletionDelay, 2 * time.Minute
	for name, cause := range map[string]func(*cluster){
		"restart": func(c *cluster) {
			killNodes(c.Nodes[:]...)
			c.AdvanceTime(shortOutageTime)
			// The first tick waits for the seventh report, and the request overtakes it.
			c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
				return message.Report == nil || message.Report.Seat != 6
			})
			startNodes(c.Nodes[:]...)
		},
		"outdated reports": func(c *cluster) {
			// The leader keeps the first 3 reports, so they determine the median of the next tick.
			leaderSeat, reporterCount := c.waitForLeader(c.Nodes[:]...).Seat, seat.Index(3)
			c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
				return message.Report == nil || (message.Report.Seat+seat.Count-leaderSeat)%seat.Count < reporterCount
			})
			c.AdvanceTime(shortOutageTime)
			reporterCount++
			tickIndex := c.GetCertifiedState().TickIndex
			c.WaitUntil(recoveryTimeout, "a tick", func() bool { return c.GetCertifiedState().TickIndex > tickIndex })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			cause(c)
			leader := c.waitForLeader(c.Nodes[:]...)
			earliest := c.GetWallTime().Add(delay)
			leader.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: c.keyID, DeletionDelayMS: delay.Milliseconds()}))
			key, err := leader.Ring.FindKey(c.keyID)
			require.NoError(t, err)
			require.GreaterOrEqual(t, key.DeleteAtMS, earliest.UnixMilli())
		})
	}
}
