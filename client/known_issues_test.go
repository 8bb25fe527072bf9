package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// AddGroups leaves RecordsStart unset, as releases up to 6f5d503 do.
func TestOrderSucceedsBesideAnUnstartedGroupOfARelease(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	pushOrder := func() error {
		_, err := sdk.PushTopology(t.Context(), cluster.SignTopology(func(next *topology.Topology) { next.Settings.SpareShards++ }).Document)
		return err
	}
	require.NoError(t, pushOrder())
	cluster.AddGroups(1)
	for _, node := range cluster.Nodes[seat.Count:] {
		node.SetNetwork(apitest.Refusing)
	}
	err := pushOrder()
	testenv.ExpectFailure(t, "An unstarted group of an earlier release fails orders", func(t require.TestingT) { require.NoError(t, err) })
}

// TestOldGroupsKnowAnAddedGroupBeforeItHasAKey is the control, and shows why the creation waits.
func TestFirstKeyOfAnAddedGroupNeedsNoOtherGroup(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2)
	cluster.AddGroups(1)
	for _, node := range cluster.Nodes[7:14] {
		node.SetNetwork(apitest.Refusing)
	}
	_, err := openUpdatedClient(t, cluster).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(2)})
	testenv.ExpectFailure(t, "An added group's first key needs every earlier group", func(t require.TestingT) { require.NoError(t, err) })
}
