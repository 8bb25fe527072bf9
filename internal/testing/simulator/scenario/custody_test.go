package scenario

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Three members lose their disks while their last heartbeats are fresh, or after the leader has proposed the replacement.
func TestWithdrawalReturnsTheFourthShare(t *testing.T) {
	for name, isProposed := range map[string]bool{"before the proposal": false, "after the proposal": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			followers := c.listFollowers()
			lost, former := followers[:3], c.ReplaceMachine(followers[3].Seat)
			former.Kill()
			hasEntry := false
			c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
				hasEntry = hasEntry || hasTopologyEntry(message)
				return !hasEntry || !getSeats(lost...).Has(p.From.Seat)
			})
			c.PushTopology(seat.Full)
			if isProposed {
				c.WaitUntil(time.Second, "the proposal", func() bool { return hasEntry })
			}
			for _, node := range lost {
				node.Kill()
				node.WipeDataDirectory()
			}
			c.AdvanceTime(6 * time.Second)
			require.Equal(t, isProposed, hasEntry)

			c.Intercept = nil
			c.WithdrawReplacement(former)
			c.PushTopology(seat.Full)
			startNodes(lost...)
			c.requireRecovery()
			require.Zero(t, c.GetCertifiedState().Roster.Serials[former.Seat])
		})
	}
}

// Two members are down. A third acknowledges the replacement and loses its disk before it signs, so 3 members have committed an entry that 4 cannot sign.
func TestWithdrawalDiscardsACommittedReplacementThatCannotBeCertified(t *testing.T) {
	for name, returnMembers := range map[string]func(c *cluster, lost []*simulator.Node){
		"empty disks": func(_ *cluster, lost []*simulator.Node) { startNodes(lost...) },
		"reboot": func(c *cluster, _ []*simulator.Node) {
			for _, node := range c.Nodes {
				node.Reboot()
			}
			startNodes(c.Nodes[:]...)
		},
		"dead machines": func(c *cluster, lost []*simulator.Node) {
			require.True(c.t, slices.ContainsFunc(c.Nodes[:], func(node *simulator.Node) bool {
				return node.Member != nil && strings.Contains(node.GetStatus().Remedy, fmt.Sprintf("`dilmun node declare-lost %d`", lost[2].Seat))
			}))
			setLost := func(isLost bool) {
				c.UpdateTopology(func(next *topology.Topology) {
					for _, node := range lost {
						next.GetMember(int(node.Seat)).Lost = isLost
					}
				})
				c.PushTopology(seat.Full)
				c.WaitUntil(recoveryTimeout, "the order's entry", c.IsTopologyLogged)
			}
			setLost(true)
			setLost(false)
			startNodes(lost...)
		},
		"new machines": func(c *cluster, lost []*simulator.Node) {
			for _, node := range lost {
				c.ReplaceMachine(node.Seat)
			}
			c.PushTopology(seat.Full)
			startNodes(c.Nodes[:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			lost, former := c.commitUnsignedReplacement()
			for _, node := range lost {
				node.WipeDataDirectory()
			}
			c.WithdrawReplacement(former)
			c.PushTopology(seat.Full)
			c.AdvanceTime(10 * time.Second)
			returnMembers(c, lost)
			c.requireRecovery()
			require.Zero(t, c.GetCertifiedState().Roster.Serials[former.Seat])
		})
	}
}

func TestWithdrawalAfterTheEmptiedMembersHaveReturned(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	lost, former := c.commitUnsignedReplacement()
	for _, node := range lost {
		node.WipeDataDirectory()
		node.Start()
	}
	c.AdvanceTime(10 * time.Second)
	c.WithdrawReplacement(former)
	c.PushTopology(seat.NewSet(former.Seat))
	c.requireRecovery()
	require.Zero(t, c.GetCertifiedState().Roster.Serials[former.Seat])
}

// A silent member may hold the certificate, so its absence must not discard the entry.
func TestWithdrawalKeepsACommittedReplacementWhileASignerIsSilent(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	lost, former := c.commitUnsignedReplacement()
	c.WithdrawReplacement(former)
	c.PushTopology(seat.Full)
	lost[0].WipeDataDirectory()
	lost[1].WipeDataDirectory()
	startNodes(lost[:2]...)
	c.AdvanceTime(20 * time.Second)
	lost[2].Start()
	c.WaitUntil(recoveryTimeout, "the replacement", func() bool { return c.GetCertifiedState().Roster.Serials[former.Seat] > 0 })
}

// commitUnsignedReplacement kills 3 followers. The last one has acknowledged the replacement of former, and has not signed it.
func (c *cluster) commitUnsignedReplacement() (killed []*simulator.Node, former *simulator.Node) {
	followers := c.listFollowers()
	killNodes(followers[:2]...)
	c.AdvanceTime(8 * time.Second)
	former = c.ReplaceMachine(followers[3].Seat)
	former.Kill()
	hasEntry, hasVote := false, false
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.To == followers[2] && hasEntry {
			return false
		}
		hasEntry = hasEntry || p.To == followers[2] && hasTopologyEntry(message)
		hasVote = hasVote || hasEntry && message.Log != nil && message.Log.Vote != nil
		return true
	})
	c.PushTopology(seat.Full)
	c.WaitUntil(5*time.Second, "the commit", func() bool { return hasVote })
	followers[2].Kill()
	c.Intercept = nil
	c.AdvanceTime(6 * time.Second)
	require.Zero(c.t, c.GetCertifiedState().Roster.Serials[former.Seat])
	return followers[:3], former
}

