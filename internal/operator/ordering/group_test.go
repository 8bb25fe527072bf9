package ordering

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestAnsweringMemberWithoutTheOrderFailsItsConfirmation(t *testing.T) {
	stored := client.TopologyReceipt{Receipt: topology.Receipt{OrderStatus: topology.OrderStatus{OrderIDs: []string{"order"}}}}
	orders := []topology.SignedOrder{{ID: "order"}}
	holders, others := splitHolders(1, []client.TopologyReceipt{stored, stored, {}, {Err: io.EOF}}, orders, nil)
	require.Equal(t, [][]int{{7, 8}, {9}}, [][]int{holders, others})
	require.False(t, isStored(holders, others))
	require.True(t, isStored(splitHolders(1, []client.TopologyReceipt{stored, stored, {Err: io.EOF}}, orders, nil)))
}
