package scenario

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// forbidVoting fails the test if node sends a Raft message, signs a position or acknowledges an entry.
func (c *cluster) forbidVoting(node *simulator.Node) {
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if log := message.Log; p.From == node && log != nil {
			require.True(c.t, log.Raft == nil && log.Vote == nil, "seat %d sent %s before its restart check", node.Seat, getKind(message))
		}
		if message.Heartbeat != nil && p.From == node {
			require.Zero(c.t, message.Heartbeat.SettledIndex, "seat %d acknowledged entries before its restart check", node.Seat)
		}
		return true
	})
}

func TestRestartedFourthMemberVotesAndSignsAtOnce(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	up := append([]*simulator.Node{c.GetLeader()}, c.listFollowers()[:3]...)
	killNodes(c.listFollowers()[3:]...)
	for _, restarted := range up {
		restarted.Kill()
		restarted.Start()
		epoch := c.waitForLeader(up...).RefreshKey(c.keyID)
		require.Equal(t, epoch, c.requireSignatureBy(getSeats(up...), c.keyID))
	}
}

func TestRebootedFourthMemberWaitsForAnOrderForItsPresentStart(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	rebooted := followers[0]
	killNodes(followers[3:]...)
	requireUnprovenStart := func() {
		rebooted.CutPower()
		c.forbidVoting(rebooted)
		rebooted.Start()
		c.AdvanceTime(10 * time.Second)
		require.Equal(t, member.StateUnproven, rebooted.GetState())
		require.True(t, hasAlert(rebooted, member.AlertRestartCheck))
		status := rebooted.GetStatus()
		require.Contains(t, status.Remedy, fmt.Sprintf("nodes %v", slices.Collect(getSeats(followers[3:]...).All())))
		require.Contains(t, status.Remedy, fmt.Sprintf("dilmun node declare-intact %d:%s", rebooted.Seat, status.BootID))
		require.Error(t, leader.RunCall(c.NewSignRequest(c.keyID)).Err)
		_, _, err := rebooted.Member.Attest([32]byte{})
		require.Error(t, err)
	}
	// Declaring the others lost proves nothing: their disks may hold what this one has forgotten.
	for _, node := range followers[3:] {
		c.DeclareLost(node.Seat)
	}
	requireUnprovenStart()

	// The member still must not vote.
	c.DeclareIntact(rebooted.Seat)
	c.PushTopology(getSeats(leader))
	c.AdvanceTime(5 * time.Second)
	require.True(t, rebooted.RequireSignature(c.keyID).Signers.Has(rebooted.Seat))
	require.Error(t, leader.RunCall(c.newRefreshRequest()).Err)
	requireUnprovenStart()

	for _, node := range followers[3:] {
		c.ReadmitSeat(node.Seat)
	}
	c.requireRecovery()
}

// The restored member and the 3 that missed an entry are a majority. They must not fill its index again.
func TestRestoredMemberDoesNotCompleteAStaleMajority(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	restored, informed, stale := followers[0], []*simulator.Node{leader, followers[1], followers[2]}, followers[3:]
	snapshot := restored.Disk.Clone()
	c.IsolateSeats(getSeats(stale...))
	key := leader.CreateKeys(keyid.Ed25519, 1)[0]

	restored.RestoreBlocks(snapshot)
	c.HealPartitions()
	c.IsolateSeats(getSeats(informed...))
	c.forbidVoting(restored)
	restored.Start()
	require.Error(t, stale[0].RunCall(c.newCreateRequest(keyid.Ed25519, 1)).Err)
	c.AdvanceTime(10 * time.Second)

	// One informed member ends the wait, and the entry survives without the other two.
	killNodes(informed[:2]...)
	c.Intercept = nil
	c.HealPartitions()
	second := c.waitForLeader(append([]*simulator.Node{restored, informed[2]}, stale...)...).CreateKeys(keyid.Ed25519, 1)[0]
	require.Greater(t, second.ID.Slot, key.ID.Slot)
	c.requireRecovery()
}

// The entry is committed, and only the leader knows it. The restored member has forgotten its acknowledgement.
func TestRestoredMemberRecoversTheEntryThatItAcknowledged(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	restored, observer, stale := followers[0], followers[1], followers[3:]
	snapshot, index := restored.Disk.Clone(), leader.GetStatus().CertifiedIndex+1
	c.BlockTraffic(getSeats(leader), getSeats(stale...))
	isCommitted := false
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		isCommitted = isCommitted || isRaftType(message, raftpb.MsgApp) && message.Log.Raft.Commit == index
		return !isCommitted
	})
	leader.StartCall(c.newCreateRequest(keyid.Ed25519, 1))
	require.True(t, c.RunUntil(time.Second, func() bool { return isCommitted }))
	killNodes(leader, followers[2])
	restored.RestoreBlocks(snapshot)

	// The observer answers the restart check, and fails before any election.
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.Log == nil })
	passedCount := c.Marks["log: passed the restart check"]
	restored.Start()
	c.WaitUntil(recoveryTimeout, "the restart check", func() bool { return c.Marks["log: passed the restart check"] > passedCount })
	observer.Kill()
	c.Intercept = nil
	survivor := c.waitForLeader(append([]*simulator.Node{restored}, stale...)...)
	c.WaitUntil(recoveryTimeout, "the committed key", func() bool { return survivor.GetStatus().KeyCount == len(c.AcknowledgedKeys)+1 })
	c.requireRecovery()
}

