package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

// Seat 3 has signed both branches, and no log has its new machine.
func TestEvenForkBesideANewMachineEndsByTheRunbook(t *testing.T) {
	c := startUncheckedCluster(t)
	c.restoreBesideStaleMembers()
	c.recoverGroup(fleetstatus.RecoveryOptions{})
	c.waitForLeader(c.Nodes[:4]...).RequireSignature(c.keyID)
	c.AdvanceTime(time.Second)
	killNodes(c.Nodes[:]...)
	c.ReplaceMachine(3).Kill()
	startNodes(c.Nodes[:]...)
	c.PushTopology(seat.Full)
	c.AdvanceTime(recoveryTimeout)
	require.Contains(t, c.Nodes[0].GetStatus().Remedy, "stop nodes [4 5 6]")
	killNodes(c.Nodes[4:]...)
	c.AdvanceTime(5 * time.Second)
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "only nodes [0 1 2]")

	for _, node := range c.Nodes[4:] {
		node.DeleteLogStore()
		node.Start()
	}
	c.AdvanceTime(5 * time.Second)
	c.recoverGroup(fleetstatus.RecoveryOptions{})
	c.waitForLeader(c.Nodes[:]...)
	c.waitForState(c.Nodes[3], member.StateCurrent)
	c.requireSignatureBy(seat.NewSet(0, 3, 4, 5), c.keyID)
}

// Seat 3 refreshes with seats 4 to 6, is restored, continues with seats 0 to 2 by an order, and is restored again. The abandoned branch is the longer one.
func TestLaterFilesOfAnotherBranchBlockNoRecovery(t *testing.T) {
	c := startUncheckedCluster(t)
	restored := c.Nodes[3]
	restoreDisk := func(snapshot *memfs.FS) {
		killNodes(c.Nodes[:]...)
		restored.RestoreBlocks(snapshot)
		restored.Reboot()
	}
	appendEntries := func(count int) {
		for range count {
			restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
		}
	}
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...).AdvanceEpoch(c.keyID)
	appendEntries(20)
	c.AdvanceTime(time.Second)
	restoreDisk(snapshot)
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.abandonSeats(4, 5, 6)
	c.waitForLeader(c.Nodes[:4]...)
	appendEntries(8)
	restoreDisk(restored.Disk.Clone())
	startNodes(c.Nodes[:]...)
	c.PushTopology(seat.Full)
	c.AdvanceTime(recoveryTimeout)

	require.Contains(t, restored.GetStatus().Remedy, recoveryRemedy)
	c.abandonSeats(4, 5, 6)
	c.waitForState(restored, member.StateCurrent)
	c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
}
