package client_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// signConflictingMoves returns two moves of the root after the present version, and gives the refused one to the profile.
func signConflictingMoves(t *testing.T, c *apitest.Cluster, refusedStep uint64) (refused, present *topology.Signed) {
	first := c.Nodes[0].GetTopology().Version
	signMove := func(term string, step uint64) *topology.Signed {
		return c.SignTopology(func(next *topology.Topology) {
			next.Version, next.Root = first+step, topology.Root{Term: term, AfterVersion: first}
		})
	}
	refused, present = signMove("backup", refusedStep), signMove("present", 1)
	require.False(t, refused.Supersedes(present))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), refused.Document, 0o600))
	return refused, present
}

func installTopology(t *testing.T, signed *topology.Signed, nodes ...*apitest.Node) {
	for _, node := range nodes {
		require.NoError(t, node.AdoptTopology(t.Context(), signed.Document))
	}
}

func TestClientDiscardsATopologyThatTheNodesRefuse(t *testing.T) {
	fetchTopology := func(sdk *client.Client) { _, _ = sdk.FetchTopology(t.Context()) }
	for name, test := range map[string]struct {
		refusedStep uint64
		callNodes   func(*client.Client)
	}{
		"a higher version": {8, fetchTopology},
		"the same version": {1, fetchTopology},
		"without a poll":   {8, func(sdk *client.Client) { _, _ = sdk.ListKeys(t.Context(), client.ListOptions{}) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := apitest.StartCluster(t, 1)
			refused, present := signConflictingMoves(t, c, test.refusedStep)
			installTopology(t, present, c.Nodes[:4]...)
			var adopted atomic.Value
			sdk := c.NewClient(client.Options{OnTopology: func(document []byte) { adopted.Store(string(document)) }})
			require.Eventually(t, func() bool {
				test.callNodes(sdk)
				return adopted.Load() == string(present.Document)
			}, time.Minute, 10*time.Millisecond)

			installTopology(t, refused, c.Nodes[4:]...)
			fetched, err := sdk.FetchTopology(t.Context())
			require.NoError(t, err)
			require.Equal(t, present.Document, fetched.Document)
		})
	}
}

// The other 4 members have the version that both moves supersede.
func TestThreeMembersMakeNoClientDiscardItsTopology(t *testing.T) {
	c := apitest.StartCluster(t, 1)
	held, other := signConflictingMoves(t, c, 8)
	installTopology(t, other, c.Nodes[:3]...)
	sdk := c.NewClient(client.Options{})
	for range 3 {
		fetched, err := sdk.FetchTopology(t.Context())
		require.NoError(t, err)
		require.Equal(t, held.Document, fetched.Document)
	}
}
