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
// For the same reason, fewer than 4 logs prove nothing: unknownNodes has the other nodes of such a group.
func FetchLoggedLosses(ctx context.Context, sdk *client.Client, signed *topology.Signed, former *topology.Topology) (nodes, unknownNodes []int) {
	addressed := *signed
	addressed.Topology = former
	sdk.UseOrders(&addressed)
	defer sdk.UseOrders(signed)
	for group, members := range slices.Collect(slices.Chunk(sdk.FetchTopologyReceipts(ctx), seat.Count)) {
		for i := range seat.Full.All() {
			// A machine without a log, such as a new one at a former address, has no group key.
			denialCount := client.CountReceipts(members, func(receipt *topology.Receipt) bool {
				return receipt.GroupKey != [32]byte{} && !receipt.LostSeats.Has(i)
			})
			switch node := topology.GetNodeNumber(uint16(group), i); {
			case denialCount >= seat.Threshold:
			case client.CountReceipts(members, func(receipt *topology.Receipt) bool { return receipt.LostSeats.Has(i) }) > 0:
				nodes = append(nodes, node)
			default:
				unknownNodes = append(unknownNodes, node)
			}
		}
	}
	return nodes, unknownNodes
}
