package scenario

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// stolenCopy is a member's disks and keystore. They contain the shares, update
// keys and member keys that its memory holds between exchanges.
type stolenCopy struct {
	machine    *simulator.Node
	memberKeys []ed25519.PrivateKey
	shards     []*shardstore.Shard
}

// theft is a group on its own refresh schedule, and a thief who records all traffic.
type theft struct {
	*cluster
	recorded *adversary.Transcript
	copies   []stolenCopy
	// observe, unless it is nil, sees each control message.
	observe func(*simulator.Packet, *member.Message)
}

func startTheft(t *testing.T) *theft { return startTheftWith(t, pacedSettings) }

func startTheftWith(t *testing.T, settings topology.Settings) *theft {
	h := &theft{}
	h.cluster, h.recorded = startRecordedCluster(t, settings, func(p *simulator.Packet, message *member.Message) {
		if h.observe != nil {
			h.observe(p, message)
		}
	})
	return h
}

func (h *theft) copyMember(node *simulator.Node) {
	stolen := stolenCopy{machine: node.CloneMachine()}
	current, pending := node.Keystore.GetMemberKeys()
	if stolen.memberKeys = append(stolen.memberKeys, current); pending != nil {
		stolen.memberKeys = append(stolen.memberKeys, pending)
	}
	for number := range h.GetCertifiedState().Shards {
		stored, err := stolen.machine.ReadShard(uint32(number))
		require.NoError(h.t, err)
		stolen.shards = append(stolen.shards, stored)
	}
	h.copies = append(h.copies, stolen)
}

// waitForNextEpoch returns when the test key's shard has a new epoch on every member.
func (h *theft) waitForNextEpoch() {
	epoch := h.getEpoch()
	h.WaitUntil(2*pacedCycle, "the next epoch", func() bool { return h.getEpoch() > epoch })
	h.WaitForConvergence(recoveryTimeout)
}

// waitForOffer returns when node has stored the update key for the next epoch of the test key's shard.
func (h *theft) waitForOffer(node *simulator.Node) {
	hasOffered := false
	h.observe = func(_ *simulator.Packet, message *member.Message) {
		request := message.ExchangeRequest
		hasOffered = hasOffered || request != nil && request.Round == exchange.RoundDeal &&
			request.Plan.Subject.Shard == h.keyID.Shard && request.Plan.Participants.Has(node.Seat)
	}
	require.True(h.t, h.RunUntil(2*pacedCycle, func() bool { return hasOffered }))
	h.observe = nil
}

func (h *theft) deriveSecrets(copies ...stolenCopy) *adversary.Adversary {
	thief := newAdversary(h.recorded)
	for _, stolen := range copies {
		for number, stored := range stolen.shards {
			thief.AddShard(stolen.machine.Seat, uint32(number), stored)
		}
	}
	thief.DeriveSecrets()
	return thief
}

// countRebuiltKeys counts the private keys, assigned or spare, that all copies and the transcript give.
func (h *theft) countRebuiltKeys() (count int) {
	thief := h.deriveSecrets(h.copies...)
	for number := range h.GetCertifiedState().Shards {
		count += thief.CountRebuiltKeys(uint32(number))
	}
	return count
}

// countRepairResponses asks every other member for the first round of a repair.
func (h *theft) countRepairResponses(sender *simulator.Node, memberKey ed25519.PrivateKey) (count int) {
	h.observe = func(_ *simulator.Packet, message *member.Message) {
		if message.RepairResponse != nil {
			count++
		}
	}
	for helper := range seat.Full.Without(sender.Seat).All() {
		session := repair.Session{
			Shard: h.keyID.Shard, Epoch: h.getEpoch(), Recipient: sender.Seat, RecipientKey: upke.GenerateKey().GetPublicKey(),
		}
		for i := helper; session.Helpers.GetSize() < seat.Threshold; i = (i + 1) % seat.Count {
			session.Helpers = session.Helpers.With(i).Without(sender.Seat)
		}
		h.ForgeMessage(sender, h.Nodes[helper], memberKey, member.Message{RepairRequest: &repair.Request{Round: repair.RoundKeys, Session: session}})
	}
	h.AdvanceTime(100 * time.Millisecond)
	h.observe = nil
	return count
}

