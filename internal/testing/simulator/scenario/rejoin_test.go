package scenario

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestEmptyOrOldDirectoryNeitherVotesNorSignsUntilItHasRejoined(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		t.Run(map[bool]string{true: "empty", false: "old"}[isEmpty], func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			leader, node := c.GetLeader(), c.listFollowers()[0]
			snapshot := node.Disk.Clone()
			leader.RefreshKey(c.keyID)
			c.WaitForConvergence(recoveryTimeout)
			if node.RestoreFiles(snapshot, simulator.DataDirectory); isEmpty {
				node.WipeDataDirectory()
			}
			c.forbidVoting(node)
			node.Start()
			c.RunUntil(recoveryTimeout, func() bool {
				require.False(t, node.Ring.IsServing())
				return c.Marks[markRejoin] > 0
			})
			c.requireRecovery()
			require.EqualValues(t, 1, c.GetCertifiedState().Seats[node.Seat].Incarnation)
		})
	}
}

func TestDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	followers[0].RestoreFiles(followers[1].Disk.Clone(), simulator.DataDirectory)
	c.interceptMessages(func(p *simulator.Packet, _ *member.Message) bool {
		require.NotEqual(t, followers[0].Seat, p.From.Seat)
		return true
	})
	followers[0].Start()
	c.AdvanceTime(5 * time.Second)
	require.ErrorIs(t, followers[0].StorageError, shardstore.ErrIdentityMismatch)
}

// Only 4 members are intact, so the rejoins must never leave them unable to elect a leader.
func TestThreeRejoinsSurviveLeaderFailureAtEveryMessage(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	var leader *simulator.Node
	fault := messageFault{
		// These are the messages of the first rejoin entry.
		isCounted:     func(message *member.Message) bool { return !isPeriodic(message) && message.Log != nil },
		expectedKinds: []string{"Log/Raft/MsgApp", "Log/Raft/MsgAppResp", "Log/Vote", "Log/Check", "Log/CheckReply"},
		inject: func(*simulator.Packet) bool {
			leader.CutPower()
			c.ScheduleTask(100*time.Millisecond, leader.Start)
			return true
		},
	}
	c.injectAtEachMessage(fault, func(start func(), _ func() bool) {
		leader = c.GetLeader()
		wiped := c.listFollowers()[3:]
		for _, node := range wiped {
			node.WipeDataDirectory()
		}
		c.AdvanceTime(1500 * time.Millisecond)
		rejoinCount := c.Marks[markRejoin]
		start()
		startNodes(wiped...)
		require.True(t, c.RunUntil(recoveryTimeout, func() bool { return c.Marks[markRejoin] > rejoinCount }))
		c.requireRecovery()
	})
}

func TestRejoinResumesAfterPowerLossAtEveryWrite(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for step, hasFailed := 0, true; hasFailed; step += faultStride {
		node := c.listFollowers()[0]
		node.WipeDataDirectory()
		c.AdvanceTime(time.Second)
		node.Disk.SchedulePowerLoss(step)
		node.Start()
		c.WaitUntil(recoveryTimeout, "the power loss", func() bool { return !node.IsRunning() || node.GetState() == member.StateCurrent })
		hasFailed = !node.IsRunning()
		node.Kill()
		c.requireRecovery()
	}
	require.Greater(t, c.Marks["power loss during a write"], 20/faultStride)
}

func TestAcknowledgedKeySurvivesLossOfThreeOfItsFourAcknowledgers(t *testing.T) {
	for _, isKeystoreLost := range []bool{false, true} {
		t.Run(map[bool]string{false: "keystores survive", true: "keystores are lost"}[isKeystoreLost], func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			leader, followers := c.GetLeader(), c.listFollowers()
			killNodes(followers[3:]...)
			leader.CreateKeys(keyid.Ed25519, 1)
			epoch := leader.RefreshKey(c.keyID)
			for _, node := range []*simulator.Node{leader, followers[0], followers[1]} {
				if node.WipeDataDirectory(); isKeystoreLost {
					c.ReplaceMachine(node.Seat)
				}
			}
			c.requireRecovery()
			require.GreaterOrEqual(t, c.Nodes[leader.Seat].RequireSignature(c.keyID).Epoch, epoch)
		})
	}
}

// startEmptyCopy starts a second machine with a copy of node's keystore and no data.
func startEmptyCopy(node *simulator.Node) *simulator.Node {
	clone := node.CloneMachine()
	clone.WipeDataDirectory()
	clone.Start()
	return clone
}

func TestCopiedKeyCannotRejoinBesideTheLiveMember(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for _, target := range []*simulator.Node{c.listFollowers()[0], c.GetLeader()} {
		clone := startEmptyCopy(target)
		c.AdvanceTime(recoveryTimeout)
		require.Equal(t, member.StateRejoining, clone.GetState())
		require.Zero(t, c.GetCertifiedState().Seats[target.Seat].Incarnation)
		_, err := clone.ReadShard(c.keyID.Shard)
		require.Error(t, err)
		clone.Kill()
		c.requireRecovery()
	}
}

// requireFenceAndReplacement requires the alert and the refusal of both machines, and heals the seat.
func (c *cluster) requireFenceAndReplacement(target *simulator.Node, thiefKey roster.Key) {
	observer := c.Nodes[(target.Seat+1)%seat.Count]
	c.WaitUntil(recoveryTimeout, "the alert", func() bool { return hasAlert(observer, member.AlertMemberSuperseded) && c.Marks[markFence] > 0 })
	c.AdvanceTime(time.Second)
	require.False(c.t, observer.Ring.IsPeerAuthorized(target.Seat, []roster.Key{thiefKey}))
	require.Equal(c.t, member.StateFenced, target.GetState())
	c.ReplaceMachine(target.Seat).Kill()
	c.requireRecovery()
}

