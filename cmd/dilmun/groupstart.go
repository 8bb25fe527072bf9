package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// fetchUnstartedGroups returns the groups without a recorded start of which fewer than 4 members answer.
func fetchUnstartedGroups(ctx context.Context, sdk *client.Client, signed *topology.Signed) (groups []int) {
	if !slices.ContainsFunc(signed.Groups, func(group topology.Group) bool { return group.RecordsStart }) {
		return nil
	}
	receipts := map[int][]topology.Receipt{}
	for node, receipt := range sdk.FetchTopologyReceipts(ctx) {
		if receipt.Err == nil {
			// A log that lacks the enrollment of a group has not recorded its start.
			if starts := receipt.GroupStarts; starts != "" {
				receipt.GroupStarts += topology.GroupStarts(make([]byte, max(0, len(signed.Groups)-len(starts))))
			}
			receipts[node/seat.Count] = append(receipts[node/seat.Count], receipt.Receipt)
		}
	}
	for group := range signed.Groups {
		if len(receipts[group]) < seat.Threshold && signed.IsUnstarted(group, receipts[0]) {
			groups = append(groups, group)
		}
	}
	return groups
}

// reportUnstartedGroups follows a confirmed order that acceptedCount nodes have stored.
func reportUnstartedGroups(ctx context.Context, sdk *client.Client, signed *topology.Signed, acceptedCount int) {
	if signed.GetNodeCount()-acceptedCount < seat.Threshold {
		return
	}
	if groups := fetchUnstartedGroups(ctx, sdk, signed); len(groups) > 0 {
		fmt.Fprintf(os.Stderr, "dilmun: groups %v do not answer and have no key yet; they apply the order before their first one\n", groups)
	}
}

// checkHandoverReceipts follows a confirmed order. It returns an error if that has skipped a group which former operators enrolled.
// A group that a handover skips still accepts orders of the former operators, and only their keys can resolve that conflict.
func (s *operatorSession) checkHandoverReceipts(ctx context.Context) error {
	signed := s.Topology
	precedesHandover := func(group topology.Group) bool {
		return group.RecordsStart && group.Checkpoint.Authority.ChainDigest != signed.Authority.ChainDigest
	}
	if !slices.ContainsFunc(signed.Groups, precedesHandover) {
		return nil
	}
	receipts, loggedCounts := s.sdk.FetchTopologyReceipts(ctx), map[int]int{}
	for node, receipt := range receipts {
		if receipt.Err == nil && receipt.IsLogged && receipt.ID == signed.ID {
			loggedCounts[node/seat.Count]++
		}
	}
	for number, group := range signed.Groups {
		// No order skips a group that has started.
		hasStarted := seat.Full.Filter(func(i seat.Index) bool { return receipts[i].GroupStarts.HasStarted(number) }).GetSize() >= seat.Threshold
		if precedesHandover(group) && !hasStarted && loggedCounts[number] < seat.Threshold {
			return fmt.Errorf("fewer than %d members of group %d report the change of operators, so it may still accept orders of the replaced keys.\n"+
				"The order is in effect in the groups that have started. Start that group and run `dilmun fleet push`. Keep the replaced keys until `dilmun key create --group %[2]d` succeeds",
				seat.Threshold, number)
		}
	}
	return nil
}