func hasTopologyEntry(message *member.Message) bool {
	return slices.ContainsFunc(listEntries(message), func(entry groupstate.Entry) bool {
		return len(entry.Commands) > 0 && len(entry.Commands[0].Topology) > 0
	})
}

func TestReplacementFollowsAReadOfTheOtherMembersFiles(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.AdvanceTime(10 * time.Second)
	followers := c.listFollowers()
	for _, node := range followers[:3] {
		require.True(t, node.DamageShard(c.keyID.Shard))
	}
	former := c.ReplaceMachine(followers[3].Seat)
	former.Kill()
	// The refresh that follows the entry would read the files too, so the entry is withheld.
	isProposed := false
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		isProposed = isProposed || hasTopologyEntry(message)
		return !isProposed
	})
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the proposal", func() bool { return isProposed })
	holders := seat.Full.Filter(func(i seat.Index) bool {
		_, err := c.Nodes[i].ReadShard(c.keyID.Shard)
		return err == nil
	})
	require.GreaterOrEqual(t, holders.GetSize(), seat.Threshold)
}

func TestRunningMembersRewriteDamagedFilesFromMemory(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for _, node := range c.Nodes[:4] {
		require.True(t, node.DamageShard(c.keyID.Shard))
		file, err := node.Disk.OpenFile(filepath.Join(simulator.KeystoreDirectory, keystore.FileName))
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 0)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
	}
	// The checker reads the disks as a restart would, which fails until they are rewritten.
	c.DisableChecker()
	c.AdvanceTime(70 * time.Second)
	killNodes(c.Nodes[:]...)
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(5 * time.Second)
	c.Nodes[0].RequireSignature(c.keyID)
}

func TestScrubReadsTheDeviceAndNotTheCache(t *testing.T) {
	for _, isKeystore := range []bool{false, true} {
		c := startUncheckedCluster(t)
		path := filepath.Join(simulator.ShardDirectory, shardstore.GetFileName(c.keyID.Shard))
		if isKeystore {
			path = filepath.Join(simulator.KeystoreDirectory, keystore.FileName)
		}
		for _, node := range c.Nodes[:4] {
			require.NoError(t, node.Disk.ZeroDurableBlocks(path))
		}
		c.AdvanceTime(70 * time.Second)
		for _, node := range c.Nodes[:4] {
			node.CutPower()
			_, err := node.ReadShard(c.keyID.Shard)
			require.NoError(t, err, path)
		}
	}
}

// The record is sealed to the offered update keys, which were in the removed files.
func TestRefreshCompletesAfterAllShardFilesWereRemovedBeforeItsRecord(t *testing.T) {
	c := startUncheckedCluster(t)
	isRemoved := false
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		if !isRemoved && slices.ContainsFunc(listEntries(message), func(entry groupstate.Entry) bool { return entry.Record != nil }) {
			isRemoved = true
			for _, node := range c.Nodes {
				require.NoError(t, node.Disk.Remove(filepath.Join(simulator.ShardDirectory, shardstore.GetFileName(c.keyID.Shard))))
			}
		}
		return true
	})
	c.GetLeader().AdvanceEpoch(c.keyID)
	require.True(t, isRemoved)
	c.Nodes[0].RequireSignature(c.keyID)
}

func TestCloseRewritesADamagedKeystore(t *testing.T) {
	c := startUncheckedCluster(t)
	node := c.Nodes[0]
	require.NoError(t, node.Disk.ZeroDurableBlocks(filepath.Join(simulator.KeystoreDirectory, keystore.FileName)))
	node.Member.Close()
	node.CutPower()
	_, err := node.ReadShard(c.keyID.Shard)
	require.NoError(t, err)
}

func TestMemberStopsWhenItsKeystoreIsRemoved(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	node := c.listFollowers()[0]
	c.DisableChecker()
	require.NoError(t, node.Disk.Remove(filepath.Join(simulator.KeystoreDirectory, keystore.FileName)))
	c.WaitUntil(2*time.Second, "the storage failure", func() bool { return node.Member == nil })
}

