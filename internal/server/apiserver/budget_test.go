package apiserver_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestUnreadResponsesCountTowardTheMemoryLimit(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	id := createKey(t, cluster, 0)
	_, err := cluster.NewClient(longTimeout).CreateKeys(t.Context(), client.Ed25519, apitest.ShardSize-1, client.CreateOptions{})
	require.NoError(t, err)
	list := signRequest(auth.Request{Operation: auth.ListKeys})
	body, err := proto.Marshal(&dilmunv1.ListKeysRequest{Authorization: apiwire.EncodeAuthorization(list)})
	require.NoError(t, err)

	// The node can send only the first KiB of each response.
	httpClient := newHTTPClient(t, cluster, 0, true)
	transport := httpClient.Transport.(*http.Transport)
	transport.HTTP2, transport.DisableCompression = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}, true
	page, err := apiwire.SendListKeys(t.Context(), connectNode(t, cluster, 0), list)
	require.NoError(t, err)
	for unreadSize := 0; ; unreadSize += proto.Size(page) {
		require.Less(t, unreadSize, 20<<20)
		response, err := httpClient.Post("https://"+cluster.Nodes[0].Address+dilmunv1connect.KeyServiceListKeysProcedure, "application/proto", bytes.NewReader(body))
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		if response.StatusCode != http.StatusOK {
			require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
			require.Greater(t, unreadSize, 8<<20)
			break
		}
	}
	_, err = apiwire.SendSign(t.Context(), connectNode(t, cluster, 0), signRequest(auth.Request{Operation: auth.Sign, KeyID: id}))
	require.NoError(t, err)
}
