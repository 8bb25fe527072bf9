package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// loseRotations rotates the member keys of lost without the other members, and restarts all without the logs of lost.
func (c *cluster) loseRotations(lost ...*simulator.Node) {
	killNodes(c.Nodes[:]...)
	startNodes(lost...)
	c.waitForLeader(lost...).RefreshKey(c.keyID)
	c.AdvanceTime(2 * time.Second)
	for _, node := range lost {
		node.DeleteLogStore()
	}
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(3 * time.Second)
}

// buildKeyRecovery returns the order in the remedy of waiting, with the key of each running node.
func (c *cluster) buildKeyRecovery(waiting *simulator.Node) (order roster.KeyRecovery) {
	c.t.Helper()
	require.Contains(c.t, waiting.GetStatus().Remedy, "--member-key")
	order.RosterDigest = waiting.GetStatus().Recovery.RosterWithoutKey.Digest
	for index, node := range c.Nodes {
		if node.IsRunning() {
			current, _ := node.Keystore.GetMemberKeys()
			order.Keys[index], order.Serials[index] = roster.GetPublicKey(current), c.Topology.GetMember(index).Replacement.Serial
		}
	}
	return order
}

// recoverWithMemberKeys gives the one order of `fleet recover`, with the key of each running node.
func (c *cluster) recoverWithMemberKeys() {
	c.t.Helper()
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(c.t, err, "--member-key")
	c.recoverGroup(fleetstatus.RecoveryOptions{MemberKeys: c.buildKeyRecovery(c.Nodes[0]).Keys})
}

func (c *cluster) orderKeyRecovery(order roster.KeyRecovery) {
	c.UpdateTopology(func(next *topology.Topology) {
		next.Groups[0].KeyRecoveries = append(slices.Clone(next.Groups[0].KeyRecoveries), order)
	})
	c.PushTopology(seat.Full)
	c.AdvanceTime(6 * time.Second)
}

// requireRecoveredGroup requires that all members sign, rotate and create keys, and that a rejoin verifies the recovered roster.
func (c *cluster) requireRecoveredGroup() {
	c.t.Helper()
	for _, node := range c.Nodes {
		c.waitForState(node, member.StateCurrent)
	}
	c.Nodes[0].RefreshKey(c.keyID)
	c.Nodes[5].WipeDataDirectory()
	c.Nodes[5].Start()
	c.waitForState(c.Nodes[5], member.StateCurrent)
	c.AdvanceTime(5 * time.Second)
	c.requireSignatureBy(getSeats(c.Nodes[3:]...), c.keyID)
	c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
	c.Nodes[0].RequireSignature(c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID)
}

func TestKeyRecoveryNeedsOnlyOneSurvivingLog(t *testing.T) {
	for _, lostCount := range []int{4, 6} {
		t.Run(fmt.Sprint("lost=", lostCount), func(t *testing.T) {
			c := startUncheckedCluster(t)
			lost := c.Nodes[:lostCount]
			// The second adoption verifies the certificates of the first recovery.
			for range 2 {
				c.loseRotations(lost...)
				c.recoverWithMemberKeys()
				c.requireRecoveredGroup()
			}
		})
	}
}

// The share check of the replacement needs claims, which need the recovered keys.
func TestKeyRecoveryPrecedesTheAbandonmentOfADeadMachine(t *testing.T) {
	c := startUncheckedCluster(t)
	lost := c.Nodes[:4]
	c.loseRotations(lost...)
	c.Nodes[6].Kill()
	c.AdvanceTime(2 * time.Second)
	c.DeclareLost(6)
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Second)
	c.recoverWithMemberKeys()
	c.ReplaceMachine(6)
	c.PushTopology(seat.Full)
	c.Nodes[6].Start()
	c.requireRecoveredGroup()
}

func TestKeyRecoveryHasNoEffectIfALaterLogReturns(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	lost := c.Nodes[:4]
	killNodes(c.Nodes[4:6]...)
	c.waitForLeader(append(lost[:4:4], c.Nodes[6])...).RefreshKey(c.keyID)
	lost[0].CreateKeys(keyid.Ed25519, 1)
	c.AdvanceTime(2 * time.Second)
	c.Nodes[6].Kill()
	for _, node := range lost {
		node.DeleteLogStore()
	}
	c.DeclareLost(6)
	startNodes(c.Nodes[:6]...)
	c.AdvanceTime(3 * time.Second)
	c.orderKeyRecovery(c.buildKeyRecovery(lost[0]))
	c.orderAdoption(c.requireAdoptionRemedy(lost...), lost...)
	c.requireUnproven(lost...)
	c.ReadmitSeat(6)
	c.requireRecovery()
}

func TestSecondKeyRecoveryCorrectsAWrongKey(t *testing.T) {
	for _, wrongSeat := range []int{1, 6} {
		t.Run(fmt.Sprint("seat=", wrongSeat), func(t *testing.T) {
			c := startUncheckedCluster(t)
			lost := c.Nodes[:4]
			c.loseRotations(lost...)
			order := c.buildKeyRecovery(lost[0])
			order.Keys[wrongSeat] = roster.GetPublicKey(c.OperatorKey)
			c.orderKeyRecovery(order)
			superseded := groupstate.EncodeEntry(nil, []groupstate.Command{groupstate.NewKeyRecovery(c.Topology.Document)})
			c.orderAdoption(c.requireAdoptionRemedy(lost...), lost...)
			c.requireUnproven(lost[0])

			// No follower stores the first order in place of the second.
			version, replacedCount := c.Nodes[4].GetStatus().Roster.Version, 0
			c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
				for i, entry := range listEntries(message) {
					if slices.ContainsFunc(entry.Commands, groupstate.Command.IsKeyRecovery) {
						message.Log.Raft.Entries[i].Data, replacedCount = superseded, replacedCount+1
					}
				}
				return true
			})
			c.orderKeyRecovery(c.buildKeyRecovery(c.Nodes[wrongSeat]))
			require.NotZero(t, replacedCount)
			for _, node := range c.Nodes {
				// A member without a log has no roster.
				if node.GetState() != member.StateRejoining {
					require.Equal(t, version, node.GetStatus().Roster.Version)
				}
			}
			c.Intercept = nil
			c.requireRecoveredGroup()
		})
	}
}

