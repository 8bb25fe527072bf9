package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// slowDiskSettings leave time for a repeated refresh. Their tick period is below the lifetime of a member key.
var slowDiskSettings = topology.Settings{RefreshIntervalMS: 240_000, MaxAbsenceMS: 120_000}

// repeatDiskStalls lets node run for 20 ms after each stall of 1.5 s.
func (c *cluster) repeatDiskStalls(node *simulator.Node) {
	node.StallDisk(1500 * time.Millisecond)
	c.ScheduleTask(1520*time.Millisecond, func() { c.repeatDiskStalls(node) })
}

func TestRequestedRefreshHealsAMemberWhoseDiskStalls(t *testing.T) {
	h := startTheftWith(t, onDemandSettings)
	h.AdvanceTime(10 * time.Second)
	followers := h.listFollowers()
	h.copyMember(followers[1])
	followers[1].StallDisk(3 * time.Second)
	epoch := followers[0].RefreshKey(h.keyID)
	h.AdvanceTime(4 * time.Second)
	h.requireCopiesAreUseless(epoch)
}

func TestScheduledRefreshHealsAMemberWithASlowDisk(t *testing.T) {
	h := startTheftWith(t, slowDiskSettings)
	slow := h.listFollowers()[0]
	h.copyMember(slow)
	h.repeatDiskStalls(slow)
	h.AdvanceTime(slowDiskSettings.GetRefreshInterval())
	require.Less(t, slices.Max(h.deriveSecrets(h.copies[0]).ListEpochs(slow.Seat, h.keyID.Shard)), h.getEpoch())
}

func TestWaitForASlowMemberDelaysNoRotation(t *testing.T) {
	c := startCluster(t, slowDiskSettings)
	leader, slow := c.GetLeader(), c.listFollowers()[0]
	c.repeatDiskStalls(slow)
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From == slow && message.ExchangeResponse != nil
	})
	term := leader.GetStatus().Term
	for range 200 {
		c.AdvanceTime(time.Second)
		for _, alert := range leader.GetStatus().Alerts {
			require.Contains(t, alert.Message, fmt.Sprintf("nodes [%d]", slow.Seat))
		}
	}
	require.True(t, hasAlert(leader, member.AlertMemberOmitted))
	require.Equal(t, term, leader.GetStatus().Term)
}

func TestRequestedRefreshHealsAMemberAfterALongStall(t *testing.T) {
	h := startTheftWith(t, onDemandSettings)
	h.AdvanceTime(10 * time.Second)
	followers := h.listFollowers()
	h.copyMember(followers[1])
	followers[1].StallDisk(15 * time.Second)
	epoch := followers[0].RefreshKey(h.keyID)
	h.AdvanceTime(10 * time.Second)
	derivedEpoch := slices.Max(h.deriveSecrets(h.copies[0]).ListEpochs(followers[1].Seat, h.keyID.Shard))
	require.Less(t, derivedEpoch, epoch)
}

func TestRequestedRefreshHealsAMemberThatStallsAfterItsStart(t *testing.T) {
	h := startTheftWith(t, onDemandSettings)
	followers := h.listFollowers()
	followers[1].Kill()
	followers[1].Start()
	h.AdvanceTime(2 * time.Second)
	h.copyMember(followers[1])
	followers[1].StallDisk(8 * time.Second)
	epoch := followers[0].RefreshKey(h.keyID)
	h.AdvanceTime(8 * time.Second)
	h.requireCopiesAreUseless(epoch)
}

func TestRequestedRefreshAwaitsAMemberWhoseLastHeartbeatPrecedesItsRotation(t *testing.T) {
	h := startTheftWith(t, onDemandSettings)
	h.AdvanceTime(10 * time.Second)
	requester, slow := h.listFollowers()[0], h.listFollowers()[1]
	h.copyMember(slow)
	h.ScheduleTask(8*time.Second, h.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From == slow && (p.To == requester || message.ExchangeResponse != nil)
	}))
	epoch := requester.RefreshKey(h.keyID)
	h.AdvanceTime(8 * time.Second)
	h.requireCopiesAreUseless(epoch)
}

func TestRequestedRefreshNamesAMemberWhoseDiskHangs(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	followers[2].StallDisk(70 * time.Second)
	request := c.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: c.keyID})
	// An SDK repeats the request at another member.
	for _, node := range followers[:2] {
		require.ErrorContains(t, node.RunCall(request).Err, fmt.Sprintf("seats %v ", seat.NewSet(followers[2].Seat)))
	}
	c.AdvanceTime(15 * time.Second)
}

// Nothing can heal a member without its disk, so the reply must name it. It also names the member that is down.
func TestRequestedRefreshHealsOrNamesAMemberThatStalledLongBefore(t *testing.T) {
	h := startTheftWith(t, onDemandSettings)
	followers := h.listFollowers()
	h.copyMember(followers[1])
	followers[1].StallDisk(20 * time.Second)
	h.AdvanceTime(11 * time.Second)
	followers[2].Kill()
	reply := followers[0].RequireCall(h.newRefreshRequest())
	require.Equal(t, getSeats(followers[1], followers[2]), reply.Unhealed)
	require.Equal(t, getSeats(followers[1]), reply.UnhealedRunning)
	h.AdvanceTime(10 * time.Second)
	reply = followers[0].RequireCall(h.newRefreshRequest())
	require.Equal(t, getSeats(followers[2]), reply.Unhealed)
	require.Less(t, slices.Max(h.deriveSecrets(h.copies[0]).ListEpochs(followers[1].Seat, h.keyID.Shard)), reply.Keys[0].Epoch)
}

func TestChangeWaitsForTheStalledDiskOfAFourthMember(t *testing.T) {
	for _, stallDuration := range []time.Duration{2 * time.Second, 8 * time.Second} {
		for name, selectNodes := range map[string]func(leader, follower *simulator.Node) (asked, stalled *simulator.Node){
			"follower":     func(leader, follower *simulator.Node) (_, _ *simulator.Node) { return leader, follower },
			"leader":       func(leader, follower *simulator.Node) (_, _ *simulator.Node) { return follower, leader },
			"asked member": func(_, follower *simulator.Node) (_, _ *simulator.Node) { return follower, follower },
		} {
			t.Run(fmt.Sprint(name, " for ", stallDuration), func(t *testing.T) {
				c := startCluster(t, onDemandSettings)
				followers := c.listFollowers()
				asked, stalled := selectNodes(c.GetLeader(), followers[3])
				killNodes(followers[:3]...)
				c.AdvanceTime(10 * time.Second)
				if asked == stalled {
					c.ScheduleTask(time.Microsecond, func() { stalled.StallDisk(stallDuration) })
				} else {
					stalled.StallDisk(stallDuration)
				}
				require.NoError(t, asked.RunCall(c.newCreateRequest(keyid.Ed25519, 1)).Err)
			})
		}
	}
}

func TestRequestedRefreshAwaitsAStalledMemberThatReconnects(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.AdvanceTime(10 * time.Second)
	followers, getHealedSeats := c.listFollowers(), c.trackHealedSeats()
	followers[0].StallDisk(7 * time.Second)
	c.ScheduleTask(2*time.Second, func() { c.cutLinksTo(followers[0], seat.Full) })
	c.ScheduleTask(3*time.Second, c.HealPartitions)
	followers[1].RefreshKey(c.keyID)
	require.Equal(t, seat.Full, getHealedSeats())
}
