package client_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// The log of the first home applies the creation, but each member reports that it has no quorum.
func TestCreationKeepsItsHomeAfterAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var homes []uint16
	cluster := apitest.StartCluster(t, 2, interceptRequests(func(request *auth.Request) error {
		mutex.Lock()
		defer mutex.Unlock()
		if request.Operation != auth.CreateKey {
			return nil
		} else if homes = append(homes, *request.HomeGroup); *request.HomeGroup == homes[0] {
			return apierror.New(apierror.NoQuorum, "3 members are voting")
		}
		return nil
	}))
	_, err := cluster.NewClient(client.Options{}).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	require.Error(t, err)
	require.False(t, client.IsRejected(err))
	mutex.Lock()
	defer mutex.Unlock()
	for _, home := range homes {
		require.Equal(t, homes[0], home)
	}
	require.LessOrEqual(t, cluster.Groups[0].CountKeys()+cluster.Groups[1].CountKeys(), 1)
}
