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

func TestClientDiscardsARefusedTopologyWithMoreGroups(t *testing.T) {
	c := apitest.StartCluster(t, 1)
	refused, present := signConflictingMoves(t, c, 8)
	installTopology(t, present, c.Nodes...)
	c.AddGroups(1)
	refused = c.SignTopology(func(next *topology.Topology) { next.Version, next.Root = refused.Version, refused.Root })
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), refused.Document, 0o600))
	fetched, err := c.NewClient(client.Options{}).FetchTopology(t.Context())
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A client keeps a refused topology with more groups", func(t require.TestingT) {
		require.Equal(t, present.Version, fetched.Version)
	})
}
