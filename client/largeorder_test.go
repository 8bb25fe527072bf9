package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// busyReceiptBackend gives its first caller no receipt.
type busyReceiptBackend struct {
	apiserver.Backend
	wasCalled atomic.Bool
}

func (b *busyReceiptBackend) SyncTopology(ctx context.Context) (topology.Receipt, error) {
	if !b.wasCalled.Swap(true) {
		<-ctx.Done()
		return topology.Receipt{}, ctx.Err()
	}
	return b.Backend.SyncTopology(ctx)
}

func TestOrderWaitsForBusyMembers(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) { config.Backend = &busyReceiptBackend{Backend: config.Backend} })
	_, err := cluster.NewClient(client.Options{}).PushTopology(t.Context(), cluster.Nodes[0].GetTopology().Document)
	require.NoError(t, err)
}

func TestLargeOrderWaitsForBusyMembers(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) { config.Backend = &busyReceiptBackend{Backend: config.Backend} })
	sdk := cluster.NewClient(client.Options{})
	cluster.PublishTopology(func(next *topology.Topology) {
		next.Groups[0].KeyRestore = &topology.KeyRestore{Data: make([]byte, 256<<10)}
	})
	_, err := sdk.PushTopology(t.Context(), cluster.Nodes[0].GetTopology().Document)
	require.NoError(t, err)
}
