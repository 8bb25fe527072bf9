package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// repeatChecks runs the checks of a proposal's command again, because the fleet may have changed while the
// approvals were collected. It derives them from the proposal's changes. The nodes check the orders that name a boot ID.
func (s *operatorSession) repeatChecks(ctx context.Context, review *topology.Review) error {
	if s.Topology == nil {
		return nil // The proposal is the first enrollment.
	}
	if provision.IsRetirement(review.Base, review.Draft) {
		if err := checkIssuer(ctx, s, review.Draft.CACertificates); err != nil {
			return err
		}
	}
	var lostNodes, checkedNodes []int
	lostShards := map[int]topology.LostShards{}
	err := s.checkDraft(review)
	for _, order := range review.Orders {
		// An earlier submission may have stored the order, whose effect must not fail its check.
		isStored := order.IsInEffect(s.Topology.Topology)
		switch node, replacement := order.GetNode(), order.Replacement; {
		case order.Kind == topology.OrderAdmission && order.Lost:
			lostNodes = append(lostNodes, node)
		case order.Kind == topology.OrderLostShards && !isStored:
			lostShards[int(order.Group)] = order.LostShards
		case order.Kind == topology.OrderResumeErasure && !isStored && s.Topology.Groups[order.Group].Recovery != review.Base.Groups[order.Group].Recovery:
			err = errors.Join(err, fmt.Errorf("group %d has had another recovery order, whose erasure hold this order would end too; repeat `dilmun fleet resume-erasure` if that is intended", order.Group))
		case order.Kind != topology.OrderReplacement:
		case replacement.IsWithdrawn:
			if applied := s.checkPending(ctx, node); errors.Is(applied, ordering.ErrReplacementApplied) {
				err = errors.Join(err, applied)
			}
		case replacement.SkipsShareCheck && !order.Lost && !s.isShareCheckWaived(node, replacement.Serial):
			err = errors.Join(err, fmt.Errorf("node %d is no longer declared lost, so its replacement may not skip the share check; repeat `dilmun node replace %[1]d`", node))
		case replacement.Revision > 0:
		case replacement.SkipsShareCheck && order.Lost:
			// Only a reversal leaves its machine declared lost.
			err = errors.Join(err, s.checkReversal(ctx, node))
		case !replacement.SkipsShareCheck && !s.Confirmation.IsForced:
			checkedNodes = append(checkedNodes, node)
		}
	}
	return errors.Join(err, provision.MarkLost(s.Topology.Clone(), lostNodes), s.checkRecoveries(ctx), s.checkStopped(ctx, lostNodes),
		s.checkShares(ctx, checkedNodes), s.checkLostShards(ctx, lostShards), s.checkFormerLosses(ctx, review.Orders))
}

// isShareCheckWaived reports whether node is declared lost, or its replacement with the given serial skips the share check already.
func (s *operatorSession) isShareCheckWaived(node int, serial uint64) bool {
	member := s.Topology.GetMember(node)
	return member.Lost || member.Replacement.Serial >= serial && member.Replacement.SkipsShareCheck
}

// checkDraft repeats the checks of the orders that change the body.
func (s *operatorSession) checkDraft(review *topology.Review) error {
	err := s.checkLostGroups(review)
	if review.IsRootMove() {
		err = errors.Join(err, s.checkRoot(int(review.Draft.Root.Group)))
	}
	if s.Confirmation.IsHandover {
		err = errors.Join(err, s.CheckUnloggedOrders())
	}
	return err
}
