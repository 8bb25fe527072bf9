package scenario

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func (c *cluster) describeHoldings(node *simulator.Node) member.Holdings {
	holdings := member.Holdings{Certified: node.Member.GetCertifiedAnchor(), Epochs: map[uint32]uint64{}}
	for number, shard := range c.GetCertifiedState().Shards {
		holdings.Epochs[uint32(number)] = shard.Epoch
	}
	return holdings
}

// queryHolders sends one query from node 0, and returns the seats that answer. isDelivered filters all other messages.
func (c *cluster) queryHolders(survey *member.HolderSurvey, isDelivered func(*member.Message) bool) (provers seat.Set) {
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.HoldingProof != nil {
			provers = provers.With(p.From.Seat)
			survey.ObserveMessage(member.Envelope{From: p.From.Seat, Payload: p.Payload}, c.GetTime())
		}
		return isDelivered == nil || isDelivered(message)
	})
	for _, node := range c.Nodes[1:] {
		c.DeliverPacket(simulator.Packet{From: c.Nodes[0], To: node, Payload: survey.EncodeQuery(c.GetTime())})
	}
	c.AdvanceTime(2 * time.Second)
	return provers
}

func TestHoldingProofNeedsFourAnswersToARecentQueryOfTheSameSurvey(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	holdings := c.describeHoldings(c.Nodes[0])
	survey, other := member.NewHolderSurvey(holdings), member.NewHolderSurvey(holdings)
	require.False(t, survey.HasProof(0))
	killNodes(c.Nodes[5:]...)
	sentAt := c.GetTime()
	require.Equal(t, seat.NewSet(1, 2, 3, 4), c.queryHolders(survey, nil))
	require.True(t, survey.HasProof(sentAt))
	require.False(t, survey.HasProof(sentAt+1))

	c.interceptMessages(func(p *simulator.Packet, _ *member.Message) bool {
		other.ObserveMessage(member.Envelope{From: p.From.Seat, Payload: p.Payload}, c.GetTime())
		return true
	})
	for _, node := range c.Nodes[1:5] {
		c.DeliverPacket(simulator.Packet{From: c.Nodes[0], To: node, Payload: survey.EncodeQuery(c.GetTime())})
	}
	c.AdvanceTime(2 * time.Second)
	require.False(t, other.HasProof(0))

	c.Nodes[4].Kill()
	sentAt = c.GetTime()
	require.Equal(t, seat.NewSet(1, 2, 3), c.queryHolders(survey, nil))
	require.False(t, survey.HasProof(sentAt))
}

func TestNoPeerProvesHoldingsThatItLacks(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for name, change := range map[string]func(*member.Holdings){
		"a later epoch":  func(h *member.Holdings) { h.Epochs[c.keyID.Shard]++ },
		"another shard":  func(h *member.Holdings) { h.Epochs[keystore.MaxShardCount+7] = 1 },
		"a later entry":  func(h *member.Holdings) { h.Certified.Index += 1000 },
		"another branch": func(h *member.Holdings) { h.Certified.Hash[0]++ },
	} {
		holdings := c.describeHoldings(c.Nodes[0])
		change(&holdings)
		require.Zero(t, c.queryHolders(member.NewHolderSurvey(holdings), nil), name)
	}
}

func TestHoldingProofFollowsAReadOfTheFiles(t *testing.T) {
	c := startUncheckedCluster(t)
	holdings := c.describeHoldings(c.Nodes[0])
	// Node 1 lacks a shard, node 2 is unproven, node 3 has not noticed a removal, and node 4 must first rewrite a file.
	isDelivered := func(message *member.Message) bool {
		return message.RepairRequest == nil && message.RestartAnswer == nil
	}
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return isDelivered(message) })
	c.Nodes[1].Kill()
	require.True(t, c.Nodes[1].DamageShard(c.keyID.Shard))
	c.Nodes[2].Reboot()
	startNodes(c.Nodes[1:3]...)
	c.waitForState(c.Nodes[1], member.StateRepairing)
	c.waitForState(c.Nodes[2], member.StateUnproven)
	require.NoError(t, c.Nodes[3].Disk.Remove(filepath.Join(simulator.KeystoreDirectory, keystore.FileName)))
	require.NoError(t, c.Nodes[4].Disk.Remove(filepath.Join(simulator.ShardDirectory, shardstore.GetFileName(c.keyID.Shard))))

	require.Equal(t, seat.NewSet(4, 5, 6), c.queryHolders(member.NewHolderSurvey(holdings), isDelivered))
	_, err := c.Nodes[4].ReadShard(c.keyID.Shard)
	require.NoError(t, err)
}

// A suspended member stops signing when it learns of a later topology.
func TestSurveyLearnsOfARevocationByOneOperator(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	survey, version := member.NewHolderSurvey(member.Holdings{}), c.Topology.Version
	c.interceptMessages(func(p *simulator.Packet, _ *member.Message) bool {
		survey.ObserveMessage(member.Envelope{From: p.From.Seat, Payload: p.Payload}, c.GetTime())
		return true
	})
	c.AdvanceTime(time.Second)
	require.Equal(t, version, survey.TopologyVersion)
	survey.ObserveMessage(member.Envelope{From: 1, Payload: codec.Marshal(&member.Message{
		Format: member.WireFormat, TopologyVersion: version, Heartbeat: &member.Heartbeat{TopologyID: topology.ID{Version: version + 1}},
	})}, c.GetTime())
	require.Greater(t, survey.TopologyVersion, version)
}
