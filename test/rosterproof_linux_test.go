package test

import (
	"context"
	"flag"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// linklessCluster refuses to list roster links.
type linklessCluster struct {
	dilmunv1connect.ClusterServiceClient
}

func (linklessCluster) ListRosterLinks(context.Context, *dilmunv1.ListRosterLinksRequest) (*dilmunv1.ListRosterLinksResponse, error) {
	return nil, connect.NewError(connect.CodeUnimplemented, nil)
}

var benchmarkLinkCount = flag.Uint64("benchmark-link-count", 1700, "the roster links of BenchmarkFirstGetKey; 1,700 take about 7 minutes to make")

// BenchmarkFirstGetKey times a new client up to its first confirmed key. The target is below 50 ms.
func BenchmarkFirstGetKey(b *testing.B) {
	c := startBenchmarkCluster(b)
	for version := uint64(0); version < *benchmarkLinkCount; {
		_, err := c.sdk.RefreshKey(suiteContext, c.keyID)
		require.NoError(b, err)
		status, err := c.sdk.GetNodeStatus(suiteContext, 0)
		require.NoError(b, err)
		version = status.RosterVersion
	}
	for b.Loop() {
		sdk, err := c.OpenClient(suiteContext, client.Options{})
		require.NoError(b, err)
		_, err = sdk.GetKey(suiteContext, c.keyID)
		require.NoError(b, err)
		sdk.Close()
	}
}

func TestFourRestartedMembersProveTheRosterWithoutLinks(t *testing.T) {
	const minLinkCount = 9
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)[:1]
	for version := uint64(0); version < minLinkCount; {
		c.refreshKeys(keys, 1)
		status, err := c.sdk.GetNodeStatus(c.ctx, 0)
		require.NoError(t, err)
		version = status.RosterVersion
	}
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, allNodes...)
	c.applyFault(history.ActionStart, 0, 2, 5, 6)
	c.waitForState(client.NodeCurrent, 0, 2, 5, 6)
	expected, err := c.sdk.FetchRoster(c.ctx, 0)
	require.NoError(t, err)

	signed := c.loadTopology()
	roots, err := pki.LoadRoots(c.loadProfile().CACertificateFile)
	require.NoError(t, err)
	router := routing.NewRouter(routing.Config{Roots: roots, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	node := router.GetNode(0)
	node.Cluster = linklessCluster{node.Cluster}
	c.waitUntil(func() error {
		_, err := router.FollowRoster(c.ctx, node, expected.Version)
		return err
	})
	require.Equal(t, expected, router.GetRoster(0))
}
