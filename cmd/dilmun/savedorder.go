package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// checkSavedOrders repeats the checks of the orders that an earlier command has saved, for each group that has not received them.
func (s *operatorSession) checkSavedOrders(ctx context.Context) error {
	// A recovery order may be what a saved order waits for.
	if s.savedTopology == nil || len(s.Confirmation.WaitingNodes)+len(s.Confirmation.ReadmittedNodes) > 0 {
		return nil
	}
	// A revocation must not wait.
	if len(s.Topology.Credentials) < len(s.savedTopology.Credentials) && s.Topology.ApprovedID != s.savedTopology.ApprovedID {
		return nil
	}
	for group, members := range slices.Collect(slices.Chunk(s.heldTopologies, seat.Count)) {
		base := findNewestTopology(members, seat.Threshold)
		if base == nil {
			// So few members can all lack a confirmed order, which any other node may have.
			base = findNewestTopology(s.heldTopologies, 1)
		}
		if base == nil || group >= min(len(base.Groups), len(s.savedTopology.Groups)) || !s.savedTopology.Includes(base.ApprovedID) {
			continue
		}
		if err := s.checkSavedGroupOrders(ctx, group, base.Topology); err != nil {
			return fmt.Errorf("a saved order is not sent, because the fleet has changed since its checks: %w\n"+
				"Remove the cause and run `dilmun fleet push`, or give the opposite order", err)
		}
	}
	return nil
}

// findNewestTopology returns nil if fewer than minAnswerCount of members answer.
func findNewestTopology(members []*topology.Signed, minAnswerCount int) (newest *topology.Signed) {
	answerCount := 0
	for _, signed := range members {
		if signed == nil {
			continue
		}
		if answerCount++; newest == nil || signed.ApprovedID.Version > newest.ApprovedID.Version {
			newest = signed
		}
	}
	if answerCount < minAnswerCount {
		return nil
	}
	return newest
}

// checkSavedGroupOrders covers the changes from base that the present order has not undone.
func (s *operatorSession) checkSavedGroupOrders(ctx context.Context, group int, base *topology.Topology) (err error) {
	if provision.IsRetirement(base, s.savedTopology.Topology) && provision.IsRetirement(base, s.Topology.Topology) {
		err = checkIssuer(ctx, s, s.Topology.CACertificates)
	}
	for node := group * seat.Count; node < (group+1)*seat.Count && err == nil; node++ {
		switch previous, saved := base.GetMember(node), s.savedTopology.GetMember(node); {
		case *saved != *s.Topology.GetMember(node), saved.Replacement.IsWithdrawn && !previous.Replacement.IsWithdrawn:
		case saved.Replacement.Serial > previous.Replacement.Serial:
			if !saved.Replacement.SkipsShareCheck && !s.Confirmation.IsForced {
				err = (&nodeReplaceCommand{nodeArgument: nodeArgument{Node: node}}).checkShares(ctx, s)
			}
		case saved.Lost && !previous.Lost:
			err = checkStopped(ctx, s, node)
		}
	}
	return err
}
