package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// startFromOldCopy starts 7 new machines, of which the returned one has a copy that is older than maxAbsence.
func startFromOldCopy(t *testing.T) (c *cluster, holder *simulator.Node, options fleetstatus.RecoveryOptions) {
	c = startCluster(t, expirySettings)
	c.DisableChecker()
	c.AdvanceTime(snapshotDelay)
	former, options := c.replaceAllMachines()
	c.AdvanceTime(2 * maxAbsence)
	c.Nodes[2].RestoreFiles(former.Disk.Clone(), simulator.ChunkDirectory)
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(3 * time.Second)
	return c, c.Nodes[2], options
}

func TestNewMachinesOfALostGroupAreAdmittedFromACopyBeyondMaxAbsence(t *testing.T) {
	c, _, options := startFromOldCopy(t)
	c.recoverLostGroup(options)
}

func TestRestartRenewsNoAdmissionByAKeyRecovery(t *testing.T) {
	for name, hasLaterOrder := range map[string]bool{"the order names the previous start": false, "a later order names another start": true} {
		t.Run(name, func(t *testing.T) {
			c, holder, options := startFromOldCopy(t)
			c.signLostGroupRecovery(options)
			// Three members cannot log the key recovery.
			killNodes(c.Nodes[3:]...)
			c.PushTopology(seat.Full)
			c.AdvanceTime(5 * time.Second)
			require.True(t, holder.GetStatus().Recovery.HasLog)
			require.False(t, hasAlert(holder, member.AlertMemberExpired))
			if hasLaterOrder {
				c.UpdateTopology(func(next *topology.Topology) {
					next.Groups[0].Recovery.Serial++
					next.Groups[0].Recovery.BootIDs[holder.Seat]++
				})
				c.PushTopology(seat.Full)
			}
			c.AdvanceTime(2 * maxAbsence)
			holder.Kill()
			holder.Start()
			c.AdvanceTime(5 * time.Second)
			require.Equal(t, member.StateExpired, holder.GetStatus().Seats[6].State)
		})
	}
}

func TestSeatThatMissedTheFirstTickIsAdmittedByASnapshot(t *testing.T) {
	c := newCluster(t, onDemandSettings)
	c.DisableChecker()
	startNodes(c.Nodes[:]...)
	for _, node := range c.Nodes[:6] {
		c.WaitUntil(recoveryTimeout, "the restart check", func() bool { return node.GetStatus().Recovery.IsVoting })
	}
	c.Nodes[6].Kill()
	c.WaitUntil(recoveryTimeout, "the first tick", func() bool { return c.GetCertifiedState().TickIndex != 0 })
	c.Nodes[6].Start()
	c.WaitForConvergence(recoveryTimeout)
	c.keyID = c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
	c.AdvanceTime(snapshotDelay)
	require.NotZero(t, c.readSignedState(c.Nodes[0]).Seats[6].BehindIndex, "the snapshot follows the second tick")
	c.restartWithoutLogs(c.Nodes[:]...)
	c.recoverFromSnapshots(c.Nodes[:]...)
}
