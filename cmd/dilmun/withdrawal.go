package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

const (
	// formerStartTimeout is the time for which a submission waits for former machines that may be starting.
	formerStartTimeout = 5 * time.Second
	formerPollInterval = 250 * time.Millisecond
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
func (s *operatorSession) withdrawReplacements(ctx context.Context, nodes []int, isForced bool) error {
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
	return s.withdrawPendingOrders(ctx, isForced, nodes...)
}

// fetchFormerLosses returns those of nodes whose former machine is declared lost in a log that lacks the replacement of
// its group, and those for which too few logs answer within timeout.
func (s *operatorSession) fetchFormerLosses(ctx context.Context, nodes []int, timeout time.Duration) (lostNodes, unknownNodes []int) {
	former, coveredNodes := s.RestoreFormerAddresses()
	isOther := func(node int) bool { return !slices.Contains(nodes, node) || !slices.Contains(coveredNodes, node) }
	if len(slices.DeleteFunc(slices.Clone(nodes), isOther)) == 0 {
		return nil, nil
	}
	// The last attempt's error is in unknownNodes.
	_ = wait.Retry(ctx, timeout, formerPollInterval, func() error {
		lostNodes, unknownNodes = ordering.FetchLoggedLosses(ctx, s.sdk, s.Topology, former)
		lostNodes, unknownNodes = slices.DeleteFunc(lostNodes, isOther), slices.DeleteFunc(unknownNodes, isOther)
		return describeUnknownLosses(unknownNodes)
	})
	return lostNodes, unknownNodes
}

// checkFormerLosses returns an error if a withdrawal in orders may readmit a machine that is declared lost.
func (s *operatorSession) checkFormerLosses(ctx context.Context, orders []topology.Order) error {
	var nodes []int
	for _, order := range orders {
		if order.Kind == topology.OrderReplacement && order.Replacement.IsWithdrawn && !order.Lost {
			nodes = append(nodes, order.GetNode())
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	lostNodes, unknownNodes := s.fetchFormerLosses(ctx, nodes, formerStartTimeout)
	if len(lostNodes) > 0 {
		return fmt.Errorf("the former machine of node %d is declared lost, which this withdrawal would undo; repeat `dilmun node replace --withdraw`", lostNodes[0])
	}
	return describeUnknownLosses(unknownNodes)
}

// describeUnknownLosses returns nil if nodes is empty.
func describeUnknownLosses(nodes []int) error {
	if len(nodes) == 0 {
		return nil
	}
	return fmt.Errorf("the former machines of nodes %v may be declared lost, and fewer than %d of their group answer with a log; "+
		"repeat the command once they do, or run `dilmun node replace --withdraw --force`, which declares them lost", nodes, seat.Threshold)
}

// withdrawPendingOrders readmits no former machine that may be declared lost. With isForced it declares those lost about which too few logs answer.
func (s *operatorSession) withdrawPendingOrders(ctx context.Context, isForced bool, nodes ...int) error {
	lostNodes, unknownNodes := s.fetchFormerLosses(ctx, nodes, 0)
	if isForced {
		lostNodes = append(lostNodes, unknownNodes...)
	} else if err := describeUnknownLosses(unknownNodes); err != nil && s.Topology.Operators.IsZero() {
		// A proposal can collect its approvals meanwhile, because its submission asks again.
		return err
	}
	for _, node := range lostNodes {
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
