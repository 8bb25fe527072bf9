package apiserver_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// startSlowRequests returns once node 0 waits for requestCount bodies that never
// arrive. The result counts the requests that have ended.
func startSlowRequests(t *testing.T, cluster *apitest.Cluster, procedure string, requestCount int) *atomic.Int64 {
	const streamsPerConnection = 2048
	url := "https://" + cluster.Nodes[0].Address
	var httpClient *http.Client
	var reading, running sync.WaitGroup
	var endedCount atomic.Int64
	t.Cleanup(running.Wait)
	for i := range requestCount {
		if i%streamsPerConnection == 0 {
			httpClient = newHTTPClient(t, cluster, 0, true)
			httpClient.Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
			_, err := dilmunv1connect.NewClusterServiceClient(httpClient, url).Probe(t.Context(), &dilmunv1.ProbeRequest{})
			require.NoError(t, err)
		}
		reading.Add(1)
		markReading := sync.OnceFunc(reading.Done)
		body, _ := io.Pipe()
		context.AfterFunc(t.Context(), func() { body.Close() })
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: markReading})
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+procedure, body)
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Expect": {"100-continue"}}
		transport := httpClient.Transport
		running.Go(func() {
			defer markReading()
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
			}
			endedCount.Add(1)
		})
	}
	reading.Wait()
	return &endedCount
}

func TestSlowBodiesDoNotExcludeValidRequests(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	id, keys := createKey(t, cluster, 0), connectNode(t, cluster, 0)
	const slotCount, excessCount = 8192, 100
	endedCount := startSlowRequests(t, cluster, dilmunv1connect.KeyServiceSignProcedure, slotCount+excessCount)
	_, err := apiwire.SendSign(t.Context(), keys, signRequest(auth.Request{Operation: auth.Sign, KeyID: id}))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return endedCount.Load() >= excessCount }, 2*time.Second, time.Millisecond)
}

func TestSlowBodiesDoNotExcludeATopologyPush(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	startSlowRequests(t, cluster, dilmunv1connect.ClusterServicePushTopologyProcedure, 8)
	service := dilmunv1connect.NewClusterServiceClient(newHTTPClient(t, cluster, 0, true), "https://"+cluster.Nodes[0].Address)
	_, err := service.PushTopology(t.Context(), &dilmunv1.PushTopologyRequest{Document: cluster.Nodes[0].GetTopology().Document})
	require.NoError(t, err)
}
