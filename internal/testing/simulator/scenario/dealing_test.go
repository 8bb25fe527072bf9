package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// interceptResponses passes each exchange response of a corrupt member to alter, with its plan.
func (c *cluster) interceptResponses(corrupt *simulator.Node, alter func(*groupstate.Plan, *exchange.Response)) {
	plans := map[[16]byte]*groupstate.Plan{}
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if request := message.ExchangeRequest; request != nil && request.Plan != nil {
			plans[request.Attempt] = request.Plan
		}
		if response := message.ExchangeResponse; response != nil && p.From == corrupt && plans[response.Attempt] != nil {
			alter(plans[response.Attempt], response)
		}
		for _, entry := range listEntries(message) {
			if entry.Record != nil && entry.Record.Plan.Participants.Has(corrupt.Seat) {
				c.CountMark("record with the corrupt member")
			}
		}
		return true
	})
}

func TestCorruptDealingIsNeverAcknowledged(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	corrupt, receiver := followers[0], followers[1]
	dealCount := 0
	c.interceptResponses(corrupt, func(plan *groupstate.Plan, response *exchange.Response) {
		if response.Round != exchange.RoundDeal {
			return
		}
		target := receiver.Seat
		if !plan.Participants.Has(target) {
			target = leader.Seat
		}
		// The deals alternate between one that does not open and one with other contributions.
		if dealCount++; dealCount%2 == 0 {
			response.Deals[target][upke.Overhead] ^= 1
		} else {
			response.Deals[target] = c.SealRandomSeeds(adversary.PurposeDeal, plan, corrupt.Seat, target)
		}
	})
	for range 18 {
		leader.RequestEpoch(c.keyID)
	}
	require.GreaterOrEqual(t, dealCount, 2)
	require.Zero(t, c.Marks["record with the corrupt member"])
	require.Positive(t, c.Marks["log: refused to take part in an exchange"])

	// The exclusion of the corrupt member ends, and its next refresh clears the count of omissions.
	c.Intercept = nil
	c.AdvanceTime(recoveryTimeout)
	leader.RefreshKey(c.keyID)
	c.requireRecovery()
	c.requireEverySetSigns(c.keyID)
}

// With 4 participants, some seeds have just 2 holders, of which the corrupt member is one.
func TestOneParticipantCannotCorruptAbsentMembers(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	corrupt, absent := followers[0], followers[3:]
	killNodes(absent...)
	c.interceptResponses(corrupt, func(plan *groupstate.Plan, response *exchange.Response) {
		if response.Round != exchange.RoundSeal {
			return
		}
		for _, node := range absent {
			response.Seal.Ciphertexts[node.Seat] = c.SealRandomSeeds(adversary.PurposeSeeds, plan, corrupt.Seat, node.Seat)
		}
		digest := response.Seal.ComputeDigest(plan.ComputeDigest(c.GetScope()), corrupt.Seat, response.Commitments, nil)
		response.Seal.Signature = ed25519.Sign(getMemberKey(corrupt), digest[:])
	})
	for range 18 {
		leader.RefreshKey(c.keyID)
	}
	require.Positive(t, c.Marks["record with the corrupt member"])
	c.requireRecovery()
	require.Zero(t, c.Marks[markMissingShard])
	c.requireEverySetSigns(c.keyID)
}

func TestMemberThatAbandonsEveryAttemptCannotBlockRefresh(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, corrupt := c.GetLeader(), c.listFollowers()[0]
	var heartbeat member.Heartbeat
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == corrupt && p.To == leader && message.Heartbeat != nil {
			heartbeat = *message.Heartbeat
			return false
		}
		return p.From != corrupt || message.ExchangeResponse == nil || message.ExchangeResponse.Round == exchange.RoundInvite
	})
	// It also claims a restart more often than the leader retries.
	var claimRestart func()
	claimRestart = func() {
		heartbeat.BootID = c.Random.Uint64()
		c.ForgeMessage(corrupt, leader, getMemberKey(corrupt), member.Message{Heartbeat: &heartbeat})
		c.ScheduleTask(20*time.Millisecond, claimRestart)
	}
	c.ScheduleTask(2*heartbeatInterval, claimRestart)
	requireRefresh := func() {
		c.AdvanceTime(recoveryTimeout)
		// The reply would wait for the corrupt member, so the request comes as a command.
		epoch, sender, command := c.getEpoch(), c.listFollowers()[1], &groupstate.Command{Request: c.newRefreshRequest()}
		c.ForgeMessage(sender, c.GetLeader(), getMemberKey(sender), member.Message{Command: command})
		c.WaitUntil(3*time.Second, "the saved refresh", func() bool { return c.GetSavedEpoch(c.keyID.Shard) > epoch })
	}
	// The second request follows the end of the first exclusion.
	requireRefresh()
	requireRefresh()
	require.Equal(t, 2, c.Marks["log: an exchange failed"])
	// The third meets the change of leader that two omissions cause.
	requireRefresh()
}
