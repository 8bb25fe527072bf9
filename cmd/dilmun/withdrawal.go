package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

// checkPending returns ordering.ErrReplacementApplied if the group has applied the node's last replacement, and another error if that is unknown.
func (s *operatorSession) checkPending(ctx context.Context, node int) error {
	group, index := topology.LocateNode(node)
	serial := s.Topology.GetMember(node).Replacement.Serial
	members, err := s.sdk.FetchRoster(ctx, int(group))
	if err == nil && serial > 0 && members.Serials[index] >= serial {
		return ordering.NewAppliedError(node)
	}
	return err
}

// withdrawReplacements reverses the replacement of a single node if the group has applied it.
func (s *operatorSession) withdrawReplacements(ctx context.Context, nodes []int) error {
	for _, node := range nodes {
		entry, order := s.Manifest.Nodes[node], s.Topology.GetMember(node).Replacement
		if entry.IsReversal && !order.IsWithdrawn && len(nodes) == 1 {
			return s.repeatReversal(ctx, node)
		}
		// Without answers from 4 members, only the log decides.
		switch err := s.checkPending(ctx, node); {
		case errors.Is(err, ordering.ErrReplacementApplied):
			machines := s.ListFormerMachines(node, order.Serial)
			if len(machines) == 0 || len(nodes) > 1 {
				return fmt.Errorf("%w of node %d; a reversal needs an operator directory that has a former machine of it, and an order for that node alone", ordering.ErrReplacementApplied, node)
			}
			return s.reverseOrder(ctx, machines[len(machines)-1])
		case err != nil && entry.Replaced == nil && !order.IsWithdrawn && len(entry.FormerMachines) > 0:
			return fmt.Errorf("the replacement of node %d is applied, and its reversal needs a quorum; follow the remedies of the members without a log first: %w", node, err)
		}
	}
	return s.withdrawPendingOrders(ctx, nodes...)
}

// fetchFormerLosses returns the nodes whose former machine is declared lost in a log that lacks the replacement of its group.
func (s *operatorSession) fetchFormerLosses(ctx context.Context) []int {
	former, nodes := s.RestoreFormerAddresses()
	if len(nodes) == 0 {
		return nil
	}
	return slices.DeleteFunc(ordering.FetchLoggedLosses(ctx, s.sdk, s.Topology, former), func(node int) bool { return !slices.Contains(nodes, node) })
}

// checkFormerLosses returns an error if a withdrawal in orders readmits one of fetchFormerLosses.
func (s *operatorSession) checkFormerLosses(ctx context.Context, orders []topology.Order) error {
	readmissions := slices.DeleteFunc(slices.Clone(orders), func(order topology.Order) bool {
		return order.Kind != topology.OrderReplacement || !order.Replacement.IsWithdrawn || order.Lost
	})
	if len(readmissions) == 0 {
		return nil
	}
	lostNodes := s.fetchFormerLosses(ctx)
	for _, order := range readmissions {
		if slices.Contains(lostNodes, order.GetNode()) {
			return fmt.Errorf("the former machine of node %d is declared lost, which this withdrawal would undo; repeat `dilmun node replace --withdraw`", order.GetNode())
		}
	}
	return nil
}

func (s *operatorSession) withdrawPendingOrders(ctx context.Context, nodes ...int) error {
	for _, node := range s.fetchFormerLosses(ctx) {
		s.Manifest.Nodes[node].Replaced.WasLost = true
	}
	if err := s.CombineOrders(func() (err error) {
		for _, node := range nodes {
			err = errors.Join(err, s.WithdrawReplacement(node))
		}
		return err
	}); err != nil {
		return err
	}
	return s.pushOrder(ctx, describeNodes(nodes), fmt.Sprintf("The replacement of nodes %v is withdrawn.", nodes))
}
