package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// checkPending returns errReplacementApplied if the group has applied the node's last replacement.
func (c *nodeReplaceCommand) checkPending(ctx context.Context, session *operatorSession) error {
	group, index := topology.LocateNode(c.Node)
	serial := session.Topology.GetMember(c.Node).Replacement.Serial
	members, err := session.sdk.FetchRoster(ctx, int(group))
	if err == nil && serial > 0 && members.Serials[index] >= serial {
		return fmt.Errorf("%w of node %d; run `dilmun node replace %[2]d` to complete it, or repeat --withdraw if the group needs the former machine's shares", errReplacementApplied, c.Node)
	}
	return err
}

// checkWithdrawnOrders returns an error if a group has applied a replacement that the topology withdraws.
func (s *operatorSession) checkWithdrawnOrders(ctx context.Context) (err error) {
	for node := range s.Topology.GetNodeCount() {
		if s.Topology.GetMember(node).Replacement.IsWithdrawn {
			command := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: node}}
			err = errors.Join(err, command.checkPending(ctx, s))
		}
	}
	return err
}

// checkWithdrawal checks a withdrawal before it is submitted, and has it checked again after its confirmation.
func (c *nodeReplaceCommand) checkWithdrawal(ctx context.Context, session *operatorSession) error {
	session.afterConfirmation = func() error { return c.checkPending(ctx, session) }
	if err := c.checkPending(ctx, session); errors.Is(err, errReplacementApplied) {
		return err
	}
	return nil
}

func (c *nodeReplaceCommand) withdrawOrder(ctx context.Context, session *operatorSession) error {
	order := session.Topology.GetMember(c.Node).Replacement
	if session.Manifest.Nodes[c.Node].IsReversal && !order.IsWithdrawn {
		return c.pushReversal(ctx, session)
	}
	// Without answers from 4 members, only the check after the order decides.
	if err := c.checkPending(ctx, session); errors.Is(err, errReplacementApplied) {
		machines := session.ListFormerMachines(c.Node, order.Serial)
		if len(machines) == 0 {
			return fmt.Errorf("%w of node %d, and this operator directory has no former machine of it; run `dilmun node replace %[2]d` to complete it", errReplacementApplied, c.Node)
		}
		return c.reverseOrder(ctx, session, machines[len(machines)-1])
	} else if entry := session.Manifest.Nodes[c.Node]; err != nil && entry.Replaced == nil && !order.IsWithdrawn && len(entry.FormerMachines) > 0 {
		return fmt.Errorf("the replacement of node %d is applied, and its reversal needs a quorum; follow the remedies of the members without a log first: %w", c.Node, err)
	}
	return c.withdrawPendingOrder(ctx, session)
}

func (c *nodeReplaceCommand) withdrawPendingOrder(ctx context.Context, session *operatorSession) error {
	session.afterConfirmation = func() error { return c.checkPending(ctx, session) }
	if err := session.WithdrawReplacement(c.Node); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"node": c.Node}, fmt.Sprintf("The replacement of node %d is withdrawn.", c.Node))
}

var errReplacementApplied = errors.New("the group has already applied the replacement")
