package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// copyAndHealMember copies node, including the file of shard nextShard, and then runs `key refresh` on every shard.
func (h *theft) copyAndHealMember(node *simulator.Node, nextShard uint32) {
	h.copyMember(node)
	stolen := &h.copies[len(h.copies)-1]
	if stored, err := stolen.machine.ReadShard(nextShard); err == nil {
		stolen.shards = append(stolen.shards, stored)
	}
	for _, key := range h.AcknowledgedKeys[:2] {
		node.RequireCall(h.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: key.ID}))
	}
	h.AdvanceTime(2 * time.Second)
	for _, key := range stolen.memberKeys {
		require.NotContains(h.t, h.GetCertifiedState().Roster.Keys, roster.GetPublicKey(key))
	}
	require.Less(h.t, slices.Max(h.deriveSecrets(*stolen).ListEpochs(node.Seat, h.keyID.Shard)), h.getEpoch())
}

func (h *theft) requireShardIsSecret(number uint32) {
	h.WaitUntil(recoveryTimeout, "the new shard", func() bool { return len(h.GetCertifiedState().Shards) > int(number) })
	h.WaitForConvergence(recoveryTimeout)
	shard := h.GetCertifiedState().Shards[number]
	require.Zero(h.t, h.deriveSecrets(h.copies...).CountRebuiltKeys(number), "private keys rebuilt, of %d in shard %d", shard.SlotCount, number)
}

func TestOffersOfAFailedKeyGenerationHeal(t *testing.T) {
	h := startTheftWith(t, onDemandSettings)
	followers, nextShard := h.listFollowers(), uint32(len(h.GetCertifiedState().Shards))
	crashed := followers[5]
	h.observe = func(_ *simulator.Packet, message *member.Message) {
		if request := message.ExchangeRequest; request != nil && request.Plan != nil && request.Plan.Subject.IsKeygen() {
			crashed.Kill()
		}
	}
	followers[0].CreateKeys(keyid.Ed25519, 3)
	h.AdvanceTime(15 * time.Second)
	h.observe = nil
	require.False(t, crashed.IsRunning())
	require.Len(t, h.GetCertifiedState().Shards, int(nextShard))
	for _, node := range followers[:4] {
		h.copyAndHealMember(node, nextShard)
	}
	crashed.Start()
	h.requireShardIsSecret(nextShard)
}

func TestOffersThatALeaderSolicitsEarlyHeal(t *testing.T) {
	for name, sendsInvitation := range map[string]bool{"control": false, "invitation": true} {
		t.Run(name, func(t *testing.T) {
			h := startTheftWith(t, onDemandSettings)
			leader, followers, nextShard := h.GetLeader(), h.listFollowers(), uint32(len(h.GetCertifiedState().Shards))
			for _, node := range followers {
				if sendsInvitation {
					subject := h.GetCertifiedState().GetKeygenSubject(curve.Secp256k1, 1)
					h.ForgeMessage(leader, node, getMemberKey(leader), member.Message{ExchangeRequest: &exchange.Request{Round: exchange.RoundInvite, Attempt: [16]byte{1}, Subject: &subject}})
				}
			}
			h.AdvanceTime(time.Second)
			leader.RefreshKey(h.keyID)
			for _, node := range followers[:4] {
				h.copyAndHealMember(node, nextShard)
				node.Reboot()
				node.Start()
				h.WaitForConvergence(recoveryTimeout)
			}
			for _, node := range h.Nodes {
				require.Empty(t, node.GetStatus().Alerts)
			}
			followers[0].CreateKeys(keyid.Ed25519, 3)
			h.requireShardIsSecret(nextShard)
		})
	}
}

// The leader solicits the offers for the next refresh right after the last one.
func TestRefreshUsesNoOfferThatIsOlderThanItsMemberKey(t *testing.T) {
	c := startCluster(t, pacedSettings)
	target, epoch := c.listFollowers()[0], c.getEpoch()
	var offers []upke.PublicKey
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		if response := message.ExchangeResponse; response != nil && p.From == target && response.Offer != (upke.PublicKey{}) {
			offers = append(offers, response.Offer)
		}
		return message.ExchangeRequest != nil && message.ExchangeRequest.Attempt[1] != 0
	})
	solicitOffer := func(attempt byte) {
		subject := c.GetCertifiedState().GetSubject(c.keyID.Shard)
		request := &exchange.Request{Round: exchange.RoundInvite, Attempt: [16]byte{attempt}, Subject: &subject}
		c.ForgeMessage(c.GetLeader(), target, getMemberKey(c.GetLeader()), member.Message{ExchangeRequest: request})
		c.AdvanceTime(50 * time.Millisecond)
	}
	solicitOffer(1)
	memberKey := c.GetCertifiedState().Roster.Keys[target.Seat]
	c.WaitUntil(recoveryTimeout, "the rotation", func() bool { return target.GetStatus().Roster.Keys[target.Seat] != memberKey })
	c.AdvanceTime(50 * time.Millisecond)
	solicitOffer(2)
	require.Equal(t, epoch, c.getEpoch())
	require.Len(t, offers, 2)
	require.NotEqual(t, offers[0], offers[1])
}

