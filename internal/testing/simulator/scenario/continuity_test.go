package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A release accepted such a topology, so a member that missed it must follow the log.
func TestLaggingMemberFollowsALoggedTopologyOfAnEarlierRelease(t *testing.T) {
	c := newCluster(t, onDemandSettings)
	c.UpdateTopology(func(next *topology.Topology) { next.Groups = append(next.Groups, next.Groups[0]) })
	startNodes(c.Nodes[:]...)
	c.WaitForConvergence(recoveryTimeout)
	lagging := c.listFollowers()[0]
	lagging.Kill()
	c.UpdateTopology(func(next *topology.Topology) { next.HomeGroupCount = 1 })
	ownTopology := c.Topology
	c.UpdateTopology(func(next *topology.Topology) { next.HomeGroupCount = 0 })
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the topology's entry", c.IsTopologyLogged)

	lagging.StartWithTopology(ownTopology)
	c.WaitUntil(recoveryTimeout, "the member", func() bool { return lagging.Member != nil })
	require.ErrorContains(t, lagging.Member.AdoptTopology(c.Topology.Document), "home groups")
	c.requireRecovery()
	require.Equal(t, c.Topology.Version, lagging.GetStatus().TopologyVersion)
}
