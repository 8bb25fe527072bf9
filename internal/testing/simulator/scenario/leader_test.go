package scenario

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// supervisionTimeout bounds the time in which the followers replace a leader that omits something.
const supervisionTimeout = time.Minute

// A corrupt leader commits one log on 3 members and another on the other 3, and
// adds the fourth signature to both. No link fails. Package grouplog explores more schedules.
func TestCorruptLeaderCannotCertifyTwoLogs(t *testing.T) {
	for _, lengths := range [][2]int{{1, 1}, {1, 2}, {3, 1}} {
		for _, delay := range []time.Duration{0, 30 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint("lengths ", lengths, " delay ", delay), func(t *testing.T) { runFork(t, lengths, delay) })
		}
	}
}

func runFork(t *testing.T, lengths [2]int, secondDelay time.Duration) {
	c := startCluster(t, onDemandSettings)
	// The checker learns entries from honest leaders only.
	c.DisableChecker()
	corrupt, followers := c.GetLeader(), c.listFollowers()
	key, status := getMemberKey(corrupt), corrupt.GetStatus()
	corrupt.Kill()

	signed := map[roster.Position]bool{}
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if log := message.Log; log != nil && log.Vote != nil && p.To.Seat != corrupt.Seat {
			signed[log.Vote.Position] = true
			digest := log.Vote.Position.ComputeDigest(c.GetScope())
			vote := &grouplog.Vote{Position: log.Vote.Position, Signature: ed25519.Sign(key, digest[:])}
			c.ForgeMessage(corrupt, p.From, key, member.Message{Log: &grouplog.Message{Vote: vote}})
		}
		return true
	})
	// Both logs assign the same slot, one to BIP-340 and one to ECDSA.
	for side, scheme := range []keyid.Scheme{keyid.BIP340, keyid.ECDSA} {
		entries := make([]grouplog.Entry, lengths[side])
		for i := range entries {
			entries[i].Term = status.Term
		}
		entries[0].Data = groupstate.EncodeEntry(nil, []groupstate.Command{{Request: c.newCreateRequest(scheme, 1)}})
		for _, node := range followers[3*side:][:3] {
			c.ForgeMessage(corrupt, node, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
				Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex,
				Entries: entries, Commit: status.CertifiedIndex + uint64(len(entries)),
			}}})
		}
		c.AdvanceTime(secondDelay)
	}
	c.AdvanceTime(5 * time.Second)

	schemes, alertCount := map[keyid.Scheme]int{}, 0
	for _, node := range followers {
		if keys := node.Ring.ListKeys(c.AcknowledgedKeys[1].ID.Shard, 1, 1); len(keys) > 0 {
			schemes[keys[0].ID.Scheme]++
		}
		if hasAlert(node, member.AlertLogConflict) {
			alertCount++
		}
	}
	require.NotEmpty(t, signed)
	require.LessOrEqual(t, len(schemes), 1, "both logs were applied")
	if schemes[keyid.BIP340]+schemes[keyid.ECDSA] < len(followers) {
		require.Positive(t, alertCount, "the log has halted without an alert")
	}
	require.Equal(t, c.getEpoch(), followers[0].RequireSignature(c.keyID).Epoch)
}

// requireLeaderChange lets the leader drop the messages that isDropped selects,
// and requires the alert and another leader.
func (c *cluster) requireLeaderChange(alert member.AlertName, isDropped func(*simulator.Packet, *member.Message) bool) {
	corrupt, observer := c.GetLeader(), c.listFollowers()[1]
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From != corrupt && p.To != corrupt || c.GetLeader() != corrupt || !isDropped(p, message)
	})
	c.WaitUntil(supervisionTimeout, "the alert", func() bool { return hasAlert(observer, alert) })
	c.WaitUntil(supervisionTimeout, "another leader", func() bool { return c.GetLeader() != nil && c.GetLeader() != corrupt })
	c.WaitForConvergence(supervisionTimeout)
	require.NotEqual(c.t, corrupt, c.GetLeader())
}

