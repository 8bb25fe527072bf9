package main

import (
	"context"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// repeatChecks runs the checks of a proposal's command again, because the fleet may have changed while the
// approvals were collected. It derives them from the proposal's changes. The nodes check the orders that name a boot ID.
func (s *operatorSession) repeatChecks(ctx context.Context, review *topology.Review) error {
	if provision.IsRetirement(review.Base, review.Draft) {
		if err := checkIssuer(ctx, s, review.Draft.CACertificates); err != nil {
			return err
		}
	}
	var lostNodes, checkedNodes []int
	var err error
	for _, order := range review.Orders {
		switch node, replacement := order.GetNode(), order.Replacement; {
		case order.Kind == topology.OrderAdmission && order.Lost:
			lostNodes = append(lostNodes, node)
		case order.Kind != topology.OrderReplacement, replacement.Revision > 0 && !replacement.IsWithdrawn:
		case replacement.IsWithdrawn:
			if applied := s.checkPending(ctx, node); errors.Is(applied, ordering.ErrReplacementApplied) {
				err = errors.Join(err, applied)
			}
		case replacement.SkipsShareCheck && order.Lost:
			// Only a reversal leaves its machine declared lost.
			err = errors.Join(err, s.checkReversal(ctx, node))
		case !replacement.SkipsShareCheck && !s.Confirmation.IsForced:
			checkedNodes = append(checkedNodes, node)
		}
	}
	return errors.Join(err, s.checkLostGroups(review), s.checkRecoveries(ctx), s.checkStopped(ctx, lostNodes), s.checkShares(ctx, checkedNodes))
}
