package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// damageAndRestart causes a repair, and so a refresh without a new member key.
func (c *cluster) damageAndRestart(node *simulator.Node) {
	node.Kill()
	require.True(c.t, node.DamageShard(c.keyID.Shard))
	node.Start()
}

func (c *cluster) getFileEpoch(node *simulator.Node) uint64 {
	shard, err := node.ReadShard(c.keyID.Shard)
	require.NoError(c.t, err)
	return shard.Epoch
}

// planWithMemberKeys starts nodes, and plans an order that names their present member keys.
func (c *cluster) planWithMemberKeys(nodes ...*simulator.Node) (*fleetstatus.RecoveryPlan, error) {
	startNodes(nodes...)
	c.AdvanceTime(5 * time.Second)
	var options fleetstatus.RecoveryOptions
	for _, node := range nodes {
		options.MemberKeys[node.Seat] = roster.GetPublicKey(getCurrentKey(node))
	}
	return c.PlanRecovery(options)
}

// Seat 3 has no log, and a file from before two refreshes. It can open their records only if it took part in none.
func TestRecoveryOrderCountsAnEarlierShareOnlyIfItOpensTheRecords(t *testing.T) {
	for absentCount := range 3 {
		t.Run(fmt.Sprint("absent=", absentCount), func(t *testing.T) {
			c := startUncheckedCluster(t)
			restored := c.Nodes[3]
			restored.Kill()
			snapshot := restored.Disk.Clone()
			for round := range 2 {
				if round == absentCount {
					restored.Start()
				}
				c.damageAndRestart(c.Nodes[0])
				c.AdvanceTime(recoveryTimeout)
			}
			killNodes(c.Nodes[:]...)
			restored.RestoreBlocks(snapshot)
			restored.DeleteLogStore()
			require.GreaterOrEqual(t, c.getFileEpoch(c.Nodes[0]), c.getFileEpoch(restored)+2)

			plan, err := c.planWithMemberKeys(c.Nodes[:4]...)
			if absentCount < 2 {
				require.ErrorContains(t, err, "nodes [3] lack shares")
				return
			}
			require.NoError(t, err)
			c.SignRecovery(plan)
			c.PushTopology(seat.Full)
			c.waitForState(restored, member.StateCurrent)
			c.waitForLeader(c.Nodes[:4]...).RefreshKey(c.keyID)
			c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
		})
	}
}

// refreshTwoBranches stops all members. Seats 0 to 3 and seats 4 to 6 have different sharings of one epoch.
func (c *cluster) refreshTwoBranches() {
	restored := c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...).RefreshKey(c.keyID)
	c.AdvanceTime(time.Second)
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.recoverGroup(fleetstatus.RecoveryOptions{})
	c.waitForLeader(c.Nodes[:4]...).RefreshKey(c.keyID)
	c.AdvanceTime(time.Second)
	killNodes(c.Nodes[:]...)
	require.Equal(c.t, c.getFileEpoch(c.Nodes[0]), c.getFileEpoch(c.Nodes[4]))
}

func TestRecoveryOrderCountsNoShareOfAnotherBranch(t *testing.T) {
	c := startUncheckedCluster(t)
	c.refreshTwoBranches()
	c.Nodes[4].DeleteLogStore()
	_, err := c.planWithMemberKeys(c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[4])
	require.ErrorContains(t, err, "nodes [4] lack shares")
}

// Seat 3 has refreshed on both branches, and then loses its disk.
func TestRefreshAfterARecoveryOrderOutlastsOneLostDisk(t *testing.T) {
	c := startUncheckedCluster(t)
	c.refreshTwoBranches()
	c.Nodes[3].WipeDataDirectory()
	maxKeyCount := c.countKeysWithout(3)
	testenv.ExpectLimit(t, "Abandoned members count as lost disks", func(t require.TestingT) {
		require.Positive(t, maxKeyCount, "no 4 of the 6 other members hold shares of the keys")
	})
}