// The former machine lacks the last refresh, and the log grows enough for a compaction before it returns.
func TestFourthShareSignsAfterAForcedReplacementIsWithdrawn(t *testing.T) {
	c := startUncheckedCluster(t)
	c.Nodes[3].Kill()
	c.waitForLeader(slices.Concat(c.Nodes[:3], c.Nodes[4:])...).AdvanceEpoch(c.keyID)
	growLog := func() {
		for range 20 {
			c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
		}
		c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
	}
	growLog()
	killNodes(c.Nodes[4:]...)
	for _, node := range c.Nodes[4:] {
		require.True(t, node.DamageShard(c.keyID.Shard))
		node.Start()
		c.waitForState(node, member.StateRepairing)
	}
	c.DeclareLost(3)
	formerKey, former := c.GetCertifiedState().Roster.Keys[3], c.ReplaceMachine(3)
	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(3).Replacement.SkipsShareCheck = true })
	c.PushTopology(seat.Full)
	c.Nodes[3].Start()
	c.waitForState(c.Nodes[3], member.StateRepairing)
	growLog()

	c.Nodes[3].Kill()
	// This is the order of provision.Operator.ReverseReplacement.
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(3).Replacement = topology.Replacement{Serial: 2, MemberKey: formerKey, SkipsShareCheck: true}
	})
	c.PushTopology(seat.Full)
	c.Nodes[3] = former
	former.Start()
	c.AdvanceTime(recoveryTimeout)
	c.requireEqualEpochs(c.Nodes[:]...)
	c.Nodes[0].RequireSignature(c.keyID)
}

func TestStatusNamesTheWithdrawalOfAnUncertifiedReplacement(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	lost, former := c.commitUnsignedReplacement()
	for _, node := range lost {
		node.WipeDataDirectory()
		node.Start()
	}
	c.AdvanceTime(10 * time.Second)
	for _, node := range c.Nodes {
		if node.Seat != former.Seat && !slices.Contains(lost, node) {
			require.Contains(t, node.GetStatus().Remedy, fmt.Sprintf("`dilmun node replace %d --withdraw`", former.Seat))
		}
	}
}

// The third member that loses its shares signs the replacement, so the former machine has the fourth share of an applied order.
func TestRemediesReturnTheFourthShareAfterAPlainReplacement(t *testing.T) {
	for name, keepsLog := range map[string]bool{"signed after the withdrawal": true, "disk lost after the certificate": false} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			lost, former := c.commitUnsignedReplacement()
			formerKey, successor := c.GetCertifiedState().Roster.Keys[former.Seat], c.Nodes[former.Seat]
			if keepsLog {
				c.WithdrawReplacement(former)
				c.PushTopology(seat.Full)
			} else {
				c.Nodes[former.Seat] = former
				former.Start()
			}
			require.True(t, lost[2].DamageShard(c.keyID.Shard))
			lost[2].Start()
			c.WaitUntil(recoveryTimeout, "the replacement", func() bool { return c.GetCertifiedState().Roster.Serials[former.Seat] > 0 })
			c.AdvanceTime(2 * time.Second)
			emptied := lost[:2]
			if !keepsLog {
				lost[2].Kill()
				emptied = lost
			}
			for _, node := range emptied {
				node.WipeDataDirectory()
				node.Start()
			}
			c.AdvanceTime(12 * time.Second)
			if !keepsLog {
				require.Contains(t, lost[0].GetStatus().Remedy, fmt.Sprintf("stop nodes [%d]", former.Seat))
				former.Kill()
				c.Nodes[former.Seat], lost = successor, append(slices.Clone(lost), successor)
				successor.Start()
				c.AdvanceTime(12 * time.Second)
				c.recoverGroup(fleetstatus.RecoveryOptions{AllowsNoShares: true})
				c.AdvanceTime(12 * time.Second)
				successor.Kill()
				c.Nodes[former.Seat] = former
				former.Start()
				c.AdvanceTime(12 * time.Second)
			}
			for _, node := range []*simulator.Node{former, lost[0]} {
				require.Contains(t, node.GetStatus().Remedy, fmt.Sprintf("`dilmun node replace %d --withdraw`", former.Seat))
			}

			// These are the orders of provision.Operator.ReverseReplacement and ReadmitNode.
			c.UpdateTopology(func(next *topology.Topology) {
				next.GetMember(int(former.Seat)).Replacement = topology.Replacement{Serial: 2, MemberKey: formerKey, SkipsShareCheck: true}
			})
			c.PushTopology(seat.Full)
			c.AdvanceTime(recoveryTimeout)
			c.requireEqualEpochs(c.Nodes[:]...)
			lost[0].RequireSignature(c.keyID)
		})
	}
}
