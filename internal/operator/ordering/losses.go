package ordering

import (
	"context"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// FetchLoggedLosses returns the nodes that their group's log may have declared lost. It asks the machines at the addresses in former, a modified copy of signed.
// 4 members have stored a confirmed declaration, so at most 3 deny it. A false report costs a readmission.
func FetchLoggedLosses(ctx context.Context, sdk *client.Client, signed *topology.Signed, former *topology.Topology) (nodes []int) {
	addressed := *signed
	addressed.Topology = former
	sdk.UseOrders(&addressed)
	defer sdk.UseOrders(signed)
	for group, members := range slices.Collect(slices.Chunk(sdk.FetchTopologyReceipts(ctx), seat.Count)) {
		answerCount := client.CountReceipts(members, func(*topology.Receipt) bool { return true })
		nodes = append(nodes, topology.ListNodes(uint16(group), seat.Full.Filter(func(i seat.Index) bool {
			reportCount := client.CountReceipts(members, func(receipt *topology.Receipt) bool { return receipt.LostSeats.Has(i) })
			return reportCount > 0 && answerCount-reportCount < seat.Threshold
		}))...)
	}
	return nodes
}
