package placement_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestLookupCountsOnceTowardTheRateLimit(t *testing.T) {
	const rateLimit = 1
	c := startLogCluster(t)
	c.PublishTopology(func(next *topology.Topology) { next.FindCredential("read").RateLimit = rateLimit })
	// Each node of group 1 asks 4 members of group 0, which must not spend their limits.
	for _, node := range []int{7, 8, 9, 10, 0, 1, 2, 3} {
		_, err := c.clients["read"].WithNode(node).FindKey(t.Context(), client.Ed25519, c.findName("unused", 0))
		require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(err), err)
	}
}

func TestMemberWithoutATokenConfirmsCreations(t *testing.T) {
	t.Parallel()
	c := startLogCluster(t)
	var requests []*dilmunv1.CreateKeysRequest
	for index := range 8 {
		request := auth.Request{
			Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, RequestID: fmt.Sprint("r", index), HomeGroup: new(uint16(0)), HasGroup: true,
			ExpiresAtMS: time.Now().Add(auth.MaxLifetime / 2).UnixMilli(),
		}
		request.Sign(apitest.ClusterID, "create", apitest.DeriveKey(apitest.CredentialID))
		require.Empty(t, c.logs[0].proposeCommand(&groupstate.Command{Request: &request}))
		requests = append(requests, apiwire.EncodeCreateKeys(&request))
	}
	c.PublishTopology(func(next *topology.Topology) { next.FindCredential("create").RateLimit = 1 })
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(c.Roots, 0), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	keys := dilmunv1connect.NewKeyServiceClient(&http.Client{Transport: transport}, "https://"+c.Nodes[0].Address)
	for _, request := range requests {
		response, err := keys.CreateKeys(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, response.GetKeys(), 1)
	}
}

func TestRateLimitedBatchesDoNotStarveEachOther(t *testing.T) {
	t.Parallel()
	const callCount, keyCount = 6, 80
	c := startLogCluster(t)
	c.PublishTopology(func(next *topology.Topology) { next.FindCredential("create").RateLimit = 1 })
	var calls errgroup.Group
	for index := range callCount {
		sdk := c.openClient("create", longTimeout)
		calls.Go(func() error {
			keys, err := sdk.CreateKeys(t.Context(), client.Ed25519, keyCount, client.CreateOptions{RequestID: fmt.Sprint("bulk-", index)})
			assert.True(t, err != nil || keys[keyCount-1].IsConfirmed)
			return err
		})
	}
	require.NoError(t, calls.Wait())
}
