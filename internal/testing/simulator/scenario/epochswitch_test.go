package scenario

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// loseSegments gives the links of the lossy seats TCP's delays: a lost segment holds up all later ones, for a timeout that doubles.
func (c *cluster) loseSegments(lossy seat.Set, lossRate float64) {
	var blockedUntil [seat.Count][seat.Count]time.Duration
	c.Intercept = func(packet *simulator.Packet) bool {
		end, now := &blockedUntil[packet.From.Seat][packet.To.Seat], c.GetTime()
		if (lossy.Has(packet.From.Seat) || lossy.Has(packet.To.Seat)) && *end <= now {
			*end = now
			for timeout := 200 * time.Millisecond; timeout < 4*time.Second && c.Random.Float64() < lossRate; timeout *= 2 {
				*end += timeout
			}
		}
		packet.Delay = max(*end-now, 0)
		return true
	}
}

func (c *cluster) getSigningEpoch(node *simulator.Node) uint64 {
	share, err := node.Ring.DescribeShare(c.keyID)
	require.NoError(c.t, err)
	return share.Epoch
}

const maxEpochSkew = 300 * time.Millisecond

// requireJointSwitches requires that members differ in their epochs only briefly.
func (c *cluster) requireJointSwitches(members seat.Set, duration time.Duration) {
	require.LessOrEqual(c.t, c.measureEpochSkew(members, duration), maxEpochSkew, "the epochs of seats %07b", members)
}

// measureEpochSkew returns the longest time in which members differ in their epochs, within duration and at least 3 refreshes.
func (c *cluster) measureEpochSkew(members seat.Set, duration time.Duration) (longestSkew time.Duration) {
	const step = 10 * time.Millisecond
	firstEpoch, skew := c.getEpoch(), time.Duration(0)
	for elapsed := time.Duration(0); elapsed < duration || c.getEpoch() < firstEpoch+3; elapsed += step {
		require.Less(c.t, elapsed, 5*time.Minute, "the refresh has stopped")
		c.AdvanceTime(step)
		epochs := map[uint64]bool{}
		for index := range members.All() {
			epochs[c.getSigningEpoch(c.Nodes[index])] = true
		}
		if skew += step; len(epochs) == 1 {
			skew = 0
		}
		longestSkew = max(longestSkew, skew)
	}
	return longestSkew
}

func TestFourMembersSwitchEpochsTogetherBesideThreeLossyOnes(t *testing.T) {
	for _, lossRate := range []float64{0.3, 0.44} {
		t.Run(fmt.Sprint(lossRate), func(t *testing.T) {
			c := startCluster(t, pacedSettings)
			lossy := getSeats(c.listFollowers()[:3]...)
			c.loseSegments(lossy, lossRate)
			c.AdvanceTime(3 * time.Second)
			startTime := c.GetTime()
			c.requireJointSwitches(seat.Full&^lossy, time.Minute)
			require.LessOrEqual(t, c.GetTime()-startTime, time.Minute, "the time for 3 refreshes")
			c.requireRecovery()
		})
	}
}

func TestNearMemberThatClaimsAnOldIndexDelaysFewSwitches(t *testing.T) {
	const step, duration = 10 * time.Millisecond, time.Minute
	c := startCluster(t, pacedSettings)
	corrupt := c.listFollowers()[0]
	var claimed *member.Heartbeat
	c.interceptMessages(func(packet *simulator.Packet, message *member.Message) bool {
		if packet.From != corrupt && packet.To != corrupt {
			packet.Delay = 10 * time.Millisecond
		} else if heartbeat := message.Heartbeat; packet.From == corrupt && heartbeat != nil {
			if claimed == nil {
				claimed = heartbeat
			}
			heartbeat.Certified, heartbeat.SettledIndex = claimed.Certified, claimed.SettledIndex
			packet.SetMessage(message)
		}
		return true
	})
	c.AdvanceTime(time.Second)
	leader, heldTime := c.GetLeader(), time.Duration(0)
	for range duration / step {
		if c.AdvanceTime(step); c.getSigningEpoch(leader) < c.getEpoch() {
			heldTime += step
		}
	}
	require.Greater(t, c.getEpoch(), uint64(8))
	require.Less(t, heldTime, duration/5)
}

// Seats 0 to 2 are nearest to a member that claims an old index, and the other 3 switch without it.
func TestLateMemberSplitsNoEpochAmongTheOthers(t *testing.T) {
	const late = seat.Threshold - 1
	c := startCluster(t, pacedSettings)
	var claimed *member.Heartbeat
	c.interceptMessages(func(packet *simulator.Packet, message *member.Message) bool {
		if from, to := packet.From.Seat, packet.To.Seat; min(from, to) == late && max(from, to) > late {
			packet.Delay = 30 * time.Millisecond
		} else if max(from, to) > late {
			packet.Delay = 10 * time.Millisecond
		}
		if heartbeat := message.Heartbeat; packet.From.Seat == late && heartbeat != nil {
			claimed = cmp.Or(claimed, heartbeat)
			heartbeat.Certified, heartbeat.SettledIndex = claimed.Certified, claimed.SettledIndex
			packet.SetMessage(message)
		}
		return true
	})
	c.requireJointSwitches(seat.Full.Without(late), 20*time.Second)
}

// The corrupt member is one of the 3 lossy ones, so the other 4 must sign together. It sends its own heartbeats without loss.
func TestNearMemberThatClaimsASwitchSplitsNoEpoch(t *testing.T) {
	c := startCluster(t, pacedSettings)
	followers := c.listFollowers()
	corrupt, lossy := followers[0], getSeats(followers[:3]...)
	c.loseSegments(lossy, 0.44)
	delaySegment := c.Intercept
	c.interceptMessages(func(packet *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat == nil || packet.From != corrupt && packet.To != corrupt {
			return delaySegment(packet)
		}
		if packet.From == corrupt {
			message.Heartbeat.SettledIndex = c.GetCertifiedState().Index + 1
			packet.SetMessage(message)
		}
		return true
	})
	c.AdvanceTime(3 * time.Second)
	skew := c.measureEpochSkew(seat.Full&^lossy, time.Minute)
	testenv.ExpectFailure(t, "A corrupt member splits an epoch switch", func(t require.TestingT) { require.LessOrEqual(t, skew, maxEpochSkew) })
}
