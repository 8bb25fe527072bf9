package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// restartWithDamagedShard makes node need repair for the test key's shard alone.
func (c *cluster) restartWithDamagedShard(node *simulator.Node) {
	node.Kill()
	require.True(c.t, node.DamageShard(c.keyID.Shard))
	node.Start()
}

// A refresh without the repaired member commits while one message of the repair is in flight.
func TestRepairThatRacesARefreshCanFollowLaterEpochs(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	var node *simulator.Node
	fault := messageFault{
		isCounted: func(message *member.Message) bool {
			return message.RepairRequest != nil || message.RepairResponse != nil || message.Command != nil && message.Command.Repaired != nil
		},
		expectedKinds: []string{"RepairRequest/1", "RepairResponse/1", "RepairRequest/2", "RepairResponse/2", "RepairRequest/3", "RepairResponse/3", "Command/Repaired"},
		inject: func(p *simulator.Packet) bool {
			c.ScheduleTask(0, node.Pause)
			p.Delay = 1200 * time.Millisecond
			return true
		},
	}
	c.injectAtEachMessage(fault, func(start func(), isInjected func() bool) {
		leader := c.GetLeader()
		node = c.listFollowers()[0]
		start()
		c.restartWithDamagedShard(node)
		c.RunUntil(2*time.Second, isInjected)
		leader.RefreshKey(c.keyID)
		node.Resume()
		c.AdvanceTime(1500 * time.Millisecond)
		c.requireRecovery()

		// The registered update key opens the next record, with no further repair.
		repairCount := c.Marks[markMissingShard]
		require.Positive(t, repairCount)
		node.Kill()
		c.GetLeader().RefreshKey(c.keyID)
		c.requireRecovery()
		require.Equal(t, repairCount, c.Marks[markMissingShard])
	})
	require.Zero(t, c.Marks[markRejoin], "a damaged shard must not cost the node its vote")
}

func TestCorruptHelperDelaysRepairAndCorruptsNothing(t *testing.T) {
	alterations := map[string]func(*cluster, *simulator.Node, *repair.Response){
		"another part": func(c *cluster, corrupt *simulator.Node, response *repair.Response) {
			if response.Round == repair.RoundParts {
				context := codec.ComputeDigest("repair-part", c.GetScope(), response.Session, corrupt.Seat, nil)
				sealed, err := upke.Seal(response.Session.RecipientKey, context[:], make([]byte, c.Topology.Settings.ShardSize*keyring.ShareSize))
				require.NoError(c.t, err)
				response.Data = sealed
			}
		},
		"no checksum": func(_ *cluster, _ *simulator.Node, response *repair.Response) {
			if response.Round == repair.RoundChecksum {
				response.Data = nil
			}
		},
		"malformed checksum": func(_ *cluster, _ *simulator.Node, response *repair.Response) {
			if response.Round == repair.RoundChecksum {
				response.Data[0] ^= 1
			}
		},
		"unsigned key": func(_ *cluster, _ *simulator.Node, response *repair.Response) {
			response.HelperKey.Key = upke.GenerateKey().GetPublicKey()
		},
	}
	for name, alterResponse := range alterations {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			followers := c.listFollowers()
			node, corrupt := followers[0], followers[1]
			c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
				if response := message.RepairResponse; response != nil && p.From == corrupt && !response.IsRefusal {
					alterResponse(c, corrupt, response)
				}
				return true
			})
			// With 4 holders up, every helper set contains the corrupt one.
			killNodes(followers[4:]...)
			c.restartWithDamagedShard(node)
			c.AdvanceTime(3 * time.Second)
			require.Positive(t, c.Marks["log: a repair attempt failed"])
			require.Equal(t, member.StateRepairing, node.GetState())

			// The checker compares the repaired shares with the lost ones.
			startNodes(followers[4:]...)
			c.WaitForConvergence(recoveryTimeout)
			c.requireSignatureBy(getSeats(followers[0], followers[2], followers[3], followers[4]), c.keyID)
		})
	}
}
