package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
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
		if err := session.checkSilent(node); err != nil {
			return err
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

func (s *operatorSession) checkSilent(node int) error {
	if node < len(s.Survey.Receipts) && s.Survey.Receipts[node].Err == nil {
		return fmt.Errorf("node %d answers, so group %d is not lost; follow the remedies in `dilmun status`", node, node/seat.Count)
	}
	return nil
}

// checkLostGroups repeats checkSilent for each group in which the draft, and no order, replaces all 7 machines.
func (s *operatorSession) checkLostGroups(review *topology.Review) (err error) {
	for group := range min(len(review.Base.Groups), len(review.Draft.Groups), len(s.Topology.Groups)) {
		if seat.Full.Filter(func(i seat.Index) bool {
			return review.Draft.Groups[group].Members[i].Replacement.Serial <= max(review.Base.Groups[group].Members[i].Replacement.Serial, s.Topology.Groups[group].Members[i].Replacement.Serial)
		}) != 0 {
			continue
		}
		for _, node := range topology.ListNodes(uint16(group), seat.Full) {
			err = cmp.Or(err, s.checkSilent(node))
		}
	}
	return err
}
