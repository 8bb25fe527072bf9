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
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// runOnBothSides lets the corrupt seat 3 work with seats 0 to 2, return to its earlier state, and work with seats 4 to 6.
// Each function gets an honest node of its side.
func (c *cluster) runOnBothSides(runFirst, runSecond func(honest *simulator.Node)) {
	corrupt := c.Nodes[3]
	reset := corrupt.SaveMachine()
	c.IsolateSeats(getSeats(c.Nodes[4:]...))
	c.waitForLeader(c.Nodes[:4]...)
	runFirst(c.Nodes[0])
	reset()
	c.HealPartitions()
	c.IsolateSeats(getSeats(c.Nodes[:3]...))
	corrupt.Start()
	c.AdvanceTime(5 * time.Second)
	runSecond(c.Nodes[6])
}

func TestCorruptAcknowledgerCannotSignAgainstAChange(t *testing.T) {
	c := startUncheckedCluster(t)
	c.runOnBothSides(func(honest *simulator.Node) { honest.RequireCall(c.newDisableRequest()) }, func(honest *simulator.Node) {
		c.expectDisabledKeyToSign("A corrupt member signs against a change with 3 that missed it", honest)
	})
}

// Seats 0 to 2 are corrupt. They certify the change with seat 3 alone, and acknowledge nothing.
func TestMembersOfAnotherBranchAcknowledgeNoChange(t *testing.T) {
	c := startUncheckedCluster(t)
	corrupt, responder, others := c.Nodes[:3], c.Nodes[3], c.Nodes[4:]
	var resets []func()
	for _, node := range corrupt {
		resets = append(resets, node.SaveMachine())
	}
	c.IsolateSeats(getSeats(responder))
	c.AdvanceTime(3 * time.Second)
	for range 10 {
		others[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	}
	for _, reset := range resets {
		reset()
	}
	c.HealPartitions()
	c.IsolateSeats(getSeats(others...))
	startNodes(corrupt...)
	c.waitForLeader(c.Nodes[:4]...)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From.Seat < responder.Seat && message.Heartbeat != nil {
			message.Heartbeat.SettledIndex = 0
		}
		return p.From.Seat <= responder.Seat && p.To.Seat <= responder.Seat || p.To == responder && message.Heartbeat != nil
	})
	call := responder.StartCall(c.newDisableRequest())
	c.AdvanceTime(time.Second)
	require.False(t, call.IsDone)
	c.HealPartitions()
	c.RunUntil(recoveryTimeout, func() bool { return call.IsDone })
	require.False(t, call.IsDone && call.Err == nil, "only seat 3 has acknowledged the change, but the call succeeds")
}

func TestCorruptMemberCannotGiveARequestIDTwoKeys(t *testing.T) {
	c := startUncheckedCluster(t)
	request := c.newCreateRequest(keyid.Ed25519, 1)
	var created keyid.ID
	c.runOnBothSides(func(honest *simulator.Node) { created = honest.RequireCall(request).Keys[0].ID }, func(honest *simulator.Node) {
		honest.RunCall(c.newCreateRequest(keyid.Ed25519, 1))
		repetition := honest.RunCall(c.AuthorizeRequest(*request))
		testenv.ExpectLimit(t, "Corrupt members fork the log", func(t require.TestingT) {
			if repetition.Err == nil {
				require.Equal(t, created.String(), repetition.Keys[0].ID.String())
			}
		})
	})
}

// Each side of the partition keeps 3 honest shares of another polynomial.
func TestCorruptMemberCannotDestroyAShardInARefresh(t *testing.T) {
	c := startUncheckedCluster(t)
	requestRefresh := func(honest *simulator.Node) {
		honest.StartCall(c.newRefreshRequest())
		c.AdvanceTime(5 * time.Second)
	}
	c.runOnBothSides(requestRefresh, requestRefresh)
	maxKeyCount := c.countKeysWithout(3)
	testenv.ExpectLimit(t, "Corrupt members destroy a shard in a refresh", func(t require.TestingT) {
		require.Positive(t, maxKeyCount, "no 4 of the 6 honest members hold shares of the keys")
	})
}

// The corrupt member claims a higher term whenever an honest member could be elected, and proposes nothing.
func TestCorruptMemberCannotHaltRefreshWithHigherTerms(t *testing.T) {
	c := startUncheckedCluster(t)
	corrupt, honest, epoch := c.GetLeader(), c.listFollowers(), c.getEpoch()
	key, term := getMemberKey(corrupt), corrupt.GetStatus().Term
	corrupt.Kill()
	for end := c.GetTime() + supervisionTimeout; c.GetTime() < end; c.AdvanceTime(heartbeatInterval) {
		term++
		for _, node := range honest {
			c.ForgeMessage(corrupt, node, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{Type: raftpb.MsgHeartbeat, Term: term}}})
		}
		if term%20 == 0 {
			honest[0].StartCall(c.newRefreshRequest())
		}
	}
	shard, err := honest[0].ReadShard(c.keyID.Shard)
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A corrupt member halts refresh and changes", func(t require.TestingT) { require.Greater(t, shard.Epoch, epoch) })
	c.waitForLeader(honest...).RefreshKey(c.keyID)
}

