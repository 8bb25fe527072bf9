package client_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestClientDiscardsARefusedTopologyWithMoreGroups(t *testing.T) {
	c := apitest.StartCluster(t, 1)
	refused, present := signConflictingMoves(t, c, 8)
	installTopology(t, present, c.Nodes...)
	c.AddGroups(1)
	refused = c.SignTopology(func(next *topology.Topology) { next.Version, next.Root = refused.Version, refused.Root })
	installTopology(t, refused, c.Nodes[seat.Count:]...)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), refused.Document, 0o600))
	sdk := c.NewClient(client.Options{})
	// The connections and the calls to the second group outlast the topology that has it.
	sdk.Connect(t.Context())
	require.Eventually(t, func() bool {
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() { sdk.Connect(t.Context()) })
		fetched, err := sdk.FetchTopology(t.Context())
		return err == nil && fetched.Version == present.Version
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, 1, sdk.GetGroupCount())
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)
	_, err = sdk.GetKey(t.Context(), key.ID)
	require.NoError(t, err)
}
