package scenario

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestLostGroupIsRecoveredFromACopyBeforeTheCheckpoint(t *testing.T) {
	for _, holderCount := range []int{1, 4, 6} {
		t.Run(strconv.Itoa(holderCount), func(t *testing.T) {
			c := startUncheckedCluster(t)
			c.AdvanceTime(snapshotDelay)
			disk := c.Nodes[0].Disk.Clone()
			c.moveCheckpoint()
			c.WaitForConvergence(recoveryTimeout)
			_, options := c.replaceAllMachines()
			for _, node := range c.Nodes[:holderCount] {
				node.RestoreFiles(disk, simulator.ChunkDirectory)
			}
			require.Less(t, readSnapshotPointer(t, c.Nodes[0]).Summary.RosterVersion, c.Topology.Groups[0].Checkpoint.Version)
			startNodes(c.Nodes[:]...)
			c.AdvanceTime(3 * time.Second)
			_, err := c.PlanRecovery(options)
			require.ErrorContains(t, err, "--allow-earlier-checkpoint")
			options.AllowsEarlierCheckpoint = true
			c.recoverLostGroup(options)
		})
	}
}
