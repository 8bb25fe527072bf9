package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The former machine of seat 0 and seats 1 to 4 are 5 machines, and none of them holds the key that its successor has acknowledged.
func TestAnswerOfAFormerMachineProvesNoRestoredMember(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	restored, staleTopology := c.Nodes[4], c.Topology
	snapshot := restored.Disk.Clone()
	killNodes(c.Nodes[:3]...)
	former := c.ReplaceMachine(0)
	c.PushTopology(seat.Full)
	startNodes(c.Nodes[0])
	c.waitForState(c.Nodes[0], member.StateCurrent)
	killNodes(c.Nodes[3])
	c.waitForLeader(c.Nodes[0], c.Nodes[4], c.Nodes[5], c.Nodes[6]).CreateKeys(keyid.Ed25519, 1)

	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	c.forbidVoting(restored)
	for _, node := range []*simulator.Node{former, c.Nodes[1], c.Nodes[2], restored} {
		node.StartWithTopology(staleTopology)
	}
	c.AdvanceTime(3 * time.Second)
	require.Contains(t, restored.GetStatus().WaitingFor, "nodes [3 5 6]")
	startNodes(c.Nodes[3])
	c.AdvanceTime(5 * time.Second)
	require.Contains(t, restored.GetStatus().WaitingFor, "nodes [0 5 6]")
	killNodes(former)
	c.requireRecovery()
}

// The withdrawal comes after the successor has acknowledged a key, so the topology admits the former machine again.
func TestWithdrawnReplacementHidesNoRestore(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	holder, restored := c.Nodes[3], c.Nodes[4]
	snapshot := restored.Disk.Clone()
	killNodes(c.Nodes[:3]...)
	c.waitForLeader(c.Nodes[3:]...)
	c.AdvanceTime(time.Second)
	former := c.ReplaceMachine(0)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.To != holder || message.Page == nil && (message.Log == nil || message.Log.Vote == nil)
	})
	c.PushTopology(seat.Full)
	startNodes(c.Nodes[0])
	c.AdvanceTime(recoveryTimeout)
	require.EqualValues(t, 1, restored.GetStatus().Roster.Serials[0])
	require.Zero(t, holder.GetStatus().Roster.Serials[0])
	require.Equal(t, member.StateRejoining, c.Nodes[0].GetState(), "the successor acknowledges nothing until 4 other members have the certificate")
	c.Intercept = nil
	c.waitForState(c.Nodes[0], member.StateCurrent)
	killNodes(holder)
	c.waitForLeader(c.Nodes[0], c.Nodes[4], c.Nodes[5], c.Nodes[6]).CreateKeys(keyid.Ed25519, 1)

	killNodes(c.Nodes[:]...)
	c.WithdrawReplacement(former)
	restored.RestoreBlocks(snapshot)
	c.forbidVoting(restored)
	startNodes(c.Nodes[1], c.Nodes[2], restored)
	c.AdvanceTime(3 * time.Second)
	require.Contains(t, restored.GetStatus().WaitingFor, "nodes [3 5 6]")
	startNodes(holder)
	c.AdvanceTime(5 * time.Second)
	require.Contains(t, restored.GetStatus().WaitingFor, "nodes [0 5 6]")
}

func TestFormerMachineRejoinsAfterAReversalBehindCompaction(t *testing.T) {
	c := startUncheckedCluster(t)
	formerKey := c.Nodes[0].GetStatus().Roster.Keys[5]
	former := c.ReplaceMachine(5)
	former.Kill()
	c.PushTopology(seat.Full)
	c.Nodes[5].Start()
	c.waitForState(c.Nodes[5], member.StateCurrent)
	c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
	c.Nodes[5].Kill()
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(5).Replacement = topology.Replacement{Serial: 2, MemberKey: formerKey, SkipsShareCheck: true}
	})
	c.PushTopology(seat.Full)
	c.AdvanceTime(5 * time.Second)
	c.Nodes[5] = former
	stop := c.dropMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.RepairRequest != nil })
	former.Start()
	c.AdvanceTime(10 * time.Second)
	require.EqualValues(t, 2, former.GetStatus().Roster.Serials[5])
	_, err := former.ReadShard(c.keyID.Shard)
	require.NoError(t, err)
	stop()
	c.waitForState(former, member.StateCurrent)
	c.requireSignatureBy(getSeats(c.Nodes[3:]...), c.keyID)
}

// The new machine never starts, and 3 members then lose their shares.
func TestFormerMachineKeepsItsShareUntilItsSuccessorHasOne(t *testing.T) {
	c := startUncheckedCluster(t)
	formerKey := c.Nodes[0].GetStatus().Roster.Keys[5]
	former := c.ReplaceMachine(5)
	former.Kill()
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Minute)
	require.EqualValues(t, 1, c.GetCertifiedState().Roster.Serials[5])
	killNodes(c.Nodes[:3]...)
	for _, node := range c.Nodes[:3] {
		require.True(t, node.DamageShard(c.keyID.Shard))
	}
	startNodes(c.Nodes[:3]...)
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(5).Replacement = topology.Replacement{Serial: 2, MemberKey: formerKey, SkipsShareCheck: true}
	})
	c.PushTopology(seat.Full)
	c.AdvanceTime(5 * time.Second)
	c.Nodes[5] = former
	former.Start()
	c.AdvanceTime(time.Minute)
	c.requireSignatureBy(getSeats(c.Nodes[3:]...), c.keyID)
}