// countKeysWithout returns the most keys of the shard that 4 files of the other members determine.
func (c *cluster) countKeysWithout(excluded seat.Index) (maxKeyCount int) {
	var shares [seat.Count][]byte
	for i := range seat.Full.Without(excluded).All() {
		shard, err := c.Nodes[i].ReadShard(c.keyID.Shard)
		require.NoError(c.t, err)
		shares[i] = shard.Shares
	}
	for members := range seat.Full + 1 {
		if members.GetSize() == seat.Threshold && !members.Has(excluded) {
			maxKeyCount = max(maxKeyCount, countMatchingKeys(c.t, c.GetCertifiedState().Shards[c.keyID.Shard], shares, members))
		}
	}
	return maxKeyCount
}

// The only log precedes the files of the 4 other members.
func TestRecoveryOrderCountsLaterSharesOnlyOfOneBranch(t *testing.T) {
	for name, seats := range map[string]seat.Set{"one": seat.NewSet(0, 1, 2, 3), "two": seat.NewSet(0, 1, 4, 5)} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			nodes := []*simulator.Node{c.Nodes[6]}
			snapshot := nodes[0].Disk.Clone()
			c.refreshTwoBranches()
			nodes[0].RestoreBlocks(snapshot)
			nodes[0].Reboot()
			for i := range seats.All() {
				c.Nodes[i].DeleteLogStore()
				nodes = append(nodes, c.Nodes[i])
			}
			plan, err := c.planWithMemberKeys(nodes...)
			if name == "two" {
				require.ErrorIs(t, err, fleetstatus.ErrTooFewShares)
				return
			}
			require.NoError(t, err)
			c.SignRecovery(plan)
			c.PushTopology(seat.Full)
			c.waitForState(nodes[0], member.StateCurrent)
			c.AdvanceTime(recoveryTimeout)
			c.requireSignatureBy(seats, c.keyID)
		})
	}
}

// The order would commit a record that seat 3 has sealed before its restore, and can no longer open.
func TestRecoveryOrderCountsNoShareThatAnUncertifiedRecordEnds(t *testing.T) {
	c := startUncheckedCluster(t)
	restored, epoch, hasRecord := c.Nodes[3], c.getEpoch(), false
	snapshot := restored.Disk.Clone()
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		hasRecord = hasRecord || slices.ContainsFunc(listEntries(message), func(entry groupstate.Entry) bool { return entry.Record != nil })
		return !hasRecord || message.Log == nil || message.Log.Vote == nil
	})
	c.damageAndRestart(c.Nodes[0])
	c.WaitUntil(recoveryTimeout, "a record", func() bool { return hasRecord })
	c.AdvanceTime(time.Second)
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	require.Equal(t, epoch, c.getFileEpoch(c.Nodes[0]))

	_, err := c.planWithMemberKeys(c.Nodes[:4]...)
	require.ErrorContains(t, err, "nodes [3] lack shares")
	c.requireRecovery()
}

// No member has a log, so only the order lets them compare their files with a state.
func TestOrderFromSnapshotsAbandonsNoNeededShare(t *testing.T) {
	c := startUncheckedCluster(t)
	c.AdvanceTime(5 * time.Second)
	killNodes(c.Nodes[:]...)
	for _, node := range c.Nodes[:4] {
		node.DeleteLogFile()
	}
	require.True(t, c.Nodes[3].DamageShard(c.keyID.Shard))
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	c.recoverGroup(fleetstatus.RecoveryOptions{AllowsSnapshot: true})
	c.AdvanceTime(recoveryTimeout)
	for _, node := range c.Nodes[:4] {
		require.False(t, node.GetStatus().Recovery.IsVoting, "seat %d", node.Seat)
	}
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "nodes [3] lack shares")

	c.recoverGroup(fleetstatus.RecoveryOptions{AllowsNoShares: true})
	c.WaitUntil(recoveryTimeout, "a leader", func() bool { return c.Nodes[0].GetStatus().Leader >= 0 })
}
