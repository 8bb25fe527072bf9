package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A release accepted such a topology, so a member that missed it must follow the log.
func TestLaggingMemberFollowsALoggedTopologyOfAnEarlierRelease(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	lagging := c.listFollowers()[0]
	lagging.Kill()
	c.UpdateTopology(func(next *topology.Topology) { next.SchemaVersion = topology.SchemaVersion })
	ownTopology := c.Topology
	c.UpdateTopology(func(next *topology.Topology) { next.SchemaVersion = 0 })
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the topology's entry", func() bool { return c.GetCertifiedState().GetTopologyVersion() == c.Topology.Version })

	lagging.StartWithTopology(ownTopology)
	c.WaitUntil(recoveryTimeout, "the member", func() bool { return lagging.Member != nil })
	require.ErrorContains(t, lagging.Member.AdoptTopology(c.Topology.Document), "signed by an earlier release")
	c.requireRecovery()
	require.Equal(t, c.Topology.Version, lagging.GetStatus().TopologyVersion)
}
