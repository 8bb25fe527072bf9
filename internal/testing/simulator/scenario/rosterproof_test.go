package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Two corrupt peers answer with invalid endorsements, which must not displace the valid ones.
func TestRejoinedMembersProveTheRosterFromTheCheckpoint(t *testing.T) {
	c := startCluster(t, pacedSettings)
	checkpoint := c.GetCertifiedState().Roster
	c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].Checkpoint = checkpoint })
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "a rotation of every member key", func() bool {
		return seat.Full.Filter(func(i seat.Index) bool { return c.GetCertifiedState().Roster.Keys[i] == checkpoint.Keys[i] }) == 0
	})
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat != nil && p.From.Seat >= 5 {
			for i := range message.Heartbeat.Endorsements {
				message.Heartbeat.Endorsements[i] = make([]byte, 64)
			}
		}
		return true
	})
	rejoined := c.Nodes[:seat.Threshold]
	for _, node := range rejoined {
		node.WipeDataDirectory()
		node.Start()
		c.WaitForConvergence(recoveryTimeout)
	}
	c.AdvanceTime(time.Second)
	c.WaitForConvergence(recoveryTimeout)
	verifier, isProven := rosterproof.Verifier{Scope: c.GetCertifiedState().Scope, Trusted: checkpoint}, false
	for _, node := range rejoined {
		part, err := node.Member.ProveRoster(checkpoint.Keys[node.Seat])
		require.NoError(t, err)
		isProven, err = verifier.AddPart(node.Seat, part)
		require.NoError(t, err)
	}
	require.True(t, isProven)
}
