package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Three new machines vote but hold no shares, so the log could apply a fourth replacement.
func TestLeaderKeepsTheFourthShareFromBeingReplaced(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.RepairRequest == nil })
	followers := c.listFollowers()
	for _, node := range followers[:3] {
		killNodes(c.ReplaceMachine(node.Seat))
		c.PushTopology(seat.Full)
		startNodes(c.Nodes[node.Seat])
		c.waitForState(c.Nodes[node.Seat], member.StateRepairing)
	}
	fourth := int(followers[3].Seat)
	c.UpdateTopology(func(next *topology.Topology) {
		next.GetMember(fourth).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	})
	c.PushTopology(seat.Full)
	c.AdvanceTime(5 * time.Second)
	require.Zero(t, c.GetCertifiedState().Roster.Serials[fourth])

	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(fourth).Replacement.IsWithdrawn = true })
	c.PushTopology(seat.Full)
	c.Intercept = nil
	c.requireRecovery()
}
