package scenario

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The corrupt member registers its update key again whenever an exchange runs, which voids that exchange.
func TestCorruptMemberCannotHaltRefreshWithRepairedCommands(t *testing.T) {
	c := startUncheckedCluster(t)
	leader, corrupt, epoch := c.GetLeader(), c.listFollowers()[0], c.getEpoch()
	commandCount := 0
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.To == corrupt && message.ExchangeRequest != nil {
			shard := c.readStoredState(leader).Shards[c.keyID.Shard]
			repaired := &groupstate.Repaired{Seat: corrupt.Seat, Shard: c.keyID.Shard, Epoch: shard.Epoch, Revision: shard.Revision, UpdateKey: shard.UpdateKeys[corrupt.Seat]}
			digest := repaired.ComputeDigest(c.GetScope())
			repaired.Signature = ed25519.Sign(getMemberKey(corrupt), digest[:])
			c.ForgeMessage(corrupt, leader, getMemberKey(corrupt), member.Message{Command: &groupstate.Command{Repaired: repaired}})
			commandCount++
		}
		return true
	})
	call := leader.StartCall(c.newRefreshRequest())
	c.RunUntil(5*time.Second, func() bool { return call.IsDone || commandCount > 50 })
	require.Greater(t, commandCount, 1)
	require.Greater(t, c.readStoredState(leader).Shards[c.keyID.Shard].Epoch, epoch)
}

func TestOverdueRefreshAlertNamesTheLeader(t *testing.T) {
	c := startUncheckedCluster(t)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.ExchangeRequest == nil })
	c.AdvanceTime(20 * time.Second)
	c.UpdateTopology(func(next *topology.Topology) { next.Settings.RefreshIntervalMS = 10_000 })
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Second)
	require.Contains(t, fmt.Sprint(c.listFollowers()[0].GetStatus().Alerts), fmt.Sprintf("the leader is node %d", c.GetLeader().Seat))
}
