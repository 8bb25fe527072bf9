package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Nodes 0 to 2 hold two unconfirmed orders, nodes 3 to 5 a confirmed one, and node 6 is lost.
func TestPushResolvesATieWithSeveralUnconfirmedOrders(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	other, sdk := f.copyOperatorDirectory("other"), f.openClient()
	waitForReceipts := func(nodes ...int) {
		for _, node := range nodes {
			require.Eventually(t, func() bool { return sdk.FetchTopologyReceipts(t.Context())[node].IsProven }, waitTimeout, pollInterval)
		}
	}
	f.killNodes(3, 4, 5, 6)
	other.saveOrder("fleet configure --max-absence 100h")
	other.saveOrder("fleet configure --max-absence 101h")
	f.killNodes(0, 1, 2)
	f.restartNodes(3, 4, 5, 6)
	waitForReceipts(3, 4, 5, 6)
	f.runOrder("fleet configure --max-absence 200h")
	f.killNodes(6)
	f.restartNodes(0, 1, 2)
	waitForReceipts(0, 1, 2)

	other.runOrder("fleet push")
	_, confirmed := f.loadTopology()
	_, resolved := other.loadTopology()
	require.Equal(t, confirmed.Settings, resolved.Settings)
}
