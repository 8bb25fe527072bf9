package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestClientDiscardsATopologyThatTheNodesRefuse(t *testing.T) {
	c := apitest.StartCluster(t, 1)
	first := c.Nodes[0].GetTopology().Version
	refused := c.SignTopology(func(next *topology.Topology) {
		next.Version, next.Root = first+8, topology.Root{Term: "backup", AfterVersion: first}
	})
	c.PublishTopology(func(next *topology.Topology) {
		next.Version, next.Root = first+1, topology.Root{Term: "present", AfterVersion: first}
	})
	present := c.Nodes[0].GetTopology()
	require.False(t, refused.Supersedes(present))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), refused.Document, 0o600))
	fetched, err := c.NewClient(client.Options{}).FetchTopology(t.Context())
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A client keeps a topology that the nodes have refused", func(t require.TestingT) {
		require.Equal(t, present.Version, fetched.Version)
	})
}
