package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// concurrentOrderBackend reports an unlogged topology while hasLaterOrder is set.
type concurrentOrderBackend struct {
	apiserver.Backend
	isSilent      bool
	hasLaterOrder *atomic.Bool
}

func (b concurrentOrderBackend) SyncTopology(ctx context.Context) (topology.Receipt, error) {
	if b.isSilent {
		<-ctx.Done()
		return topology.Receipt{}, ctx.Err()
	}
	receipt, err := b.Backend.SyncTopology(ctx)
	receipt.IsLogged = !b.hasLaterOrder.Load()
	return receipt, err
}

func TestDeliveryStaysCompleteIfAnotherOrderArrivesDuringTheWaitForStragglers(t *testing.T) {
	t.Parallel()
	var hasLaterOrder atomic.Bool
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) {
		config.Backend = concurrentOrderBackend{config.Backend, config.Node >= seat.Threshold, &hasLaterOrder}
	})
	isComplete := func(_ int, members []client.TopologyReceipt) bool {
		if client.CountReceipts(members, func(receipt *topology.Receipt) bool { return receipt.IsLogged }) < seat.Threshold {
			return false
		}
		hasLaterOrder.Store(true)
		return true
	}
	delivery := client.Delivery{Topology: cluster.Nodes[0].GetTopology(), Groups: []int{0}, IsComplete: isComplete, Timeout: time.Minute}
	receipts, err := cluster.NewClient(longTimeout).Deliver(t.Context(), delivery)
	require.NoError(t, err)
	require.True(t, isComplete(0, receipts), "the receipts are %+v", receipts)
}
