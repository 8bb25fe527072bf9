package scenario

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The interceptor changes only what the leader sends and receives, so it models one corrupt member.
func TestLeaderThatIgnoresRepairedMembersCannotDestroyAShard(t *testing.T) {
	c := &cluster{Group: simulator.NewGroup(t, simulator.Options{Seed: 1, Settings: onDemandSettings, DisableChecker: true}), t: t}
	c.startWithKeys()
	leader, followers, epoch := c.GetLeader(), c.listFollowers(), c.getEpoch()
	replaced, isRefreshAllowed := getSeats(followers[:3]...), false
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.To == leader && message.Command != nil && message.Command.Repaired != nil ||
			p.From == leader && message.RepairResponse != nil && isRefreshAllowed ||
			p.From == leader && message.ExchangeRequest != nil && (!isRefreshAllowed || replaced.Has(p.To.Seat))
	})
	for _, node := range followers[:3] {
		node.WipeDataDirectory()
		node.Start()
		c.AdvanceTime(time.Minute)
		_, err := node.ReadShard(c.keyID.Shard)
		require.NoError(t, err, "seat %d is repaired before the next disk fails", node.Seat)
	}
	require.Same(t, leader, c.GetLeader())
	for _, node := range c.Nodes {
		stored, err := node.ReadShard(c.keyID.Shard)
		require.NoError(t, err)
		require.Equal(t, epoch, stored.Epoch, "all 7 members hold the shard")
	}
	isRefreshAllowed = true
	leader.StartCall(c.newRefreshRequest())
	c.RunUntil(time.Minute, func() bool { return c.getEpoch() > epoch })
	require.Positive(t, c.Marks["log: an exchange failed"])
	c.AdvanceTime(time.Second)
	leader.FormatDisks()
	c.Intercept = nil
	c.AdvanceTime(time.Minute)
	holderCounts := map[uint64]int{}
	for _, node := range c.Nodes {
		if stored, err := node.ReadShard(c.keyID.Shard); err == nil {
			holderCounts[stored.Epoch]++
		}
	}
	require.GreaterOrEqual(t, slices.Max(slices.Collect(maps.Values(holderCounts))), seat.Threshold, "holders by epoch: %v", holderCounts)
}