// The survivors hold an uncertified rotation, which ends the roster of the first order.
func TestSecondKeyRecoveryFollowsAnUncertifiedRotation(t *testing.T) {
	c := startUncheckedCluster(t)
	lost, hasRotation := c.Nodes[:4], false
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		for _, entry := range listEntries(message) {
			hasRotation = hasRotation || slices.ContainsFunc(entry.Commands, func(command groupstate.Command) bool { return command.Rotation != nil })
		}
		return !hasRotation || message.Log == nil || message.Log.Vote == nil
	})
	lost[0].StartCall(c.newRefreshRequest())
	c.AdvanceTime(2 * time.Second)
	require.True(t, hasRotation)
	killNodes(c.Nodes[4:]...)
	c.Intercept = nil
	c.waitForLeader(lost...).RefreshKey(c.keyID)
	c.loseRotations(lost...)
	c.orderKeyRecovery(c.buildKeyRecovery(lost[0]))
	c.orderAdoption(c.requireAdoptionRemedy(lost...), lost...)
	c.AdvanceTime(12 * time.Second)
	c.orderKeyRecovery(c.buildKeyRecovery(lost[0]))
	c.requireRecoveredGroup()
}

func TestOldCopyOfOneLogRecoversAGroupThatLostAllLogs(t *testing.T) {
	c := startUncheckedCluster(t)
	c.AdvanceTime(onDemandSettings.GetTickPeriod())
	holder := c.Nodes[0]
	backup := holder.Disk.Clone()
	c.loseRotations(c.Nodes[:]...)
	holder.RestoreFiles(backup, simulator.DataDirectory)
	holder.Start()
	c.AdvanceTime(3 * time.Second)
	c.orderAdoption(c.requireAdoptionRemedy(holder), holder)
	c.AdvanceTime(3 * time.Second)
	c.orderKeyRecovery(c.buildKeyRecovery(holder))
	c.orderAdoption(c.requireAdoptionRemedy(c.Nodes[1:]...), c.Nodes[1:]...)
	c.requireRecoveredGroup()
}

func TestKeyRecoveryBeforeALostCheckpointRestoresSigning(t *testing.T) {
	c := startUncheckedCluster(t)
	lost := c.Nodes[:4]
	killNodes(c.Nodes[4:]...)
	c.waitForLeader(lost...).RefreshKey(c.keyID)
	c.signCheckpoint()
	c.loseRotations(lost...)
	c.orderKeyRecovery(c.buildKeyRecovery(lost[0]))
	c.recoverGroup(fleetstatus.RecoveryOptions{AllowsEarlierCheckpoint: true})
	c.AdvanceTime(recoveryTimeout)
	c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].Checkpoint = lost[0].GetStatus().Roster })
	c.PushTopology(seat.Full)
	c.requireRecoveredGroup()
}

// Such an order has no effect on the present roster, and would replace all keys after a rotation that the leader chooses.
func TestFollowersStoreNoKeyRecoveryThatTheirTopologyLacks(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	unknown := c.Topology.Clone()
	unknown.Groups[0].KeyRecoveries = []roster.KeyRecovery{{RosterDigest: roster.Key{1}}}
	signed, err := topology.Sign(unknown, c.OperatorKey)
	require.NoError(t, err)
	for _, commands := range [][]groupstate.Command{{groupstate.NewKeyRecovery(signed.Document)}, {groupstate.NewKeyRecovery(c.Topology.Document), {}}} {
		leader, replacedCount := c.GetLeader(), 0
		index := leader.GetStatus().CertifiedIndex
		c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
			if len(listEntries(message)) > 0 {
				message.Log.Raft.Entries[0].Data, replacedCount = groupstate.EncodeEntry(nil, commands), replacedCount+1
			}
			require.False(t, isRaftType(message, raftpb.MsgAppResp) && !message.Log.Raft.Reject && message.Log.Raft.Index > index)
			return true
		})
		leader.StartCall(c.newCreateRequest(keyid.Ed25519, 1))
		c.AdvanceTime(time.Second)
		require.NotZero(t, replacedCount)
		c.requireRecovery()
		c.AdvanceTime(time.Second)
	}
}

// Only the lost logs have the replacement of seat 0, whose new machine holds the fourth share.
func TestKeyRecoveryCoversASeatThatOnlyTheLostLogsReplaced(t *testing.T) {
	c := startUncheckedCluster(t)
	lost := c.Nodes[:5]
	killNodes(c.Nodes[5:]...)
	killNodes(c.ReplaceMachine(0))
	c.PushTopology(seat.Full)
	c.Nodes[0].Start()
	c.waitForState(c.Nodes[0], member.StateCurrent)
	c.Nodes[4].DeleteLogStore()
	c.loseRotations(lost[:4]...)
	c.orderKeyRecovery(c.buildKeyRecovery(lost[1]))
	c.orderAdoption(c.requireAdoptionRemedy(lost[1:]...), lost...)
	c.AdvanceTime(recoveryTimeout)
	c.requireEqualEpochs(lost[:4]...)
	lost[1].RequireSignature(c.keyID)
	c.requireRecoveredGroup()
}
