package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// lossTimeout bounds the delay that one lost message may cause in a refresh.
const lossTimeout = 2 * time.Second

func dropPacket(*simulator.Packet) bool { return false }

func isNotPeriodic(message *member.Message) bool { return !isPeriodic(message) }

// With exactly 4 members, no message has a substitute.
func TestRefreshResumesAfterEachLostMessage(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	killNodes(followers[3:]...)
	c.AdvanceTime(lossTimeout)
	fault := messageFault{isCounted: c.isRefreshMessage, inject: dropPacket, expectedKinds: append([]string{"Log/Check", "Log/CheckReply"}, refreshKinds...)}
	c.injectAtEachMessage(fault, func(start func(), _ func() bool) {
		start()
		require.Less(t, followers[0].RequireCall(c.newRefreshRequest()).Latency, lossTimeout)
	})
	c.requireRecovery()
}

func TestKeyGenerationResumesAfterEachLostMessage(t *testing.T) {
	settings := onDemandSettings
	settings.ShardSize = 1
	c := startCluster(t, settings)
	fault := messageFault{
		inject: dropPacket,
		isCounted: func(message *member.Message) bool {
			return message.ExchangeRequest != nil || message.ExchangeResponse != nil
		},
		expectedKinds: []string{"ExchangeRequest/1", "ExchangeResponse/2", "ExchangeRequest/3", "ExchangeResponse/3", "ExchangeResponse/4"},
	}
	c.injectAtEachMessage(fault, func(start func(), _ func() bool) {
		shardCount := len(c.GetCertifiedState().Shards)
		start()
		c.Nodes[0].CreateKeys(keyid.Ed25519, 1)
		c.WaitUntil(lossTimeout, "a new spare shard", func() bool { return len(c.GetCertifiedState().Shards) > shardCount })
	})
	c.requireRecovery()
}

func TestCatchUpAndElectionResumeAfterEachLostMessage(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	fault := messageFault{
		inject: dropPacket, isCounted: isNotPeriodic,
		expectedKinds: []string{"FetchAfter", "Page", "RestartQuery", "RestartAnswer", "Log/Raft/MsgPreVote", "Log/Raft/MsgVote", "Log/Raft/MsgVoteResp"},
	}
	c.injectAtEachMessage(fault, func(start func(), _ func() bool) {
		// An absent member returns while the leader fails. The other 2 stay down.
		leader, followers := c.GetLeader(), c.listFollowers()
		killNodes(followers[4:]...)
		leader.RefreshKey(c.keyID)
		leader.Kill()
		start()
		followers[4].Reboot()
		followers[4].Start()
		c.waitForLeader(followers[:5]...)
		c.waitForState(followers[4], member.StateCurrent)
		c.requireRecovery()
	})
}

func TestRejoinAndRepairResumeAfterEachLostMessage(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	fault := messageFault{
		inject: dropPacket,
		isCounted: func(message *member.Message) bool {
			return !isPeriodic(message) && message.Log == nil && message.ExchangeRequest == nil && message.ExchangeResponse == nil
		},
		expectedKinds: []string{
			"Command/Rejoin", "SnapshotOffer", "TransferRequest/2", "SnapshotVote", "TransferResponse/2", "TransferResponse/3",
			"RepairRequest/1", "RepairResponse/2", "RepairResponse/3", "Command/Repaired",
		},
	}
	c.injectAtEachMessage(fault, func(start func(), _ func() bool) {
		node := c.listFollowers()[0]
		node.WipeDataDirectory()
		c.AdvanceTime(time.Second)
		start()
		node.Start()
		c.WaitForConvergence(recoveryTimeout)
	})
	c.SignWithAllKeys()
}

func TestGroupStartsInAnyOrder(t *testing.T) {
	for seed := uint64(0); seed < 16; seed += faultStride {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g := simulator.NewGroup(t, simulator.Options{Seed: seed})
			// The first start founds the group, and the second follows a power loss.
			for range 2 {
				for _, index := range g.Random.Perm(len(g.Nodes)) {
					g.Nodes[index].Start()
					g.AdvanceTime(g.DrawDuration(0, 2*time.Second))
				}
				g.WaitForConvergence(recoveryTimeout)
				require.Len(t, g.Nodes[0].CreateKeys(keyid.Ed25519, 1), 1)
				g.SignWithAllKeys()
				for _, node := range g.Nodes {
					node.CutPower()
				}
			}
		})
	}
}
