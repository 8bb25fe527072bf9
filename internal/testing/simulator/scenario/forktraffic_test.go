package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// forkWithLongerBranch runs workload on both sides, and makes the branch of seat 0 or of seat 6 the longer one, which would otherwise depend on the leaders.
func (c *cluster) forkWithLongerBranch(longer *simulator.Node, workload func(honest *simulator.Node)) {
	run := func(honest *simulator.Node) {
		if workload(honest); honest == longer {
			for range 8 {
				honest.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
			}
		}
	}
	c.runOnBothSides(run, run)
	require.Greater(c.t, longer.GetStatus().CertifiedIndex, c.Nodes[6-longer.Seat].GetStatus().CertifiedIndex)
}

// joinBranches requires an alert and few Raft messages once the branches of a fork meet.
func (c *cluster) joinBranches(longer *simulator.Node) {
	c.forkWithLongerBranch(longer, func(honest *simulator.Node) {
		for range 3 {
			honest.RequireCall(c.newCreateRequest(keyid.Ed25519, 1))
		}
	})
	c.HealPartitions()
	c.AdvanceTime(3 * time.Second)
	for _, node := range c.Nodes {
		require.True(c.t, hasAlert(node, member.AlertLogConflict), "seat %d", node.Seat)
		require.NotRegexp(c.t, "^run `dilmun node replace", node.GetStatus().Remedy)
	}
	messageCount := 0
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		if message.Log != nil && message.Log.Raft != nil {
			messageCount++
		}
		return true
	})
	c.AdvanceTime(time.Second)
	require.Less(c.t, messageCount, 500)
	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
}

func TestBranchesThatMeetExchangeFewRaftMessages(t *testing.T) {
	c := startUncheckedCluster(t)
	c.joinBranches(c.Nodes[6])
	require.True(t, c.readStoredState(c.Nodes[6]).IsErasureHeld(), "the conflict starts an erasure hold")
}

// The quorum's branch halts at its next entry, which the longer branch contradicts.
func TestConflictThatHaltsTheLogStartsAnErasureHold(t *testing.T) {
	c := startUncheckedCluster(t)
	c.joinBranches(c.Nodes[0])
	killNodes(c.Nodes[:]...)
	startNodes(c.Nodes[3:]...)
	c.waitForLeader(c.Nodes[3:]...)
	for index := range seat.Index(3) {
		c.ReplaceMachine(index)
		c.PushTopology(seat.Full)
		c.Nodes[index].Start()
		c.waitForState(c.Nodes[index], member.StateCurrent)
	}
	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
	require.True(t, c.readStoredState(c.Nodes[6]).IsErasureHeld(), "the conflict starts an erasure hold")
}
