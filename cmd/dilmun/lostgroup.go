package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// replaceLostGroups has the root certify the replacements, because their groups have no log.
func (c *nodeReplaceCommand) replaceLostGroups(ctx context.Context, session *operatorSession, changes []seatChange) error {
	if c.Requests == "" || c.Withdraw {
		return errors.New("--lost-group needs --requests DIR, and excludes --withdraw")
	}
	for _, node := range c.Nodes {
		for peer := range seat.Count {
			if peer += node - node%seat.Count; !slices.Contains(c.Nodes, peer) {
				return fmt.Errorf("--lost-group needs a request for each node of group %d, and has none for node %d", node/seat.Count, peer)
			}
		}
		if session.Survey.Receipts[node].Err == nil {
			return fmt.Errorf("node %d answers, so group %d is not lost; follow the remedies in `dilmun status`", node, node/seat.Count)
		}
	}
	if err := session.ReplaceLostGroups(func() error {
		for _, change := range changes {
			placement, err := change.applyTo(session.Manifest.Nodes[change.request.Node].Placement)
			if err == nil {
				err = session.ReplaceNode(change.request, placement, false, true, roster.Roster{})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return session.pushOrder(ctx, describeNodes(c.Nodes), fmt.Sprintf("Nodes %v are replaced. Continue with the runbook: install the manifest, and give one node the copy of the chunks.", c.Nodes))
}
