package apiserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestListOfKeysComesFromNoLaggingMember(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	cluster.Nodes[0].SetFaults(apitest.Faults{IsLagging: true})
	sdk := cluster.NewClient(longTimeout)
	_, err := sdk.CreateKeys(t.Context(), client.Ed25519, 2, client.CreateOptions{})
	require.NoError(t, err)

	forwarded, err := apiwire.SendListKeys(t.Context(), connectNode(t, cluster, 0), signRequest(auth.Request{Operation: auth.ListKeys}))
	require.NoError(t, err)
	require.Len(t, forwarded.GetKeys(), 2)
	for range seat.Count {
		page, err := sdk.ListKeys(t.Context(), client.ListOptions{})
		require.NoError(t, err)
		require.Len(t, page.Keys, 2)
	}
}
