package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestErrorOfThreeMembersIsNotFinal(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	key := createKey(t, cluster.NewClient(longTimeout), client.Ed25519)
	for _, node := range cluster.Nodes[:3] {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.Unauthenticated, "the credential is unknown")})
	}
	for _, node := range cluster.Nodes[3:] {
		node.SetNetwork(apitest.Refusing)
	}
	sdk := cluster.NewClient(client.Options{})
	_, changeErr := sdk.DisableKey(t.Context(), key.ID)
	for _, err := range []error{signDigest(t, sdk, key), changeErr} {
		requireCode(t, client.CodeNoQuorum, err)
		require.ErrorContains(t, err, "the credential is unknown")
	}
}

// openUpdatedClient returns a client that has a topology which only the added groups have.
func openUpdatedClient(t *testing.T, cluster *apitest.Cluster) *client.Client {
	profile, err := client.LoadProfile(cluster.ProfilePath)
	require.NoError(t, err)
	profile.TopologyFile, profile.TopologyDocument = "", cluster.Nodes[len(cluster.Nodes)-1].GetTopology().Document
	sdk, err := client.New(t.Context(), profile, client.Options{})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	require.Equal(t, len(cluster.Groups), sdk.GetGroupCount())
	return sdk
}

func TestRootKnowsAnAddedGroupBeforeItHasAKey(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	cluster.AddGroups(1)
	for _, node := range cluster.Nodes[3:7] {
		node.SetNetwork(apitest.Refusing)
	}
	sdk, options := openUpdatedClient(t, cluster), client.CreateOptions{Group: new(2)}
	// Without a request ID, the creation needs no other group.
	_, err := sdk.CreateKey(t.Context(), client.Ed25519, options)
	require.Error(t, err)
	require.False(t, client.IsRejected(err))

	for _, node := range cluster.Nodes[3:7] {
		node.SetNetwork(apitest.Connected)
	}
	_, err = sdk.CreateKey(t.Context(), client.Ed25519, options)
	require.NoError(t, err)
}

func TestNodeWithOldTopologyDoesNotRefuseAnAddedGroup(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	cluster.AddGroups(1)
	for _, node := range cluster.Nodes[1:7] {
		node.SetNetwork(apitest.Refusing)
	}
	_, err := openUpdatedClient(t, cluster).WithNode(0).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1)})
	require.True(t, client.GetErrorCode(err).IsRetryable(), "%v", err)
}

func TestNamedCreationInAnUnpushedGroupGetsNoFinalError(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	cluster.AddGroups(1)
	_, err := openUpdatedClient(t, cluster).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{RequestID: "user", Group: new(1)})
	require.True(t, client.GetErrorCode(err).IsRetryable(), "%v", err)
}

func TestFirstKeyOfAnAddedGroupNeedsNoOtherGroup(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2)
	staleClient := cluster.NewClient(client.Options{})
	cluster.AddGroups(1)
	setNetwork := func(nodes []*apitest.Node, network apitest.Network) {
		for _, node := range nodes {
			node.SetNetwork(network)
		}
	}
	setNetwork(cluster.Nodes[7:14], apitest.Refusing)
	key, err := openUpdatedClient(t, cluster).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(2)})
	require.NoError(t, err)

	// Only the group that has missed the addition answers.
	setNetwork(cluster.Nodes, apitest.Refusing)
	setNetwork(cluster.Nodes[7:14], apitest.Connected)
	_, err = staleClient.GetKey(t.Context(), key.ID)
	require.Error(t, err)
	require.False(t, client.IsRejected(err), "%v", err)
}
