package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// certifyOnBranch reports whether a member that is cut off certifies commands that change its roster, together with the holder of 3 member keys of its roster.
func (h *theft) certifyOnBranch(target *simulator.Node, signers seat.Set, memberKeys [seat.Count]ed25519.PrivateKey, commands []groupstate.Command) bool {
	status := target.GetStatus()
	sendAsSigners := func(build func(key ed25519.PrivateKey) member.Message) {
		for i := range signers.All() {
			h.ForgeMessage(h.Nodes[i], target, memberKeys[i], build(memberKeys[i]))
		}
	}
	h.observe = func(p *simulator.Packet, message *member.Message) {
		if log := message.Log; log != nil && log.Vote != nil && p.From == target {
			digest := log.Vote.Position.ComputeDigest(h.GetScope())
			sendAsSigners(func(key ed25519.PrivateKey) member.Message {
				return member.Message{Log: &grouplog.Message{Vote: &grouplog.Vote{Position: log.Vote.Position, Signature: ed25519.Sign(key, digest[:])}}}
			})
		}
	}
	for _, message := range []member.Message{
		{Heartbeat: &member.Heartbeat{BootID: 1, Sequence: 1, TopologyID: h.Topology.ID}},
		{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
			Type: raftpb.MsgApp, Term: status.Term + 1, LogTerm: status.Term, Index: status.CertifiedIndex, Commit: status.CertifiedIndex + 1,
			Entries: []grouplog.Entry{{Term: status.Term + 1, Data: groupstate.EncodeEntry(nil, commands)}},
		}}},
	} {
		sendAsSigners(func(ed25519.PrivateKey) member.Message { return message })
		h.AdvanceTime(100 * time.Millisecond)
	}
	h.observe = nil
	return target.GetStatus().Roster.Version > status.Roster.Version
}

// The member that is cut off is never copied, and more than one refresh interval separates the third copy from the fourth.
func TestReplayedRotationsBringNoLaterMemberKeyToABranch(t *testing.T) {
	settings := pacedSettings
	settings.RefreshIntervalMS = windowInterval.Milliseconds()
	h := startTheftWith(t, settings)
	h.DisableChecker()
	followers := h.listFollowers()
	cutOff, early, late := followers[0], followers[1:4], followers[4]
	id := adversary.EpochID{Shard: h.keyID.Shard, Epoch: h.getEpoch()}
	h.IsolateSeats(getSeats(cutOff))
	var memberKeys [seat.Count]ed25519.PrivateKey
	for _, node := range early {
		h.copyMember(node)
		memberKeys[node.Seat] = getMemberKey(node)
	}
	var rotations []groupstate.Command
	h.observe = func(p *simulator.Packet, message *member.Message) {
		for _, entry := range listEntries(message) {
			for _, command := range entry.Commands {
				if command.Rotation != nil && command.Rotation.Seat == late.Seat && p.To == late {
					rotations = append(rotations, command)
				}
			}
		}
	}
	h.AdvanceTime(windowInterval + time.Second)
	memberKeys[late.Seat] = getMemberKey(late)
	require.True(t, h.certifyOnBranch(cutOff, getSeats(early...), memberKeys, rotations))

	thief := h.deriveSecrets(h.copies...)
	forged := thief.StartRepair(id, late.Seat, getSeats(cutOff), getSeats(early...))
	h.observe = func(p *simulator.Packet, message *member.Message) {
		if response := message.RepairResponse; response != nil && forged.HandleResponse(p.From.Seat, response) && response.Round == repair.RoundKeys {
			h.ForgeMessage(late, cutOff, memberKeys[late.Seat], member.Message{RepairRequest: forged.BuildPartsRequest(memberKeys)})
		}
	}
	h.ForgeMessage(late, cutOff, memberKeys[late.Seat], member.Message{RepairRequest: &repair.Request{Round: repair.RoundKeys, Session: forged.Session}})
	h.AdvanceTime(time.Second)
	require.Zero(t, thief.CountRebuiltKeys(id.Shard), "private keys rebuilt")
}

// The first key of the new machine would be the fourth stolen key in the roster of the member that is cut off.
func TestReplayedReplaceOrderIsNotCertifiedOnABranch(t *testing.T) {
	h := startTheft(t)
	h.DisableChecker()
	followers := h.listFollowers()
	cutOff, early, replaced := followers[0], followers[1:4], followers[4]
	h.IsolateSeats(getSeats(cutOff))
	var memberKeys [seat.Count]ed25519.PrivateKey
	for _, node := range early {
		memberKeys[node.Seat] = getMemberKey(node)
	}
	h.AdvanceTime(3 * pacedCycle)
	earlier, named := h.Topology, h.GetCertifiedState().Roster
	h.ReplaceMachine(replaced.Seat).Kill()
	h.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(replaced.Seat)).Replacement.Roster = named })
	order := groupstate.Command{Topology: h.Topology.Document}

	// The group itself applies the order, also after further rotations.
	h.AdvanceTime(pacedCycle)
	h.PushTopology(seat.Full.Without(cutOff.Seat))
	h.WaitUntil(recoveryTimeout, "the replacement", func() bool { return h.GetCertifiedState().Roster.Serials[replaced.Seat] == 1 })
	h.Topology = earlier
	require.False(t, h.certifyOnBranch(cutOff, getSeats(early...), memberKeys, []groupstate.Command{order}), "the branch has the order")
}