// Four honest members run. The corrupt fifth withholds its votes and pages, and answers each check with a conflict.
func TestCorruptMemberCannotHaltRefreshWithAFalseConflict(t *testing.T) {
	isRefreshed := func(hasConflict bool) bool {
		c := startUncheckedCluster(t)
		leader, followers, epoch := c.GetLeader(), c.listFollowers(), c.getEpoch()
		killNodes(followers[1:3]...)
		c.AdvanceTime(5 * time.Second)
		c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
			if p.From != followers[0] || message.Log == nil {
				return p.From != followers[0] || message.Page == nil
			}
			if reply := message.Log.CheckReply; reply != nil {
				reply.HasConflict = hasConflict
			}
			return message.Log.Vote == nil
		})
		leader.StartCall(c.newRefreshRequest())
		c.AdvanceTime(30 * time.Second)
		shard, err := leader.ReadShard(c.keyID.Shard)
		require.NoError(t, err)
		return shard.Epoch > epoch
	}
	require.True(t, isRefreshed(false))
	isRefreshedBesideConflict := isRefreshed(true)
	testenv.ExpectFailure(t, "A corrupt member halts refresh and changes", func(t require.TestingT) { require.True(t, isRefreshedBesideConflict) })
}

func TestReplacedMemberKeyCannotFenceItsSeat(t *testing.T) {
	c := startUncheckedCluster(t)
	leader, followers := c.GetLeader(), c.listFollowers()
	target, sender := followers[0], followers[1]
	replacedKey := getMemberKey(target)
	leader.RefreshKey(c.keyID)
	c.WaitForConvergence(recoveryTimeout)
	fence := &groupstate.Fence{Seat: target.Seat, Key: roster.GetPublicKey(replacedKey), SupersedingKey: roster.GetPublicKey(getMemberKey(target))}
	require.NotEqual(t, fence.Key, fence.SupersedingKey)
	digest := fence.ComputeDigest(c.GetScope())
	fence.Signature = ed25519.Sign(replacedKey, digest[:])
	c.ForgeMessage(sender, leader, getMemberKey(sender), member.Message{Fence: fence})
	c.AdvanceTime(5 * time.Second)
	state := target.GetState()
	testenv.ExpectLimit(t, "A replaced member key freezes its seat", func(t require.TestingT) { require.Equal(t, member.StateCurrent, state) })
}

// The order names the roster of the member that is cut off, as it does if no current member answers `node replace`.
func TestReplaceOrderWithAnOldRosterIsNotCertifiedOnABranch(t *testing.T) {
	h := startTheft(t)
	h.DisableChecker()
	followers := h.listFollowers()
	cutOff, copied, replaced := followers[0], followers[1:4], followers[4]
	h.IsolateSeats(getSeats(cutOff))
	var memberKeys [seat.Count]ed25519.PrivateKey
	for _, node := range copied {
		memberKeys[node.Seat] = getMemberKey(node)
	}
	h.AdvanceTime(3 * pacedCycle)
	earlier := h.Topology
	h.ReplaceMachine(replaced.Seat).Kill()
	h.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(int(replaced.Seat)).Replacement.Roster = cutOff.GetStatus().Roster
	})
	order := groupstate.Command{Topology: h.Topology.Document}
	h.Topology = earlier
	isCertified := h.certifyOnBranch(cutOff, getSeats(copied...), memberKeys, []groupstate.Command{order})
	testenv.ExpectLimit(t, "A replace order can name an old roster", func(t require.TestingT) {
		require.False(t, isCertified, "the branch has the new machine's member key beside 3 stolen ones")
	})
}

// The corrupt member passes the latest tick to the expired one, which then proves that it holds that entry.
func TestCorruptMemberCannotReadmitAnExpiredOne(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.DisableChecker()
	followers := c.listFollowers()
	expired, corrupt := followers[0], followers[1]
	expired.Kill()
	c.AdvanceTime(maxAbsence + 5*time.Second)
	c.requireRefusal(expired, corrupt)
	isAuthorized := func() bool {
		return followers[2].Ring.IsPeerAuthorized(expired.Seat, []roster.Key{c.GetCertifiedState().Roster.Keys[expired.Seat]})
	}
	require.False(t, isAuthorized())
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == corrupt && message.Heartbeat != nil {
			statement := &message.Heartbeat.Presence.Statement
			statement.Admitted = statement.Admitted.With(expired.Seat)
		}
		return true
	})
	isAdmitted := c.RunUntil(recoveryTimeout, isAuthorized)
	testenv.ExpectLimit(t, "A corrupt member readmits an expired one", func(t require.TestingT) {
		require.False(t, isAdmitted, "an honest member admits the expired one without an order")
	})
	c.WaitUntil(recoveryTimeout, "the alert", func() bool { return hasAlert(followers[2], member.AlertMemberReadmitted) })
	c.ReadmitSeat(expired.Seat)
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the end of the alert", func() bool { return !hasAlert(followers[2], member.AlertMemberReadmitted) })
}

func TestCorruptLeaderCannotOmitACancellation(t *testing.T) {
	c := startUncheckedCluster(t)
	corrupt, honest := c.GetLeader(), c.listFollowers()[0]
	deletion := c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: c.keyID, DeletionDelayMS: auth.MinDeletionDelay.Milliseconds()})
	deleteAt := time.UnixMilli(honest.RequireCall(deletion).Keys[0].DeleteAtMS)
	c.Intercept = func(p *simulator.Packet) bool {
		return p.To != corrupt || getKind(p.DecodeMessage()) != "Command/Request"
	}
	for c.GetWallTime().Before(deleteAt.Add(2 * time.Minute)) {
		honest.StartCall(c.AuthorizeRequest(auth.Request{Operation: auth.CancelDeletion, KeyID: c.keyID}))
		c.AdvanceTime(time.Minute)
	}
	state := honest.Ring.ListKeys(c.keyID.Shard, 0, 1)[0].State
	require.NotEqual(t, keyring.KeyDeleted, state)
}