// A copy of the omitted member opens that record with the standing key, and so would count for a second cycle.
func TestRefreshThatOmitsALiveMemberIsRepeated(t *testing.T) {
	for _, isLeaderCorrupt := range []bool{false, true} {
		t.Run(fmt.Sprint("corrupt leader ", isLeaderCorrupt), func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			c.AdvanceTime(recoveryTimeout)
			leader, target, epoch := c.GetLeader(), c.listFollowers()[0], c.getEpoch()
			var participants seat.Set
			c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
				for _, entry := range listEntries(message) {
					if entry.Record != nil {
						participants = entry.Record.Plan.Participants
					}
				}
				if message.ExchangeRequest == nil || p.From != leader {
					return false
				}
				return c.getEpoch() == epoch && p.To == target || c.getEpoch() > epoch && isLeaderCorrupt
			})
			demand := &refresh.Demand{Shard: c.keyID.Shard, Epoch: epoch}
			c.ForgeMessage(target, leader, getMemberKey(target), member.Message{RefreshDemand: demand})
			c.WaitUntil(recoveryTimeout, "the refresh", func() bool { return c.getEpoch() > epoch })
			require.Equal(t, seat.Full.Without(target.Seat), participants)
			c.WaitUntil(supervisionTimeout, "the repetition", func() bool { return c.getEpoch() > epoch+1 })
			require.Equal(t, seat.Full, participants)
			require.Equal(t, isLeaderCorrupt, c.GetLeader() != leader)
			c.AdvanceTime(supervisionTimeout)
			require.Equal(t, epoch+2, c.getEpoch())
		})
	}
}

// A repaired member is not current until the log has its update key, which the leader decides.
func TestLeaderThatKeepsAMemberUnregisteredAndOmitsItIsReplaced(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, target := c.GetLeader(), c.listFollowers()[0]
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.To == leader && message.Command != nil && message.Command.Repaired != nil || p.From == leader && p.To == target && message.ExchangeRequest != nil
	})
	target.WipeDataDirectory()
	target.Start()
	c.AdvanceTime(recoveryTimeout)
	require.Equal(t, member.StateRepairing, target.GetState())
	demand := &refresh.Demand{Shard: c.keyID.Shard, Epoch: c.getEpoch()}
	c.ForgeMessage(target, leader, getMemberKey(target), member.Message{RefreshDemand: demand})
	c.WaitUntil(supervisionTimeout, "another leader", func() bool { return c.GetLeader() != nil && c.GetLeader() != leader })
	c.waitForState(target, member.StateCurrent)
}

// A leader can make a member report StateCatchingUp again and again, by the timing of its entries.
func TestLeaderThatDropsRotationsOfALaggingMemberIsReplaced(t *testing.T) {
	c := startCluster(t, pacedSettings)
	leader, target := c.GetLeader(), c.listFollowers()[0]
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == target && message.Heartbeat != nil {
			message.Heartbeat.State = member.StateCatchingUp
		}
		return p.From != target || p.To != leader || message.Command == nil || message.Command.Rotation == nil
	})
	c.WaitUntil(supervisionTimeout, "another leader", func() bool { return c.GetLeader() != nil && c.GetLeader() != leader })
}

func TestStalledRotationRaisesAnAlertWithoutAQuorum(t *testing.T) {
	c := startCluster(t, pacedSettings)
	killNodes(c.Nodes[3:]...)
	c.WaitUntil(supervisionTimeout, "the alert", func() bool { return hasAlert(c.Nodes[0], member.AlertMemberOmitted) })
	c.requireRecovery()
	require.False(t, hasAlert(c.Nodes[0], member.AlertMemberOmitted))
}