// The member keeps its shard files from a branch that has another record for the same epoch, and rejoins.
func TestShardFileOfADiscardedBranchIsRepaired(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.DisableChecker()
	returning, others := c.Nodes[6], c.Nodes[:6]
	c.AdvanceTime(time.Second)
	var resets []func()
	for _, node := range others {
		resets = append(resets, node.SaveMachine())
	}
	epoch := returning.AdvanceEpoch(c.keyID)
	c.AdvanceTime(time.Second)
	returning.DeleteLogStore()
	for _, reset := range resets {
		reset()
	}
	startNodes(others...)
	c.waitForLeader(others...)
	demand := member.Message{RefreshDemand: &refresh.Demand{Shard: c.keyID.Shard, Epoch: epoch - 1}}
	for _, sender := range others {
		c.ForgeMessage(sender, c.waitForLeader(others...), getMemberKey(sender), demand)
	}
	c.WaitUntil(recoveryTimeout, "the second record", func() bool {
		shard, err := others[0].ReadShard(c.keyID.Shard)
		return err == nil && shard.Epoch == epoch
	})
	returning.Start()
	c.WaitUntil(recoveryTimeout, "the rejoin", func() bool { return returning.GetState() == member.StateCurrent })
	killNodes(c.Nodes[:3]...)
	returning.RequireSignature(c.keyID)
}

// The members delete the roster links before a checkpoint, which can move while an order is pending.
func TestReplaceOrderOutlastsRotationsAndACheckpoint(t *testing.T) {
	h := startTheft(t)
	h.WaitUntil(time.Minute, "a rotation", func() bool { return h.GetCertifiedState().Roster.Version > 0 })
	named := h.GetCertifiedState().Roster
	h.WaitUntil(time.Minute, "rotations", func() bool { return h.GetCertifiedState().Roster.Version > named.Version+2 })
	h.UpdateTopology(func(next *topology.Topology) { next.Groups[0].Checkpoint = h.GetCertifiedState().Roster })
	h.PushTopology(seat.Full)
	h.AdvanceTime(pacedCycle)
	h.ReplaceMachine(6).Kill()
	h.UpdateTopology(func(next *topology.Topology) { next.GetMember(6).Replacement.Roster = named })
	h.PushTopology(seat.Full)
	h.WaitUntil(recoveryTimeout, "the replacement", func() bool { return h.GetCertifiedState().Roster.Serials[6] == 1 })
}

// No member would sign the entry, so the log would end before it if Raft committed it.
func TestCorruptLeaderCannotHaltTheLogWithAnOrderOfADiscardedBranch(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	// The checker learns entries from honest leaders only.
	c.DisableChecker()
	corrupt, honest, present := c.GetLeader(), c.listFollowers(), c.Topology
	key, status := getMemberKey(corrupt), corrupt.GetStatus()
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(6).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}, Roster: roster.Roster{Version: status.Roster.Version + 1}}
	})
	entries := []grouplog.Entry{{Term: status.Term, Data: groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: c.Topology.Document}})}}
	c.Topology = present
	corrupt.Kill()
	for _, node := range honest {
		c.ForgeMessage(corrupt, node, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
			Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex, Entries: entries, Commit: status.CertifiedIndex + 1,
		}}})
	}
	c.waitForLeader(honest...).RefreshKey(c.keyID)

	// The same entry arrives in the answers to a restart check.
	corrupt.Start()
	c.WaitForConvergence(recoveryTimeout)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if answer := message.RestartAnswer; answer != nil && p.From == corrupt {
			answer.Tail.Term++
			answer.Tail.Entries = []grouplog.Entry{{Term: answer.Tail.Term, Data: entries[0].Data}}
		}
		// Any member can win the election, and the test waits for an honest leader.
		return p.From != corrupt || !isRaftType(message, raftpb.MsgPreVote)
	})
	for _, node := range c.Nodes {
		node.Reboot()
	}
	startNodes(c.Nodes[:]...)
	c.waitForLeader(honest...).RefreshKey(c.keyID)
	require.Zero(t, honest[0].GetStatus().Roster.Serials[6])
}