func TestKeystoreRestoredFromFilesDoesNotSignBeforeTheCheck(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	restored, stale := followers[0], followers[3:]
	snapshot := restored.Disk.Clone()
	c.IsolateSeats(getSeats(stale...))
	epoch := leader.AdvanceEpoch(c.keyID)

	restored.RestoreFiles(snapshot, simulator.KeystoreDirectory, simulator.DataDirectory)
	c.HealPartitions()
	c.IsolateSeats(getSeats(stale...).With(restored.Seat))
	restored.Start()
	c.AdvanceTime(5 * time.Second)
	require.Error(t, stale[0].RunCall(c.NewSignRequest(c.keyID)).Err)
	c.requireRecovery()
	require.GreaterOrEqual(t, c.requireSignatureBy(getSeats(stale...).With(restored.Seat), c.keyID), epoch)
}

func TestDeadPeersUncommittedTailBlocksNoElection(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	tailCount := 0
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if answer := message.RestartAnswer; answer != nil && len(answer.Tail.Entries) > 0 && p.From == leader {
			tailCount++
		}
		return message.Log == nil
	})
	leader.StartCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1}))
	c.AdvanceTime(50 * time.Millisecond)
	// One follower at a time restarts, with just enough peers that it needs the leader's answer.
	for i, node := range followers {
		node.Reboot()
		c.BlockTraffic(getSeats(followers[(i+1)%6], followers[(i+2)%6]), getSeats(node))
		node.Start()
		c.AdvanceTime(400 * time.Millisecond)
		c.HealPartitions()
	}
	require.GreaterOrEqual(t, tailCount, len(followers))
	leader.Kill()
	c.Intercept = nil
	c.waitForLeader(followers...).RefreshKey(c.keyID)
	c.requireRecovery()
}

// The voters disagree on the boot ID of a seat that is down and has not voted.
func TestLastBootOfADeadPeerBlocksNoElection(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	survivors, dead := followers[:4], followers[4]
	dead.Kill()
	c.BlockTraffic(getSeats(dead), seat.Full&^getSeats(survivors[:2]...))
	dead.Start()
	c.AdvanceTime(time.Second)
	killNodes(leader, dead, followers[5])
	c.waitForLeader(survivors...).RefreshKey(c.keyID)
}

func TestFalseClaimsOfOnePeerSilenceNobody(t *testing.T) {
	claims := map[string]func(*cluster, *member.Message){
		"highest term": func(_ *cluster, message *member.Message) {
			if answer := message.RestartAnswer; answer != nil {
				answer.Tail.Term = math.MaxUint64
			}
		},
		"high terms": func(c *cluster, message *member.Message) {
			if answer := message.RestartAnswer; answer != nil {
				answer.Tail.Term += 1 << (18 + c.Random.IntN(12))
			}
		},
		"longer certified log": func(_ *cluster, message *member.Message) {
			if answer := message.RestartAnswer; answer != nil {
				answer.Tail.Certified.Index += 1000
			}
			if heartbeat := message.Heartbeat; heartbeat != nil {
				heartbeat.Certified.Index += 1000
				heartbeat.BaseIndex = heartbeat.Certified.Index
			}
		},
		"longer log under changing boot IDs": func(c *cluster, message *member.Message) {
			if heartbeat := message.Heartbeat; heartbeat != nil {
				heartbeat.Certified.Index += 1000
				heartbeat.BootID = uint64(c.GetTime()/heartbeatInterval) + 1
			}
		},
		"tail of another log": func(_ *cluster, message *member.Message) {
			if answer := message.RestartAnswer; answer != nil {
				answer.Tail.Term++
				answer.Tail.Certified.Hash[0] ^= 1
				answer.Tail.Entries = []grouplog.Entry{{Term: answer.Tail.Term}}
			}
		},
		"receiver is expired": func(_ *cluster, message *member.Message) {
			if heartbeat := message.Heartbeat; heartbeat != nil {
				heartbeat.Certified.Index++
				heartbeat.ReceiverState = member.StateExpired
			}
		},
		"receiver has another key": func(_ *cluster, message *member.Message) {
			if heartbeat := message.Heartbeat; heartbeat != nil {
				heartbeat.Certified.Index++
				heartbeat.ReceiverKey[0] ^= 1
			}
		},
	}
	for name, alter := range claims {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			corrupt, honest := c.GetLeader(), c.listFollowers()
			c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
				if p.From != corrupt {
					return true
				}
				// The false answer arrives first, and the corrupt member helps with nothing else.
				alter(c, message)
				return message.Heartbeat != nil || message.RestartAnswer != nil
			})
			for _, node := range honest {
				node.CutPower()
				node.Start()
				c.AdvanceTime(c.DrawDuration(0, 300*time.Millisecond))
			}
			c.waitForLeader(honest...)
			for _, node := range honest {
				c.WaitUntil(recoveryTimeout, fmt.Sprintf("seat %d to sign", node.Seat), node.Ring.IsServing)
			}
			honest[0].RequestEpoch(c.keyID)
			c.requireSignatureBy(getSeats(honest[:4]...), c.keyID)
			require.Zero(t, c.Marks[markFence]+c.Marks[markRejoin])
		})
	}
}
