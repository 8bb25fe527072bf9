package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// deleteLogs restarts nodes without their logs, requires that none recovers by itself, and returns the state in their remedy.
func (c *cluster) deleteLogs(nodes ...*simulator.Node) topology.StateID {
	c.t.Helper()
	for _, node := range nodes {
		node.DeleteLogStore()
	}
	c.Intercept = nil
	c.HealPartitions()
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(12 * time.Second)
	return c.requireAdoptionRemedy(nodes...)
}

func (c *cluster) requireAdoptionRemedy(nodes ...*simulator.Node) (state topology.StateID) {
	c.t.Helper()
	for _, node := range nodes {
		require.Equal(c.t, member.StateRejoining, node.GetState())
	}
	require.Contains(c.t, nodes[0].GetStatus().Remedy, recoveryRemedy)
	return nodes[0].GetStatus().Recovery.State
}

// signAdoption signs order for the present starts of nodes alone, and abandons no seat. The members must be safe under any order.
func (c *cluster) signAdoption(order topology.Recovery, nodes ...*simulator.Node) {
	order.LostLogs, order.SharedIndex = getSeats(nodes...), order.State.Index
	for _, node := range nodes {
		order.BootIDs[node.Seat] = node.GetStatus().BootID
	}
	c.SignRecovery(&fleetstatus.RecoveryPlan{Order: order})
}

func (c *cluster) orderAdoption(state topology.StateID, nodes ...*simulator.Node) {
	c.signAdoption(topology.Recovery{State: state}, nodes...)
	c.PushTopology(getSeats(nodes...))
}

func TestOrderRecoversAGroupThatLostFourOrMoreLogs(t *testing.T) {
	for _, counts := range []struct{ lost, ordered int }{{4, 1}, {4, 4}, {5, 2}, {6, 3}, {6, 6}} {
		t.Run(fmt.Sprintf("lost=%d,ordered=%d", counts.lost, counts.ordered), func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			request := c.newCreateRequest(keyid.Ed25519, 1)
			created := c.Nodes[0].RequireCall(request).Keys[0]
			c.Nodes[0].RefreshKey(c.keyID)
			c.WaitForConvergence(recoveryTimeout)
			shardCount, lost := len(c.GetCertifiedState().Shards), c.Nodes[:counts.lost]
			if state := c.deleteLogs(lost...); counts.ordered < counts.lost {
				c.orderAdoption(state, lost[:counts.ordered]...)
			} else {
				c.abandonSeats()
			}
			c.requireRecovery()
			require.Zero(t, c.Marks[markMissingShard])
			require.Zero(t, c.Marks[markFence])
			require.Equal(t, created.ID, c.Nodes[0].RequireCall(c.AuthorizeRequest(*request)).Keys[0].ID)
			require.GreaterOrEqual(t, int(c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID.Shard), shardCount)
			c.Nodes[0].RefreshKey(c.keyID)
			c.requireRecovery()
		})
	}
}

func TestAdoptionOrderCoversOnlyItsStateAndItsStart(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	lost := c.Nodes[:4]
	state := c.deleteLogs(lost...)
	requireNoAdoption := func() {
		c.AdvanceTime(12 * time.Second)
		require.Zero(t, c.Marks["log: rejoined the group"])
	}
	c.orderAdoption(topology.StateID{Index: state.Index, Digest: fmt.Sprintf("%064x", 1)}, lost...)
	requireNoAdoption()
	c.signAdoption(topology.Recovery{State: state}, lost...)
	killNodes(lost...)
	startNodes(lost...)
	requireNoAdoption()
	c.orderAdoption(state, lost...)
	c.requireRecovery()
}

// The members without a log have erased the shares of the epoch in the adopted state.
func TestAdoptionKeepsARefreshThatTheSurvivorsHadNotCertified(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers, epoch := c.GetLeader(), c.listFollowers(), c.getEpoch()
	survivors, lost := getSeats(followers[4:]...), append(followers[:4:4], leader)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return !survivors.Has(p.To.Seat) || message.Page == nil && (message.Log == nil || message.Log.Vote == nil)
	})
	leader.AdvanceEpoch(c.keyID)
	c.AdvanceTime(100 * time.Millisecond)
	recordIndex := c.GetCertifiedState().Shards[c.keyID.Shard].RecordIndex
	killNodes(c.Nodes[:]...)
	state := c.deleteLogs(lost...)
	require.Less(t, state.Index, recordIndex)
	c.orderAdoption(state, lost...)
	c.requireRecovery()
	require.Greater(t, c.Nodes[0].RequireSignature(c.keyID).Epoch, epoch)
}

