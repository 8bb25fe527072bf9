package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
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

func TestFourMembersSwitchEpochsTogetherBesideThreeLossyOnes(t *testing.T) {
	const step, maxSkew = 10 * time.Millisecond, 300 * time.Millisecond
	for _, lossRate := range []float64{0.3, 0.44} {
		t.Run(fmt.Sprint(lossRate), func(t *testing.T) {
			c := startCluster(t, pacedSettings)
			lossy := getSeats(c.listFollowers()[:3]...)
			c.loseSegments(lossy, lossRate)
			c.AdvanceTime(3 * time.Second)
			firstEpoch, skew := c.getEpoch(), time.Duration(0)
			for range time.Minute / step {
				c.AdvanceTime(step)
				epochs := map[uint64]bool{}
				for index := range (seat.Full &^ lossy).All() {
					epochs[c.getSigningEpoch(c.Nodes[index])] = true
				}
				if skew += step; len(epochs) == 1 {
					skew = 0
				}
				require.LessOrEqual(t, skew, maxSkew, "the epochs %v at %v, with the lossy seats %07b", epochs, c.GetTime(), lossy)
			}
			require.Greater(t, c.getEpoch(), firstEpoch+2)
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
