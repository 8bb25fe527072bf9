package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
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
