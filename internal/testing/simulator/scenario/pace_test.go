package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Waiting 3 s for the OT setups of each of 10 shards would take longer than the refresh interval.
func TestRefreshKeepsItsIntervalWhileSetupsAreNeverReady(t *testing.T) {
	const interval = 20 * time.Second
	c := startCluster(t, topology.Settings{RefreshIntervalMS: interval.Milliseconds(), SpareShards: 5})
	// Signing clears the flag at each new generation, so every message sets it again.
	c.interceptMessages(func(packet *simulator.Packet, _ *member.Message) bool {
		packet.To.Ring.SetPreparing(true)
		return true
	})
	for range 3 * interval / time.Second {
		c.AdvanceTime(time.Second)
		require.Less(t, c.GetLeader().GetStatus().OldestShareAge, interval)
	}
}