func TestRejoinBehindAPartitionFencesTheSeat(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	target := c.listFollowers()[0]
	c.Intercept = func(p *simulator.Packet) bool { return p.From != target && p.To != target }
	clone := startEmptyCopy(target)
	c.waitForState(clone, member.StateCurrent)
	thiefKey := roster.GetPublicKey(getMemberKey(clone))
	clone.Kill()
	c.Intercept = nil
	c.requireFenceAndReplacement(target, thiefKey)
}

func TestRotationByAThiefFencesTheSeat(t *testing.T) {
	c := startCluster(t, pacedSettings)
	target := c.listFollowers()[0]
	c.AdvanceTime(pacedCycle / 2)
	stolenKey := getMemberKey(target)
	_, thiefKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	rotation := &groupstate.Rotation{Seat: target.Seat, NewKey: roster.GetPublicKey(thiefKey)}
	digest := rotation.ComputeDigest(c.GetScope(), c.GetCertifiedState().KeyAnchors[target.Seat])
	rotation.Signature = ed25519.Sign(stolenKey, digest[:])
	c.ForgeMessage(target, c.GetLeader(), stolenKey, member.Message{Command: &groupstate.Command{Rotation: rotation}})
	c.requireFenceAndReplacement(target, rotation.NewKey)
}

// A copy of memory contains the boot ID, and the TLS certificate outlives every member key.
func TestReplacedKeyCannotSuppressTheLiveMember(t *testing.T) {
	c := startCluster(t, pacedSettings)
	leader, target := c.GetLeader(), c.listFollowers()[0]
	replacedKey := getMemberKey(target)
	c.AdvanceTime(2 * pacedCycle)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == target && message.Heartbeat != nil {
			forged := *message.Heartbeat
			forged.Sequence = math.MaxUint64
			c.ForgeMessage(target, p.To, replacedKey, member.Message{Heartbeat: &forged})
		}
		return true
	})
	c.AdvanceTime(time.Second)
	c.Intercept = nil
	c.AdvanceTime(2 * time.Second)
	require.Equal(t, member.StateCurrent, leader.GetStatus().Seats[target.Seat].State)
}

// A member that lags cannot tell its peers from holders of their replaced keys.
// If their word made 4 members give up their logs, no quorum could ever form again.
func TestReplacedKeysCannotMakeMembersDiscardTheirLogs(t *testing.T) {
	c := startCluster(t, pacedSettings)
	var replacedKeys [seat.Count]ed25519.PrivateKey
	for i, node := range c.Nodes {
		replacedKeys[i] = getMemberKey(node)
	}
	c.AdvanceTime(2 * pacedCycle)
	for _, target := range c.Nodes {
		c.IsolateSeats(getSeats(target))
	}
	c.AdvanceTime(2 * time.Second)
	for _, target := range c.Nodes {
		status := target.GetStatus()
		claim := &member.Heartbeat{BootID: 1, IsIntact: true, BaseIndex: status.CertifiedIndex + 100, ReceiverKey: status.Roster.Keys[target.Seat]}
		claim.Certified.Index = claim.BaseIndex
		for peer := range seat.Full.Without(target.Seat).All() {
			c.ForgeMessage(c.Nodes[peer], target, replacedKeys[peer], member.Message{Heartbeat: claim})
		}
	}
	c.AdvanceTime(time.Second)
	require.Equal(t, member.StateRejoining, c.Nodes[0].GetState())
	c.requireRecovery()
}

func TestDiskRestoredFromBeforeTheRetainedLogRejoins(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, node := c.GetLeader(), c.listFollowers()[0]
	snapshot := node.Disk.Clone()
	for range 16 {
		leader.AdvanceEpoch(c.keyID)
	}
	c.AdvanceTime(3 * c.Topology.Settings.GetTickPeriod())
	node.RestoreBlocks(snapshot)
	c.requireRecovery()
	require.Equal(t, 1, c.Marks[markRejoin])
}

func TestKeyGenerationEndsWhenAParticipantRejoins(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, slow, wiped := c.GetLeader(), c.listFollowers()[0], c.listFollowers()[1]
	hasSealed, isHeld := false, true
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if heartbeat := message.Heartbeat; heartbeat != nil && !isHeld {
			require.Empty(t, heartbeat.Missing, "seat %d needs another repair", p.From.Seat)
		}
		isSeal := message.ExchangeResponse != nil && message.ExchangeResponse.Round == exchange.RoundSeal
		hasSealed = hasSealed || isSeal && p.From == wiped
		return !isSeal || p.From != slow || !isHeld
	})
	shardCount := len(c.GetCertifiedState().Shards)
	leader.StartCall(c.newCreateRequest(keyid.Ed25519, c.GetCertifiedState().CountFreeSlots(keyid.Ed25519.GetCurve())))
	c.WaitUntil(time.Second, "the seal", func() bool { return hasSealed })
	c.AdvanceTime(50 * time.Millisecond)
	wiped.WipeDataDirectory()
	startNodes(wiped)
	c.waitForState(wiped, member.StateCurrent)
	require.Len(t, c.GetCertifiedState().Shards, shardCount)

	c.AdvanceTime(100 * time.Millisecond)
	isHeld = false
	c.WaitUntil(recoveryTimeout, "a new shard", func() bool { return len(c.GetCertifiedState().Shards) > shardCount })
	c.requireRecovery()
}
