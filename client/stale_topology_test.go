package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestOldTopologyDoesNotDenyAKey(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	// Only the 3 members that missed the addition are reachable.
	cluster.AddGroups(1)
	for _, node := range cluster.Nodes[3:7] {
		node.SetNetwork(apitest.Refusing)
	}
	keyID := keyid.New(1, 0, 0, keyid.Ed25519, digest[:]).String()
	_, err := sdk.GetKey(t.Context(), keyID)
	requireCode(t, client.CodeNoQuorum, err)
	results, err := sdk.SignBatch(t.Context(), slices.Repeat([]client.SignInput{{KeyID: keyID}}, 3))
	require.NoError(t, err)
	for _, result := range results {
		requireCode(t, client.CodeNoQuorum, result.Err)
	}
	_, err = sdk.ListKeys(t.Context(), client.ListOptions{})
	requireCode(t, client.CodeNoQuorum, err)
}

func TestNodeWithOldTopologyDoesNotDenyAKey(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	added := cluster.AddGroups(1)
	for _, node := range cluster.Nodes[3:7] {
		require.NoError(t, node.AdoptTopology(t.Context(), added.Document))
	}
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1)})
	require.NoError(t, err)
	_, err = sdk.WithNode(0).GetKey(t.Context(), key.ID)
	require.NoError(t, err)
}

func TestListEndsOnlyWithTheNewestTopology(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	var staleClients []*client.Client
	for range 10 {
		staleClients = append(staleClients, cluster.NewClient(longTimeout))
	}
	added := cluster.AddGroups(1)
	for _, node := range cluster.Nodes[:7] {
		require.NoError(t, node.AdoptTopology(t.Context(), added.Document))
	}
	_, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1)})
	require.NoError(t, err)
	for _, stale := range staleClients[:5] {
		page, err := stale.ListKeys(t.Context(), client.ListOptions{})
		require.NoError(t, err)
		require.Len(t, page.Keys, 1)
		require.Empty(t, page.NextPageToken)
	}
	for _, stale := range staleClients[5:] {
		_, err := stale.NewAgent(1).ListKeys(t.Context(), &dilmunv1.ListKeysRequest{})
		require.NoError(t, err)
		require.Equal(t, 2, stale.GetGroupCount())
	}
}