func TestLeaderThatOmitsALiveMemberIsReplaced(t *testing.T) {
	for _, isOneShard := range []bool{false, true} {
		t.Run(fmt.Sprint("from one shard only ", isOneShard), func(t *testing.T) {
			c := startCluster(t, pacedSettings)
			target := c.listFollowers()[0]
			c.requireLeaderChange(member.AlertMemberOmitted, func(p *simulator.Packet, message *member.Message) bool {
				request := message.ExchangeRequest
				return p.To == target && request != nil && request.Subject != nil && (!isOneShard || request.Subject.Shard == c.keyID.Shard)
			})

			// A participant's next update key does not follow from its standing key.
			epoch, hasRecord, hasOffered := c.getEpoch(), false, false
			c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
				for _, entry := range listEntries(message) {
					if record := entry.Record; record != nil && record.Plan.Subject.Shard == c.keyID.Shard {
						hasRecord = true
						hasOffered = record.Plan.Participants.Has(target.Seat) && record.Plan.Offers[record.Plan.GetRank(target.Seat)] != upke.PublicKey{}
					}
				}
				return true
			})
			c.WaitUntil(2*pacedCycle, "the next epoch", func() bool { return hasRecord && c.getEpoch() > epoch })
			require.True(t, hasOffered)
		})
	}
}

func TestLeaderThatDropsReportsIsReplacedBeforeTheMemberExpires(t *testing.T) {
	c := startCluster(t, simulatorSettings)
	target := c.listFollowers()[0]
	c.requireLeaderChange(member.AlertMemberOmitted, func(p *simulator.Packet, message *member.Message) bool {
		return p.From == target && message.Report != nil
	})
	require.Zero(t, c.Marks[markExpiry])
}

func TestLeaderThatDropsRotationsIsReplaced(t *testing.T) {
	c := startCluster(t, pacedSettings)
	target := c.listFollowers()[0]
	stolenKey := roster.GetPublicKey(getMemberKey(target))
	c.requireLeaderChange(member.AlertMemberOmitted, func(p *simulator.Packet, message *member.Message) bool {
		return p.From == target && message.Command != nil && message.Command.Rotation != nil
	})
	require.NotEqual(t, stolenKey, c.GetCertifiedState().Roster.Keys[target.Seat])
}

func TestLeaderThatSkipsOneShardIsReplaced(t *testing.T) {
	c := startCluster(t, pacedSettings)
	epoch := c.getEpoch()
	c.requireLeaderChange(member.AlertRefreshOverdue, func(_ *simulator.Packet, message *member.Message) bool {
		// Without the plan the participants refuse at once, so the other shard keeps its pace.
		if request := message.ExchangeRequest; request != nil && request.Plan != nil && request.Plan.Subject.Shard == c.keyID.Shard {
			request.Plan = nil
		}
		return false
	})
	require.Greater(t, c.getEpoch(), epoch)
}

// A member that cannot reach its peers' terms could never vote again.
func TestCorruptPeerCannotSeparateTheTerms(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	corrupt, honest := c.GetLeader(), c.listFollowers()
	key, firstTerm := getMemberKey(corrupt), corrupt.GetStatus().Term
	corrupt.Kill()
	for i, node := range honest {
		// Each member gets another number of steps of each size.
		for step := uint64(1) << 62; step > 0; step >>= 2 {
			for range 2*i + 1 {
				heartbeat := &grouplog.RaftMessage{Type: raftpb.MsgHeartbeat, Term: node.GetStatus().Term + step}
				c.ForgeMessage(corrupt, node, key, member.Message{Log: &grouplog.Message{Raft: heartbeat}})
				c.AdvanceTime(3 * time.Millisecond)
			}
		}
		require.Greater(t, node.GetStatus().Term, firstTerm+1<<20)
	}
	c.waitForLeader(honest...).RefreshKey(c.keyID)
	c.requireRecovery()
}

// The member hears its peers throughout, so only it counts the refresh as an omission.
func TestRefreshIsRepeatedForAMemberThatItsPeersDidNotHear(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.AdvanceTime(recoveryTimeout)
	leader, target := c.GetLeader(), c.listFollowers()[0]
	c.Intercept = func(p *simulator.Packet) bool { return p.From != target }
	c.AdvanceTime(2 * time.Second)
	epoch := leader.AdvanceEpoch(c.keyID)
	c.Intercept = nil
	require.False(t, c.RunUntil(supervisionTimeout, func() bool { return hasAlert(target, member.AlertMemberOmitted) }))
	require.Equal(t, epoch+1, c.getEpoch())
}