func TestTheftOfOneMemberPerEpochRebuildsNoKey(t *testing.T) {
	// A copy from after the offer has the next update key, and so counts for one more epoch.
	for _, isAfterOffer := range []bool{false, true} {
		t.Run(fmt.Sprint("after the offer ", isAfterOffer), func(t *testing.T) {
			h := startTheft(t)
			h.waitForNextEpoch()
			firstEpoch := h.getEpoch()
			for _, node := range h.Nodes {
				if isAfterOffer {
					h.waitForOffer(node)
				}
				h.copyMember(node)
				require.Equal(t, firstEpoch+uint64(node.Seat), h.copies[node.Seat].shards[h.keyID.Shard].Epoch)
				h.waitForNextEpoch()
			}
			// After two more cycles no copy counts: its member keys and update keys are replaced.
			h.waitForNextEpoch()
			h.waitForNextEpoch()
			require.Zero(t, h.countRebuiltKeys())

			for _, stolen := range h.copies {
				expected := map[adversary.EpochID]bool{}
				if isAfterOffer {
					expected[adversary.EpochID{Shard: h.keyID.Shard, Epoch: stolen.shards[h.keyID.Shard].Epoch + 1}] = true
				}
				require.Equal(t, expected, h.deriveSecrets(stolen).Opened, "updates that the copy of seat %d opens", stolen.machine.Seat)
				for _, key := range stolen.memberKeys {
					require.NotContains(t, h.GetCertifiedState().Roster.Keys, roster.GetPublicKey(key))
					require.Zero(t, h.countRepairResponses(stolen.machine, key))
				}
			}
			require.Equal(t, seat.Count-1, h.countRepairResponses(h.Nodes[0], getMemberKey(h.Nodes[0])), "a current member key obtains repair")
			h.requireCopiesStayAtTheirEpochs()
		})
	}
}

// requireCopiesStayAtTheirEpochs runs all copies as nodes, half of them with empty data directories.
func (h *theft) requireCopiesStayAtTheirEpochs() {
	h.observe = func(p *simulator.Packet, message *member.Message) {
		require.Nil(h.t, message.RepairResponse)
		// A copy has no quorum, so it describes its own state to the other copies.
		if response := message.TransferResponse; response != nil {
			require.NotSame(h.t, h.Nodes[p.From.Seat], p.From)
			require.Equal(h.t, rejoin.TransferSurvivingState, response.Request.Kind)
		}
	}
	for _, stolen := range h.copies {
		if stolen.machine.Seat%2 == 0 {
			stolen.machine.WipeDataDirectory()
		}
		stolen.machine.Start()
	}
	h.AdvanceTime(2 * pacedCycle)
	for _, stolen := range h.copies {
		for number, original := range stolen.shards {
			// An offered key that was copied opens one record.
			if stored, err := stolen.machine.ReadShard(uint32(number)); err == nil && original.OfferedKey == [32]byte{} {
				require.Equal(h.t, original.Epoch, stored.Epoch)
			} else if err == nil {
				require.LessOrEqual(h.t, stored.Epoch, original.Epoch+1)
			}
		}
	}
	require.Zero(h.t, h.Marks[markRejoin])
}

func TestTheftOfFourMembersInOneEpochRebuildsEveryKey(t *testing.T) {
	h := startTheft(t)
	h.waitForNextEpoch()
	for _, node := range h.Nodes[:seat.Threshold] {
		require.Zero(t, h.countRebuiltKeys())
		h.copyMember(node)
	}
	h.waitForNextEpoch()
	require.Equal(t, 2*h.Topology.Settings.ShardSize+1, h.countRebuiltKeys(), "one shard per curve, and the group key")
}

// This is the threat model's "an absent member does not heal", and the control for the thief's use of records.
func TestCopyOfAnAbsentMemberOpensItsUpdatesUntilItReturns(t *testing.T) {
	h := startTheft(t)
	absent := h.listFollowers()[0]
	h.copyMember(absent)
	absent.Kill()
	firstEpoch := h.getEpoch()
	h.WaitUntil(4*pacedCycle, "3 epochs", func() bool { return h.getEpoch() == firstEpoch+3 })
	absent.Start()
	h.WaitForConvergence(recoveryTimeout)
	h.waitForNextEpoch()
	h.waitForNextEpoch()
	require.Equal(t, []uint64{firstEpoch, firstEpoch + 1, firstEpoch + 2, firstEpoch + 3}, h.deriveSecrets(h.copies...).ListEpochs(absent.Seat, h.keyID.Shard))
}
