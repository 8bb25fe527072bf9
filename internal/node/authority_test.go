package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// The first and the last seat differ in which side dials.
func TestAbsentMembersFollowAChangeOfCA(t *testing.T) {
	c := provisionCluster(t)
	defer c.client.Close()
	for i := range seat.Count {
		c.startNode(i)
	}
	c.waitForMetric(0, `quorum_margin\{.*\} 3`)
	absent, files := []int{0, seat.Count - 1}, map[string][]byte{}
	for i := range seat.Count {
		c.stopNode[i]()
	}
	for _, i := range absent {
		for _, path := range []string{c.configs[i].TopologyFile, c.configs[i].TLS.CAFile, c.configs[i].TLS.CertificateFile} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			files[path] = content
		}
	}
	require.NoError(t, c.operator.ReplaceAuthority())
	require.NoError(t, c.operator.UpdateSettings(topology.Settings{RefreshIntervalMS: 600_000}))
	c.installManifest()
	for i := 1; i < seat.Count-1; i++ {
		c.startNode(i)
		c.waitForMetric(i, `refresh_interval_seconds\{.*\} 600`)
	}
	// The nodes of a host share some of these files, so they are put back after the others have read them.
	for path, content := range files {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	for _, i := range absent {
		c.startNode(i)
		c.waitForMetric(i, `refresh_interval_seconds\{.*\} 600`)
		c.waitUntilReady(i)
		c.stopNode[i]()
	}
}
