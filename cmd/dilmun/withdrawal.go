package main

import (
	"context"
	"errors"
	"fmt"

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

func (s *operatorSession) withdrawPendingOrders(ctx context.Context, nodes ...int) error {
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
