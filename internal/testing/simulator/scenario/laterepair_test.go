package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The retained log updates the old shard file while its repair runs, as in seed 7403572 on 97e22008.
func TestLateRepairLeavesACurrentShardAlone(t *testing.T) {
	const responseDelay = 300 * time.Millisecond
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	restored, absent := followers[0], followers[1]
	backup := restored.Disk.Clone()
	c.GetLeader().CreateKeys(keyid.Ed25519, 1)
	c.WaitForConvergence(recoveryTimeout)
	// The group retains the record for the absent member.
	killNodes(restored, absent)
	require.NoError(t, c.GetLeader().RunCall(c.newRefreshRequest()).Err)
	restored.RestoreFiles(backup, simulator.DataDirectory)
	c.Intercept = func(p *simulator.Packet) bool {
		if m := p.DecodeMessage(); m.RepairResponse != nil || m.TransferResponse != nil {
			p.Delay += responseDelay
		}
		return true
	}
	restored.Start()
	c.waitForState(restored, member.StateCurrent)

	isRepairingAgain := false
	for range 10 * responseDelay / time.Millisecond {
		c.AdvanceTime(time.Millisecond)
		isRepairingAgain = isRepairingAgain || restored.GetState() == member.StateRepairing
	}
	require.False(t, isRepairingAgain)
	c.requireRecovery()
}
