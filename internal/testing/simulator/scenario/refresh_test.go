package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// refreshKinds are the messages of a requested refresh. A heartbeat carries the acknowledgement.
var refreshKinds = []string{
	"Command/Request", "Command/Rotation", "Command/KeyOrigin",
	"ExchangeRequest/1", "ExchangeResponse/1", "ExchangeRequest/2", "ExchangeResponse/2", "ExchangeRequest/4",
	"ExchangeResponse/4", "Log/Raft/MsgApp", "Log/Raft/MsgAppResp", "Log/Vote", "Heartbeat",
}

// isRefreshMessage selects all messages, but only commands and entries while a request waits for member keys.
func (c *cluster) isRefreshMessage(message *member.Message) bool {
	running := seat.Full.Filter(func(i seat.Index) bool { return c.Nodes[i].IsRunning() })
	return running.Filter(c.GetCertifiedState().NeedsNewMemberKey) == 0 || message.Command != nil || len(listEntries(message)) > 0
}

// runRefreshUntilFault requests a refresh through a follower. Once the fault is
// injected, it calls afterFault, ends the fault and repeats the request.
func (c *cluster) runRefreshUntilFault(start func(), isInjected func() bool, afterFault func()) {
	request, epoch, follower := c.newRefreshRequest(), c.getEpoch(), c.listFollowers()[0]
	start()
	call := follower.StartCall(request)
	require.True(c.t, c.RunUntil(recoveryTimeout, func() bool { return call.IsDone || isInjected() }))
	if c.Intercept = nil; isInjected() {
		afterFault()
	}
	c.requireRecovery()
	saved := follower.RequireCall(request).Keys[0].Epoch
	require.Greater(c.t, saved, epoch)
	require.GreaterOrEqual(c.t, follower.RequireSignature(c.keyID).Epoch, saved)
	c.WaitForConvergence(recoveryTimeout)
}

// The checker requires one share per seat and epoch, on one polynomial through the public key.
func TestRefreshSurvivesPowerLossAtEveryMessage(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	fault := messageFault{isCounted: c.isRefreshMessage, expectedKinds: refreshKinds, inject: func(p *simulator.Packet) bool {
		// The message is still delivered, so the receiver acts on the word of a process that has ended.
		p.From.CutPower()
		return true
	}}
	c.injectAtEachMessage(fault, func(start func(), isInjected func() bool) {
		c.runRefreshUntilFault(start, isInjected, func() { c.AdvanceTime(20 * time.Millisecond) })
	})
	require.Greater(t, c.Marks["log: new leader"], 2*seat.Count)
}

func TestRefreshSurvivesTwoLeadersAtEveryMessage(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	var minority, majority []*simulator.Node
	fault := messageFault{isCounted: c.isRefreshMessage, expectedKinds: refreshKinds, inject: func(*simulator.Packet) bool {
		c.IsolateSeats(getSeats(minority...))
		return true
	}}
	c.injectAtEachMessage(fault, func(start func(), isInjected func() bool) {
		leader, followers := c.GetLeader(), c.listFollowers()
		c.Random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		minority, majority = append([]*simulator.Node{leader}, followers[:2]...), followers[2:]
		c.runRefreshUntilFault(start, isInjected, func() {
			// The second leader runs its own refresh, and meets the first at a random point of it.
			secondLeader := c.waitForLeader(majority...)
			if leader.GetStatus().Leader == int(leader.Seat) {
				c.CountMark("two leaders")
			}
			secondLeader.StartCall(c.newRefreshRequest())
			c.AdvanceTime(c.DrawDuration(0, 25*time.Millisecond))
		})
	})
	require.Positive(t, c.Marks["two leaders"])
	if faultStride == 1 {
		require.Positive(t, c.Marks["entry of an earlier leader overwritten"])
	}
}

// A record of an earlier attempt may still commit, and is sealed to the keys offered for it.
func TestRetriedRefreshOffersTheSameUpdateKey(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	var offers [seat.Count]map[upke.PublicKey]bool
	for i := range offers {
		offers[i] = map[upke.PublicKey]bool{}
	}
	attempts, areSealsDropped := map[[16]byte]bool{}, true
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		if request := message.ExchangeRequest; request != nil && request.Plan != nil && request.Plan.Subject.Shard == c.keyID.Shard {
			attempts[request.Attempt] = true
			for i := range request.Plan.Participants.All() {
				offers[i][request.Plan.Offers[request.Plan.GetRank(i)]] = true
			}
		}
		response := message.ExchangeResponse
		return response == nil || response.Round != exchange.RoundSeal || !areSealsDropped
	})
	follower, epoch := c.listFollowers()[0], c.getEpoch()
	follower.StartCall(c.newRefreshRequest())
	c.WaitUntil(recoveryTimeout, "a second attempt", func() bool { return len(attempts) >= 2 })
	for _, node := range c.Nodes {
		node.CutPower()
		node.Start()
	}
	areSealsDropped = false
	c.WaitUntil(recoveryTimeout, "the refresh", func() bool { return c.getEpoch() > epoch })
	require.GreaterOrEqual(t, len(attempts), 3)
	require.Equal(t, epoch+1, c.getEpoch())
	for i := range offers {
		require.Len(t, offers[i], 1, "seat %d", i)
	}

	c.WaitForConvergence(recoveryTimeout)
	follower = c.listFollowers()[0]
	follower.RefreshKey(c.keyID)
	require.Len(t, offers[follower.Seat], 2, "the next epoch needs a new key")
}

