package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func (c *cluster) cutLinksTo(node *simulator.Node, peers seat.Set) {
	c.BlockTraffic(getSeats(node), peers)
	c.BlockTraffic(peers, getSeats(node))
}

// cutLinksOfTwoFollowers leaves each of them one link, to different followers, so that no member reaches both.
func (c *cluster) cutLinksOfTwoFollowers() (followers []*simulator.Node) {
	followers = c.listFollowers()
	c.cutLinksTo(followers[0], seat.Full&^getSeats(followers[2]))
	c.cutLinksTo(followers[1], seat.Full&^getSeats(followers[3]))
	return followers
}

// trackHealedSeats returns a function that reports which seats have replaced both their member key and their update key since.
func (c *cluster) trackHealedSeats() func() seat.Set {
	memberKeys, updateKeys := c.GetCertifiedState().Roster.Keys, c.GetCertifiedState().Shards[c.keyID.Shard].UpdateKeys
	return func() seat.Set {
		state := c.GetCertifiedState()
		return seat.Full.Filter(func(i seat.Index) bool {
			return state.Roster.Keys[i] != memberKeys[i] && state.Shards[c.keyID.Shard].UpdateKeys[i] != updateKeys[i]
		})
	}
}

func TestRefreshHealsAMemberWithoutALinkToTheLeader(t *testing.T) {
	for _, linkCount := range []int{1, 2, 5} {
		t.Run(fmt.Sprint(linkCount, " links"), func(t *testing.T) {
			h := startTheftWith(t, onDemandSettings)
			followers := h.listFollowers()
			h.copyMember(followers[5])
			h.cutLinksTo(followers[5], seat.Full&^getSeats(followers[:linkCount]...))
			h.AdvanceTime(12 * time.Second)
			term := h.GetLeader().GetStatus().Term
			epoch := followers[4].RefreshKey(h.keyID)
			h.AdvanceTime(70 * time.Second)
			require.Equal(t, term, h.GetLeader().GetStatus().Term)
			h.HealPartitions()
			h.AdvanceTime(time.Second)
			h.requireCopiesAreUseless(epoch)
		})
	}
}

func TestScheduledRefreshHealsAMemberWithOneLink(t *testing.T) {
	c := startCluster(t, linkSettings)
	followers := c.listFollowers()
	c.cutLinksTo(followers[0], seat.Full&^getSeats(followers[1]))
	c.AdvanceTime(time.Second)
	getHealedSeats := c.trackHealedSeats()
	c.AdvanceTime(2 * linkSettings.GetRefreshInterval())
	require.Equal(t, seat.Full, getHealedSeats())
}

func TestWipedMemberRejoinsWithoutALinkToTheLeader(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	node := c.listFollowers()[0]
	node.Kill()
	node.WipeDataDirectory()
	c.cutLinksTo(node, getSeats(c.GetLeader()))
	node.Start()
	c.waitForState(node, member.StateCurrent)
}

// blockOnlyFullyLinkedLeader cuts one link of each follower, and drops the leader's appends, so that it resigns at its next entry.
func (c *cluster) blockOnlyFullyLinkedLeader() (leader *simulator.Node, followers []*simulator.Node) {
	leader, followers = c.GetLeader(), c.listFollowers()
	for index := range 3 {
		c.cutLinksTo(followers[index], getSeats(followers[index+3]))
	}
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From == leader && isRaftType(message, raftpb.MsgApp)
	})
	return leader, followers
}

func TestLeaderThatResignedDoesNotReturnForItsLinks(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, _ := c.blockOnlyFullyLinkedLeader()
	// Only this member has a link to every possible successor. The next test creates through the others.
	leader.CreateKeys(keyid.Ed25519, 1)
	require.False(t, c.RunUntil(30*time.Second, func() bool { return leader.GetStatus().Leader == int(leader.Seat) }))
}

// Each possible successor lacks the link to one follower, so the result does not depend on which of them wins.
func TestMemberWithoutALinkToTheLeaderCreatesAKey(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.blockOnlyFullyLinkedLeader()
	leader.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	successorIndex := slices.Index(followers, c.GetLeader())
	require.NotEqual(t, -1, successorIndex, "the leader has not resigned")
	linked, unlinked := followers[(successorIndex+1)%len(followers)], followers[(successorIndex+3)%len(followers)]
	linked.CreateKeys(keyid.Ed25519, 1)
	err := unlinked.RunCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1})).Err
	require.NoError(t, err)
}

func TestRequestedRefreshNamesAMemberThatOnlyAPeerReaches(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	epoch, followers := c.getEpoch(), c.cutLinksOfTwoFollowers()
	c.AdvanceTime(15 * time.Second)
	getHealedSeats := c.trackHealedSeats()
	err := followers[4].RunCall(c.newRefreshRequest()).Err
	require.ErrorContains(t, err, fmt.Sprintf("seats %v of group 0 are live", seat.Full&^getHealedSeats()))
	require.LessOrEqual(t, c.getEpoch(), epoch+2)
}

func TestScheduledRefreshHealsMembersThatNoLeaderReachesTogether(t *testing.T) {
	c := startCluster(t, linkSettings)
	c.cutLinksOfTwoFollowers()
	c.AdvanceTime(time.Second)
	getHealedSeats := c.trackHealedSeats()
	c.AdvanceTime(2 * linkSettings.GetRefreshInterval())
	require.Equal(t, seat.Full, getHealedSeats())
}

// Each of the other members lacks a link that another has, so they could take turns without the only neighbour of the last follower.
func TestEachMemberGetsALeaderThatReachesIt(t *testing.T) {
	c := startCluster(t, topology.Settings{RefreshIntervalMS: 120_000, MaxAbsenceMS: linkSettings.MaxAbsenceMS})
	leader, followers := c.GetLeader(), c.listFollowers()
	c.cutLinksTo(followers[5], seat.Full&^getSeats(followers[4]))
	c.cutLinksTo(leader, getSeats(followers[0]))
	c.cutLinksTo(followers[1], getSeats(followers[2]))
	c.cutLinksTo(followers[3], getSeats(followers[4]))
	getHealedSeats := c.trackHealedSeats()
	c.RunUntil(2*time.Minute, func() bool { return getHealedSeats() == seat.Full })
	require.Equal(t, seat.Full, getHealedSeats())
}

func TestRequestedRefreshAwaitsAStalledMemberWithOneLink(t *testing.T) {
	for _, stallTime := range []time.Duration{3500 * time.Millisecond, 15 * time.Second} {
		t.Run(stallTime.String(), func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			followers := c.listFollowers()
			c.cutLinksTo(followers[0], seat.Full&^getSeats(c.GetLeader()))
			c.AdvanceTime(15 * time.Second)
			getHealedSeats := c.trackHealedSeats()
			followers[0].StallDisk(stallTime)
			followers[1].RefreshKey(c.keyID)
			require.Equal(t, seat.Full, getHealedSeats())
		})
	}
}
