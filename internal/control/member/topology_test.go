package member

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

type manualUptimeClock struct {
	Clock
	uptime time.Duration
}

func (c *manualUptimeClock) GetUptime() time.Duration { return c.uptime }

func TestEachPeerHasABudgetForTopologyDocuments(t *testing.T) {
	clock, invalid := &manualUptimeClock{uptime: time.Hour}, bytes.Repeat([]byte{'x'}, topology.MaxSize)
	m := &Member{config: Config{Clock: clock}, topology: &topologyStore{Signed: &topology.Signed{}}, peers: &peerTable{}}
	parsedCount := 0
	for range 300 {
		if m.receiveTopology(1, invalid) != nil {
			parsedCount++
		}
		clock.uptime += 100 * time.Millisecond
	}
	require.Equal(t, 10, parsedCount, "documents of 3 MiB in 30 s")
	require.ErrorContains(t, m.receiveTopology(2, invalid), "not valid JSON")
}