func TestKeyGenerationWaitsForAllSevenMembers(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, absent := c.GetLeader(), c.listFollowers()[0]
	absent.Kill()
	leader.CreateKeys(keyid.Ed25519, c.Topology.Settings.ShardSize-1)
	call := leader.RunCall(c.newCreateRequest(keyid.Ed25519, 1))
	require.Equal(t, apierror.NoCapacity, apierror.GetCode(call.Err))
	c.AdvanceTime(recoveryTimeout)
	require.Len(t, c.GetCertifiedState().Shards, 2)

	c.requireRecovery()
	require.EqualValues(t, 2, leader.CreateKeys(keyid.Ed25519, 1)[0].ID.Shard)
}

func (c *cluster) readShares(shard uint32) (shares [seat.Count][]byte) {
	for i, node := range c.Nodes {
		stored, err := node.ReadShard(shard)
		require.NoError(c.t, err)
		require.Equal(c.t, c.GetCertifiedState().Shards[shard].Epoch, stored.Epoch)
		shares[i] = stored.Shares
	}
	return shares
}

// requireEverySetSigns signs with each key and each of the 35 sets.
func (c *cluster) requireEverySetSigns(ids ...keyid.ID) {
	c.t.Helper()
	for _, signers := range seat.ListSets(seat.Threshold) {
		for _, id := range ids {
			require.Equal(c.t, c.GetCertifiedState().Shards[id.Shard].Epoch, c.requireSignatureBy(signers, id))
		}
	}
}

func TestEverySetSignsAfterRefreshCatchUpAndRepair(t *testing.T) {
	settings := onDemandSettings
	settings.ShardSize = 16
	c := startCluster(t, settings)
	idsByPrefix := map[byte]keyid.ID{}
	for _, key := range c.Nodes[0].CreateKeys(keyid.BIP340, 12) {
		idsByPrefix[key.PublicKey[0]] = key.ID
	}
	require.Len(t, idsByPrefix, 2, "expected keys with even and odd Y")

	leader, followers := c.GetLeader(), c.listFollowers()
	killNodes(followers[:2]...)
	followers[2].WipeDataDirectory()
	for range 42 {
		leader.RefreshKey(c.keyID)
		leader.RefreshKey(idsByPrefix[2])
	}
	c.requireRecovery()
	c.AdvanceTime(recoveryTimeout)
	c.requireEverySetSigns(c.keyID, idsByPrefix[2], idsByPrefix[3])
}

func TestEveryShareChangesAndMixedEpochsRebuildNoKey(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for _, key := range c.AcknowledgedKeys {
		number := key.ID.Shard
		shard, before := c.GetCertifiedState().Shards[number], c.readShares(number)
		// countRebuiltKeys tries every set of 4 with every mixture of the two share vectors.
		countRebuiltKeys := func(after [seat.Count][]byte) (count int) {
			for _, members := range seat.ListSets(seat.Threshold) {
				for renewed := seat.Set(1); renewed < members; renewed++ {
					if renewed&^members != 0 {
						continue
					}
					mixed := before
					for i := range renewed.All() {
						mixed[i] = after[i]
					}
					count += countMatchingKeys(t, shard, mixed, members)
				}
			}
			return count
		}
		// Without a refresh in between, the same search finds every key: 35 sets and 14 mixtures.
		require.Equal(t, 35*14*shard.SlotCount, countRebuiltKeys(c.readShares(number)))

		leader := c.GetLeader()
		killNodes(c.listFollowers()[:3]...)
		leader.RefreshKey(key.ID)
		c.requireRecovery()
		after := c.readShares(number)
		require.NoError(t, sharingtest.VerifyShares(shard.Curve, after, shard.PublicKeys))
		for i := range seat.Full.All() {
			for offset := 0; offset < len(after[i]); offset += keyring.ShareSize {
				require.NotEqual(t, before[i][offset:][:keyring.ShareSize], after[i][offset:][:keyring.ShareSize])
			}
		}
		require.Zero(t, countRebuiltKeys(after))
	}
}

// The record is sealed to the member's offer, so a late invitation to another attempt must not replace that key.
func TestInvitationBetweenSealAndApplyCausesNoRepair(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, follower := c.GetLeader(), c.listFollowers()[0]
	var invitation simulator.Packet
	offerCount, hasSealed := 0, false
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if request := message.ExchangeRequest; request != nil && request.Round == exchange.RoundInvite && p.To == follower {
			invitation = *p
		}
		if response := message.ExchangeResponse; response != nil && p.From == follower && !response.IsRefusal {
			hasSealed = hasSealed || response.Round == exchange.RoundSeal
			if response.Round == exchange.RoundInvite {
				offerCount++
			}
		}
		return !hasSealed || p.To != follower
	})
	leader.RefreshKey(c.keyID)
	require.True(t, hasSealed)
	require.Equal(t, 1, offerCount)
	message := invitation.DecodeMessage()
	message.ExchangeRequest.Attempt[0]++
	invitation.SetMessage(message)
	c.DeliverPacket(invitation)
	c.WaitUntil(time.Second, "a second offer", func() bool { return offerCount == 2 })
	c.requireRecovery()
	require.Zero(t, c.Marks[markMissingShard])
}
