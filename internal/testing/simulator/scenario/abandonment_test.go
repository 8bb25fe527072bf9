package scenario

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The fifth member signs nothing and answers each check with a conflict, as one on another branch does.
func TestOrderAgainstAConflictingMemberEndsTheHalt(t *testing.T) {
	for name, signOrder := range map[string]func(*cluster, seat.Index){
		"replace":      func(c *cluster, index seat.Index) { c.ReplaceMachine(index).Kill() },
		"declare-lost": func(c *cluster, index seat.Index) { c.DeclareLost(index) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			leader, followers := c.GetLeader(), c.listFollowers()
			conflicting, signers := followers[0], append(followers[3:], leader)
			killNodes(followers[1:3]...)
			c.AdvanceTime(5 * time.Second)
			c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
				if p.From != conflicting || message.Log == nil {
					return p.From != conflicting || message.Page == nil
				}
				if reply := message.Log.CheckReply; reply != nil {
					reply.HasConflict = true
				}
				return message.Log.Vote == nil
			})
			require.Error(t, leader.RunCall(c.newRefreshRequest()).Err)
			require.Contains(t, leader.GetStatus().WaitingFor, "a fifth signature")

			signOrder(c, conflicting.Seat)
			c.PushTopology(seat.Full)
			c.waitForLeader(signers...).RefreshKey(c.keyID)
			c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
			require.True(t, leader.GetStatus().Recovery.IsErasureHeld)
		})
	}
}

// The restored member has a log, but has lost its share. The order would fork the log, with 3 shares on each branch.
func TestRecoveryOrderAbandonsNoNeededShare(t *testing.T) {
	c := startUncheckedCluster(t)
	restored := c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...).RefreshKey(c.keyID)
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.DamageShard(c.keyID.Shard)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(3 * time.Second)

	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "nodes [3] lack shares")
	plan, err := c.PlanRecovery(fleetstatus.RecoveryOptions{AllowsNoShares: true})
	require.NoError(t, err)
	require.Equal(t, seat.NewSet(4, 5, 6), plan.Order.Abandoned)

	startNodes(c.Nodes[4:]...)
	c.AdvanceTime(5 * time.Second)
	c.waitForState(c.Nodes[0], member.StateCurrent)
	c.Nodes[0].RequireSignature(c.keyID)
}

// The member without a log opens the file of one shard, but not that of the other.
func TestRecoveryOrderCountsEachShardOfAMemberWithoutALog(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[:]...)
	c.Nodes[3].DeleteLogStore()
	c.Nodes[3].DamageShard(c.keyID.Shard)
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "nodes [3] lack shares")
	c.requireRecovery()
}

// The member without a log has a share of an epoch that only the abandoned logs have.
func TestRecoveryOrderCountsNoShareOfALaterEpoch(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[:3]...)
	c.waitForLeader(c.Nodes[3:]...).RefreshKey(c.keyID)
	c.AdvanceTime(time.Second)
	killNodes(c.Nodes[:]...)
	c.Nodes[3].DeleteLogStore()
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	options := fleetstatus.RecoveryOptions{}
	for i, node := range c.Nodes[:4] {
		options.MemberKeys[i] = roster.GetPublicKey(getCurrentKey(node))
	}
	_, err := c.PlanRecovery(options)
	require.ErrorContains(t, err, "nodes [3] lack shares")
	c.requireRecovery()
}

func getCurrentKey(node *simulator.Node) ed25519.PrivateKey {
	current, _ := node.Keystore.GetMemberKeys()
	return current
}

// forkIntoThreeAndThree leaves seats 0 to 2 on a recovered branch that has refreshed, and seats 4 to 6 on the abandoned one. It returns seat 3, which signed both, stopped.
func (c *cluster) forkIntoThreeAndThree(abandonedChangeCount int) (restored *simulator.Node) {
	restored = c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...)
	for range abandonedChangeCount {
		restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	}
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.abandonSeats(4, 5, 6)
	c.waitForLeader(c.Nodes[:4]...).RefreshKey(c.keyID)
	c.AdvanceTime(time.Second)
	restored.Kill()
	return restored
}

func TestStatusNamesTheBranchToStopIfNoneHasAQuorum(t *testing.T) {
	for _, changeCount := range []int{1, 40} {
		t.Run(fmt.Sprint(changeCount, " abandoned changes"), func(t *testing.T) {
			c := startUncheckedCluster(t)
			restored := c.forkIntoThreeAndThree(changeCount)
			restored.DeleteLogStore()
			startNodes(c.Nodes[:]...)
			c.AdvanceTime(5 * time.Second)
			require.Contains(t, c.Nodes[0].GetStatus().Remedy, "stop nodes [4 5 6]")
			require.Contains(t, c.Nodes[4].GetStatus().Remedy, "follow the remedies of those nodes")

			killNodes(c.Nodes[4:]...)
			c.AdvanceTime(5 * time.Second)
			require.Contains(t, restored.GetStatus().Remedy, recoveryRemedy)
			c.abandonSeats(4, 5, 6)
			c.waitForLeader(c.Nodes[:4]...).RequireSignature(c.keyID)
		})
	}
}

// Each branch has 3 shares. The abandoned members have not refreshed, so the other branch's records bring their shares up to date.
func TestMembersOfAnotherBranchGiveTheFourthShareWithoutTheirLogs(t *testing.T) {
	c := startUncheckedCluster(t)
	restored := c.forkIntoThreeAndThree(1)
	restored.DeleteLogStore()
	restored.DamageShard(c.keyID.Shard)
	restored.Start()
	c.AdvanceTime(5 * time.Second)
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "nodes [3] lack shares")

	for _, node := range c.Nodes[4:] {
		node.DeleteLogStore()
		node.Start()
	}
	c.AdvanceTime(5 * time.Second)
	c.abandonSeats()
	c.waitForState(restored, member.StateCurrent)
	c.Nodes[0].RequireSignature(c.keyID)
}

// The member that signed both branches returns to the abandoned one, which is longer. No order names it.
func TestConflictOnAnAbandonedBranchHaltsNothing(t *testing.T) {
	c := startUncheckedCluster(t)
	node, restored := c.Nodes[0], c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	beforeFork := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...)
	for range 60 {
		restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	}
	killNodes(c.Nodes[:]...)
	onAbandonedBranch := restored.Disk.Clone()
	restored.RestoreBlocks(beforeFork)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.replaceAwaitedMachines(restored, 6)
	c.Nodes[6].Start()
	c.waitForState(c.Nodes[6], member.StateCurrent)

	restored.Kill()
	restored.RestoreBlocks(onAbandonedBranch)
	restored.Reboot()
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(5 * time.Second)
	require.Greater(t, restored.GetStatus().CertifiedIndex, node.GetStatus().CertifiedIndex)
	node.RequireCall(c.newDisableRequest())
}
