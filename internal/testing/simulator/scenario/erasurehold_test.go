package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func (c *cluster) readStoredState(node *simulator.Node) *groupstate.State {
	rows, err := memkv.Open(node.Disk.Clone(), simulator.LogStorePath)
	require.NoError(c.t, err)
	state, err := member.ReadCertifiedState(rows, c.GetScope(), node.Seat, roster.GetPublicKey(c.OperatorKey), nil)
	require.NoError(c.t, err)
	return state
}

// deleteKeys returns after the refresh that follows the deletions. The keys are in the shard of keyID.
func (c *cluster) deleteKeys(node *simulator.Node, ids ...keyid.ID) {
	for _, id := range ids {
		node.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: id, DeletionDelayMS: auth.MinDeletionDelay.Milliseconds()}))
	}
	c.AdvanceTime(2*auth.MinDeletionDelay + 2*c.Topology.Settings.GetTickPeriod())
	for _, id := range ids {
		require.Equal(c.t, apierror.KeyDeleted, apierror.GetCode(node.RunCall(c.NewSignRequest(id)).Err))
	}
	node.RefreshKey(c.keyID)
}

func TestDeletionAfterARestoreOfFourDisksErasesNoKeyOfTheLostBranch(t *testing.T) {
	c := startUncheckedCluster(t)
	restored, common := c.Nodes[:4], c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0]
	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
	var resets []func()
	for _, node := range restored {
		resets = append(resets, node.SaveMachine())
	}
	killNodes(c.Nodes[4:]...)
	lost := c.waitForLeader(restored...).CreateKeys(keyid.Ed25519, 1)[0]
	order, _ := c.readStoredState(c.GetLeader()).ExportKeys(0)
	for i, node := range restored {
		resets[i]()
		node.Reboot()
	}
	// Without a new shard, the next key takes the slot of the lost one.
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.ExchangeRequest == nil })
	startNodes(c.Nodes[:]...)
	node := c.waitForLeader(c.Nodes[:]...)
	other := node.CreateKeys(keyid.Ed25519, 1)[0]
	require.Equal(t, [2]any{lost.ID.Shard, lost.ID.Slot}, [2]any{other.ID.Shard, other.ID.Slot})
	c.Intercept = nil

	c.deleteKeys(node, common.ID, other.ID)
	c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].KeyImport = &order })
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Second)
	require.NoError(t, node.RunCall(c.NewSignRequest(lost.ID)).Err)
	shard := c.readStoredState(node).Shards[common.ID.Shard]
	require.Equal(t, []int{common.Index}, shard.ListErasedSlots(shard.Epoch))
	require.True(t, hasAlert(node, member.AlertErasurePostponed))
}

func TestRestartOfThreeHostsAtATimePostponesNoErasure(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[:]...)
	c.requireRecovery()
	for _, hosts := range [][]*simulator.Node{c.Nodes[:3], c.Nodes[3:6]} {
		for _, node := range hosts {
			node.Reboot()
		}
		startNodes(hosts...)
		c.requireRecovery()
	}
	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
	require.Zero(t, c.GetCertifiedState().ForkReportIndex)
}

// The members restart their processes before any tick, so only their stores know of the power cut.
func TestPowerCutIsReportedOnce(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	isReportDropped := true
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		return !isReportDropped || message.Report == nil
	})
	for _, node := range c.Nodes {
		node.CutPower()
	}
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(5 * time.Second)
	require.Zero(t, c.GetCertifiedState().ForkReportIndex)
	killNodes(c.Nodes[:]...)
	isReportDropped = false
	c.requireRecovery()
	index := c.GetCertifiedState().ForkReportIndex
	require.NotZero(t, index)
	c.AdvanceTime(3 * c.Topology.Settings.GetTickPeriod())
	require.Equal(t, index, c.GetCertifiedState().ForkReportIndex)
}

func TestPowerCutPostponesTheErasureOfNoKeyFromBeforeOrAfterIt(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	before := c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0]
	c.AdvanceTime(100 * time.Millisecond)
	for _, node := range c.Nodes {
		node.CutPower()
	}
	startNodes(c.Nodes[:]...)
	node := c.waitForLeader(c.Nodes[:]...)
	after := node.CreateKeys(keyid.Ed25519, 2)
	c.deleteKeys(node, before.ID, after[0].ID)
	node.RefreshKey(after[1].ID)
	state := c.GetCertifiedState()
	require.NotZero(t, state.ForkReportIndex)
	for _, id := range []keyid.ID{before.ID, after[0].ID} {
		shard := state.Shards[id.Shard]
		require.Contains(t, shard.ListErasedSlots(shard.Epoch), int(id.Slot))
	}
	require.False(t, hasAlert(node, member.AlertErasurePostponed))
}

func TestKeyAvoidsHeldSlotsAfterARebootThatKeepsTheLeader(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, rebooted := c.GetLeader(), c.listFollowers()[:4]
	term := leader.GetStatus().Term
	for _, node := range rebooted {
		node.Reboot()
	}
	startNodes(rebooted...)
	c.AdvanceTime(time.Second)
	key := leader.CreateKeys(keyid.Ed25519, 1)[0]
	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
	require.Equal(t, term, leader.GetStatus().Term)
	require.NotZero(t, c.GetCertifiedState().ForkReportIndex)
	require.Empty(t, c.GetCertifiedState().Shards[key.ID.Shard].ErasureHolds)
}
