package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Three new machines vote but hold no shares, so the log could apply a fourth replacement.
func TestLeaderKeepsTheFourthShareFromBeingReplaced(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.RepairRequest == nil })
	followers := c.listFollowers()
	for _, node := range followers[:3] {
		killNodes(c.ReplaceMachine(node.Seat))
		c.PushTopology(seat.Full)
		startNodes(c.Nodes[node.Seat])
		c.waitForState(c.Nodes[node.Seat], member.StateRepairing)
	}
	fourth := int(followers[3].Seat)
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(fourth).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	})
	c.PushTopology(seat.Full)
	c.AdvanceTime(5 * time.Second)
	require.Zero(t, c.GetCertifiedState().Roster.Serials[fourth])

	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(fourth).Replacement.IsWithdrawn = true })
	c.PushTopology(seat.Full)
	c.Intercept = nil
	c.requireRecovery()
}

// Seat 3 has a restored keystore, and looks like the fourth holder until the only informed member returns.
func TestLeaderNamesTheWithdrawalThatReturnsTheFourthShare(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	restored, informed := c.Nodes[3], c.Nodes[4]
	earlier := restored.Disk.Clone()
	killNodes(c.Nodes[:3]...)
	c.waitForLeader(c.Nodes[3:]...).RefreshKey(c.keyID)
	c.AdvanceTime(2 * time.Second)
	killNodes(c.Nodes[:]...)
	// The restore undoes an acknowledged refresh, which the checker would report.
	c.DisableChecker()
	restored.RestoreBlocks(earlier)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	former := c.replaceAwaitedMachines(restored, 5, 6)
	require.True(t, informed.DamageShard(c.keyID.Shard))
	// The informed log spreads before the named members can elect a leader.
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		return !isRaftType(message, raftpb.MsgPreVote)
	})
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(2 * time.Second)
	c.Intercept = nil
	c.AdvanceTime(recoveryTimeout - 2*time.Second)
	require.Equal(t, member.StateFenced, restored.GetState())
	require.Contains(t, c.GetLeader().GetStatus().Remedy, "`dilmun node replace 5 --withdraw`")

	// A leader that waits for a repair, beside only 3 logs, has the same remedy.
	restored.Kill()
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From == informed || !isRaftType(message, raftpb.MsgPreVote)
	})
	killNodes(c.Nodes[:3]...)
	startNodes(c.Nodes[:3]...)
	c.AdvanceTime(5 * time.Second)
	require.Contains(t, informed.GetStatus().Remedy, "`dilmun node replace 5 --withdraw`")

	c.WithdrawReplacement(former[0])
	c.PushTopology(seat.Full)
	c.waitForState(c.Nodes[6], member.StateCurrent)
	c.requireSignatureBy(seat.NewSet(0, 4, 5, 6), c.keyID)
}

// Seat 3 has rebooted with a damaged shard file, and waits for 3 dead machines.
func TestPrintedAbandonmentAppliesBesideAShardWithThreeShares(t *testing.T) {
	c := startUncheckedCluster(t)
	waiting := c.Nodes[3]
	killNodes(c.Nodes[:4]...)
	require.True(t, waiting.DamageShard(c.keyID.Shard))
	waiting.Reboot()
	waiting.Start()
	c.AdvanceTime(10 * time.Second)
	require.Contains(t, waiting.GetStatus().Remedy, recoveryRemedy)
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "--allow-no-shares")
	c.replaceAbandonedMachines(fleetstatus.RecoveryOptions{AllowsNoShares: true}, 0, 1, 2)
	startNodes(c.Nodes[:3]...)
	c.AdvanceTime(recoveryTimeout)
	require.Zero(t, waiting.GetStatus().Roster.Serials, "an abandonment alone gives up no shard")
	require.Regexp(t, "--withdraw.*declare-lost 0.*--force", c.GetLeader().GetStatus().Remedy)

	c.UpdateTopology(func(next *topology.Topology) {
		for node := range 3 {
			next.GetMember(node).Replacement.SkipsShareCheck = true
		}
	})
	c.PushTopology(seat.Full)
	c.AdvanceTime(recoveryTimeout)
	require.Equal(t, [seat.Count]uint64{1, 1, 1}, waiting.GetStatus().Roster.Serials)
	c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.AcknowledgedKeys[1].ID)
}
