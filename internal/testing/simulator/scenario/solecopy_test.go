package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestLostGroupFollowsAnAcceptedCopyWithoutRosterLinks(t *testing.T) {
	c := startUncheckedCluster(t)
	c.AdvanceTime(snapshotDelay)
	former, options := c.replaceAllMachines()
	holder := c.Nodes[2]
	holder.RestoreFiles(former.Disk.Clone(), simulator.ChunkDirectory)
	removeChunk(t, holder, readSnapshotPointer(t, holder).Links[0])
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(3 * time.Second)
	options.AllowsUnsigned = true
	c.recoverLostGroup(options)
	require.True(t, c.Topology.Groups[0].Recovery.AllowsUnsigned, "the approvers must see that the order trusts the holder")

	c.AdvanceTime(snapshotDelay)
	// A member that loses its log afterwards rejoins once the checkpoint has moved to the recovered roster.
	c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].Checkpoint = holder.GetStatus().Roster })
	c.PushTopology(seat.Full)
	wiped := c.Nodes[0]
	wiped.WipeDataDirectory()
	wiped.Start()
	c.waitForState(wiped, member.StateRepairing)
}

// A corrupt holder can claim a later index and missing links.
func TestCopyWithoutRosterLinksOverridesNoVerifiableCopy(t *testing.T) {
	c := startUncheckedCluster(t)
	c.AdvanceTime(snapshotDelay)
	earlier := c.Nodes[0].Disk.Clone()
	c.Nodes[0].RefreshKey(c.keyID)
	c.AdvanceTime(snapshotDelay)
	former, options := c.replaceAllMachines()
	c.Nodes[0].RestoreFiles(earlier, simulator.ChunkDirectory)
	holder := c.Nodes[2]
	holder.RestoreFiles(former.Disk.Clone(), simulator.ChunkDirectory)
	removeChunk(t, holder, readSnapshotPointer(t, holder).Links[0])
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(3 * time.Second)
	options.AllowsUnsigned = true
	plan, err := c.PlanRecovery(options)
	require.NoError(t, err)
	require.Equal(t, holder.GetStatus().Recovery.Snapshot, plan.Order.State)
	require.Zero(t, plan.Order.EarlierCheckpoint)
}
