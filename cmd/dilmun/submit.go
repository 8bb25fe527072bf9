package main

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// repeatChecks runs the checks of a proposal's command again, because the fleet may have changed while the
// approvals were collected. It derives them from the proposal's changes. The nodes check the orders that name a boot ID.
func (s *operatorSession) repeatChecks(ctx context.Context, review *topology.Review) error {
	if ids := s.Confirmation.UnconfirmedIDs; len(ids) > 0 {
		held, isProven, err := s.fetchHeldTopologies(ctx)
		if err != nil {
			return err
		}
		s.fetchNodeReports(ctx)
		return s.CheckUnconfirmed(ids, held, isProven)
	}
	// A resolution of a conflict keeps what the nodes already hold.
	if len(review.Discarded) > 0 {
		return nil
	}
	if provision.IsRetirement(review.Base, review.Draft) {
		if err := checkIssuer(ctx, s, review.Draft.CACertificates); err != nil {
			return err
		}
	}
	if err := s.checkRecoveries(ctx); err != nil {
		return err
	}
	for node := range review.Base.GetNodeCount() {
		if err := s.repeatMemberChecks(ctx, node, review.Base.GetMember(node), review.Draft.GetMember(node)); err != nil {
			return err
		}
	}
	return nil
}

func (s *operatorSession) repeatMemberChecks(ctx context.Context, node int, previous, next *topology.Member) error {
	command := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: node}}
	switch order := next.Replacement; {
	case order.IsWithdrawn && !previous.Replacement.IsWithdrawn:
		return command.checkWithdrawal(ctx, s)
	case order.Serial > previous.Replacement.Serial && order.SkipsShareCheck && next.Lost:
		// Only a reversal leaves its machine declared lost.
		return command.checkReversal(ctx, s)
	case next.Lost && !previous.Lost:
		return checkStopped(ctx, s, node)
	case order.Serial > previous.Replacement.Serial && !order.SkipsShareCheck && !s.Confirmation.IsForced:
		return command.checkShares(ctx, s)
	}
	return nil
}