// Otherwise 4 former machines could have shares of one epoch.
func TestVacantSeatPostponesNoRefreshAfterAnotherReplacement(t *testing.T) {
	c := startUncheckedCluster(t)
	for _, index := range []seat.Index{4, 5} {
		c.ReplaceMachine(index).Kill()
	}
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Minute)
	epoch := c.GetCertifiedState().Shards[c.keyID.Shard].Epoch
	c.Nodes[4].Start()
	c.WaitUntil(time.Minute, "the refresh", func() bool { return c.GetCertifiedState().Shards[c.keyID.Shard].Epoch > epoch })
}

func TestReplacementOfALostMachinePostponesNoRefresh(t *testing.T) {
	c := startUncheckedCluster(t)
	epoch := c.getEpoch()
	c.ReplaceMachine(5).Kill()
	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(5).Replacement.WasLost = true })
	c.PushTopology(seat.Full)
	c.WaitUntil(time.Minute, "the refresh", func() bool { return c.getEpoch() > epoch })
}

// The former machine has passed its restart check when it replays the rejoin of its successor.
func TestRejoinOfASuccessorFencesNoFormerMachine(t *testing.T) {
	c := startUncheckedCluster(t)
	formerKey := c.Nodes[0].GetStatus().Roster.Keys[5]
	// An absent member prevents the compaction.
	c.Nodes[6].Kill()
	former := c.ReplaceMachine(5)
	former.Pause()
	c.PushTopology(seat.Full)
	c.Nodes[5].Start()
	c.waitForState(c.Nodes[5], member.StateCurrent)
	c.Nodes[5].Kill()
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(5).Replacement = topology.Replacement{Serial: 2, MemberKey: formerKey, SkipsShareCheck: true}
	})
	c.PushTopology(seat.Full)
	c.AdvanceTime(5 * time.Second)
	c.Nodes[5] = former
	former.Resume()
	c.AdvanceTime(recoveryTimeout)
	require.False(t, c.GetCertifiedState().Seats[5].IsFenced)
	c.waitForState(former, member.StateCurrent)
	c.requireSignatureBy(getSeats(c.Nodes[2:6]...), c.keyID)
}

// The former machine returns with its log, so no rejoin ends the seat's vacancy.
func TestReturnedMachineCountsAsAbsentWhenItStops(t *testing.T) {
	c := startUncheckedCluster(t)
	formerKey := c.Nodes[0].GetStatus().Roster.Keys[5]
	former := c.ReplaceMachine(5)
	former.Kill()
	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(5).Replacement.SkipsShareCheck = true })
	c.PushTopology(seat.Full)
	c.AdvanceTime(5 * time.Second)
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(5).Replacement = topology.Replacement{Serial: 2, MemberKey: formerKey, SkipsShareCheck: true}
	})
	c.PushTopology(seat.Full)
	c.Nodes[5] = former
	former.Start()
	c.waitForState(former, member.StateCurrent)
	c.AdvanceTime(2 * onDemandSettings.GetTickPeriod())
	former.Kill()
	c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
	logged := c.GetCertifiedState().Seats[5]
	require.False(t, logged.IsVacant, "a vacant seat never expires")
	require.NotZero(t, logged.BehindIndex)
}

// The members have committed the replacement, and receive each other's signatures only after the withdrawal.
func TestWithdrawalLosesAgainstASignedReplacement(t *testing.T) {
	c := startUncheckedCluster(t)
	former, hasEntry := c.ReplaceMachine(c.listFollowers()[0].Seat), false
	successor := c.Nodes[former.Seat]
	former.Kill()
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		hasEntry = hasEntry || hasTopologyEntry(message)
		return !hasEntry || message.Log == nil || message.Log.Vote == nil
	})
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the proposal", func() bool { return hasEntry })
	c.AdvanceTime(time.Second)
	c.WithdrawReplacement(former)
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Second)
	require.Zero(t, c.GetCertifiedState().Roster.Serials[former.Seat])
	withdrawal := c.Topology.Orders[len(c.Topology.Orders)-1]
	require.True(t, withdrawal.Replacement.IsWithdrawn)
	c.interceptMessages(func(p *simulator.Packet, _ *member.Message) bool {
		require.Zero(t, p.From.GetStatus().Roster.WithdrawnSerials[former.Seat], "seat %d has applied the withdrawal", p.From.Seat)
		return true
	})
	c.AdvanceTime(recoveryTimeout)
	c.Intercept = nil

	require.True(t, c.IsTopologyLogged())
	require.False(t, c.Topology.HasOrder(withdrawal.ID))
	require.False(t, former.Ring.IsServing())
	former.Kill()
	c.Nodes[former.Seat] = successor
	c.requireRecovery()
	signers := getSeats(successor)
	for _, node := range c.Nodes {
		status := node.GetStatus()
		require.EqualValues(t, 1, status.Roster.Serials[former.Seat])
		require.True(t, c.HasTopology(&status))
		if signers.GetSize() < seat.Threshold {
			signers = signers.With(node.Seat)
		}
	}
	for _, key := range c.AcknowledgedKeys {
		c.requireSignatureBy(signers, key.ID)
	}
}