// The survivor holds an uncertified creation of the slot that the lost logs gave to another request.
func TestAdoptionGivesNoKeyOfALostCreationToASecondRequest(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	survivor, lost := c.GetLeader(), c.listFollowers()
	c.IsolateSeats(getSeats(survivor))
	unanswered := c.newCreateRequest(keyid.Ed25519, 1)
	survivor.StartCall(unanswered)
	lostKeys := c.waitForLeader(lost...).CreateKeys(keyid.Ed25519, 2)
	require.Equal(t, c.keyID.Shard, lostKeys[1].ID.Shard)
	killNodes(c.Nodes[:]...)

	// The order undoes an acknowledged change, which the checker would report.
	c.DisableChecker()
	state := c.deleteLogs(lost...)
	c.orderAdoption(state, lost...)
	retry := survivor.StartCall(c.AuthorizeRequest(*unanswered))
	c.waitForLeader(c.Nodes[:]...)
	c.AdvanceTime(recoveryTimeout)
	assigned := survivor.Ring.ListKeys(lostKeys[0].ID.Shard, lostKeys[0].Index, 1)[0]
	require.Equal(t, [2]any{lostKeys[0].ID.Shard, lostKeys[0].ID.Slot}, [2]any{assigned.ID.Shard, assigned.ID.Slot}, "the survivor's uncertified creation was not applied")
	require.NotEqual(t, lostKeys[0].PublicKey, assigned.PublicKey)

	for _, key := range append(retry.Keys, survivor.RequireCall(c.AuthorizeRequest(*unanswered)).Keys...) {
		require.Equal(t, assigned.ID, key.ID)
	}
	for _, key := range survivor.CreateKeys(keyid.Ed25519, 2) {
		require.NotEqual(t, c.keyID.Shard, key.ID.Shard)
	}
	survivor.RequireSignature(c.keyID)
}

func TestAdoptionDestroysNoShareOfALostRefresh(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	lost := append(followers[:3:3], leader)
	killNodes(followers[3:]...)
	leader.AdvanceEpoch(c.keyID)
	c.AdvanceTime(time.Second)
	before, err := leader.ReadShard(c.keyID.Shard)
	require.NoError(t, err)

	c.DisableChecker()
	c.orderAdoption(c.deleteLogs(lost...), lost...)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		return message.Command == nil || message.Command.ShareClaim == nil
	})
	c.AdvanceTime(recoveryTimeout)
	require.Equal(t, member.StateRepairing, leader.GetState())
	after, err := leader.ReadShard(c.keyID.Shard)
	require.NoError(t, err)
	require.Equal(t, before.Shares, after.Shares)
	require.Error(t, leader.RunCall(c.NewSignRequest(c.keyID)).Err)
	leader.RequireSignature(c.AcknowledgedKeys[1].ID)
	c.Intercept = nil
	c.AdvanceTime(5 * time.Second)
	leader.RequireSignature(c.keyID)
}

func TestUncertifiedRejoinOfAnEarlierStartFencesNoSeat(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	lost, isProposed := followers[:4], false
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		for _, entry := range listEntries(message) {
			isProposed = isProposed || len(entry.Commands) > 0 && entry.Commands[0].Rejoin != nil
		}
		return !isProposed || message.Log == nil || message.Log.Vote == nil
	})
	lost[0].DeleteLogStore()
	lost[0].Start()
	c.WaitUntil(recoveryTimeout, "the rejoin entry", func() bool { return isProposed })
	c.AdvanceTime(100 * time.Millisecond)
	killNodes(c.Nodes[:]...)
	require.Zero(t, c.Marks[markRejoin])
	c.orderAdoption(c.deleteLogs(lost...), lost[0])
	c.AdvanceTime(recoveryTimeout)
	require.Positive(t, c.Marks[markRejoin])
	require.NotEqual(t, member.StateFenced, lost[0].GetState())

	// That entry has ended the incarnation of the fourth voter, so the group needs a second order.
	c.orderAdoption(c.requireAdoptionRemedy(lost...), lost...)
	c.requireRecovery()
	require.Zero(t, c.Marks[markFence])
}

// The first adopters make 4 logs, which cannot certify a rejoin while they wait for the absent member.
func TestOrderedAdoptionContinuesAfterFourMembersHaveALog(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	lost := c.Nodes[:4]
	state := c.deleteLogs(lost...)
	c.Nodes[6].Kill()
	for _, adopters := range [][]*simulator.Node{lost[:2], lost[2:]} {
		c.orderAdoption(state, adopters...)
		c.AdvanceTime(2 * time.Second)
		for _, node := range adopters {
			require.Equal(t, member.StateUnproven, node.GetState())
		}
	}
	c.requireRecovery()
}
