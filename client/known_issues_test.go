package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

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
