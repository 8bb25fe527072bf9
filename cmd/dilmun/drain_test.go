package main

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestConcurrentDrainsKeepFiveMembers(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	s.runCommand("node drain 0")
	s.runCommand("cluster stop-node --dir cluster 0")
	s.runCommand("cluster start-node --dir cluster 0")
	// This waits for node 0, and its lease then lets only one more node stop.
	s.waitForState(0, client.NodeCurrent)
	s.runCommand("node drain 6")

	var calls sync.WaitGroup
	errs := make([]error, 4)
	for node := range errs {
		calls.Go(func() { _, errs[node] = s.tryCommand("node drain %d --timeout 5s", node) })
	}
	calls.Wait()
	drained := slices.Index(errs, nil)
	require.NotEqual(t, -1, drained, "no call succeeded: %v", errs)
	for node, err := range errs {
		if node != drained {
			require.ErrorContains(t, err, "node 6 is draining")
		}
	}
	for node, status := range s.getStatus().Nodes {
		require.Equal(t, node == drained || node == 6, status.IsDraining, "node %d", node)
	}

	killNodes(t, cluster, drained)
	require.Contains(t, s.runCommand("node drain %d", drained), "holds no lease")
}
