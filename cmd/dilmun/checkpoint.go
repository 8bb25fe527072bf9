package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

const rosterLinksTimeout = 5 * time.Second

// verifyCheckpoints checks that the roster chain leads from each checkpoint of the base to that of the draft, and
// returns the number that differ. It needs no profile: the operators signed the base's addresses, and the members the links.
func verifyCheckpoints(ctx context.Context, review *topology.Review) (movedCount int, err error) {
	var moved []uint16
	for group := range min(len(review.Base.Groups), len(review.Draft.Groups)) {
		if review.Base.Groups[group].Checkpoint != review.Draft.Groups[group].Checkpoint {
			moved = append(moved, uint16(group))
		}
	}
	base := &topology.Signed{Topology: review.Base}
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return base }})
	defer router.Close()
	return len(moved), provision.RunInParallel(len(moved), func(index int) error {
		group := moved[index]
		scope, trusted, proposed := roster.Scope{ClusterID: base.ClusterID, Group: group}, base.Groups[group].Checkpoint, review.Draft.Groups[group].Checkpoint
		var confirmedCount int
		var causes []error
		// Retired member keys can sign a second chain, so 4 members must have the last link.
		for _, node := range router.ListMembers(group, 0) {
			previous, last, err := followRosterChain(ctx, node, scope, trusted, proposed.Version)
			if err == nil && last != proposed {
				err = fmt.Errorf("the proposed checkpoint is NOT roster version %d of the chain", last.Version)
			}
			if err != nil {
				causes = append(causes, fmt.Errorf("node %d: %w", node.Number, err))
			} else if trusted, confirmedCount = previous, confirmedCount+1; confirmedCount == seat.Threshold {
				return nil
			}
		}
		return fmt.Errorf("%d members confirm the proposed checkpoint of group %d, expected %d:\n%w", confirmedCount, group, seat.Threshold, errors.Join(causes...))
	})
}

// fetchNewestRoster returns the newest roster that any of members proves, or else the group's checkpoint.
func fetchNewestRoster(ctx context.Context, signed *topology.Signed, group uint16, members []client.NodeStatus) roster.Roster {
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	newest := signed.Groups[group].Checkpoint
	for _, status := range members {
		// After an error, the next member continues the chain.
		_, newest, _ = followRosterChain(ctx, router.GetNode(status.Node), roster.Scope{ClusterID: signed.ClusterID, Group: group}, newest, status.RosterVersion)
	}
	return newest
}

// followRosterChain verifies the node's links from trusted to version. It returns the last two verified rosters, also with an error.
func followRosterChain(ctx context.Context, node *routing.Node, scope roster.Scope, trusted roster.Roster, version uint64) (previous, last roster.Roster, err error) {
	for trusted.Version < version {
		callCtx, cancel := context.WithTimeout(ctx, rosterLinksTimeout)
		response, err := node.Cluster.ListRosterLinks(callCtx, &dilmunv1.ListRosterLinksRequest{AfterVersion: trusted.Version})
		if cancel(); err != nil {
			return previous, trusted, err
		}
		links := response.GetLinks()
		if len(links) == 0 {
			return previous, trusted, fmt.Errorf("its roster chain ends at version %d, before version %d", trusted.Version, version)
		}
		for _, data := range links[:min(uint64(len(links)), version-trusted.Version)] {
			var link roster.Link
			if err := codec.Unmarshal(data, &link); err != nil {
				return previous, trusted, err
			}
			if _, err := trusted.FollowChain(scope, []roster.Link{link}); err != nil {
				return previous, trusted, err
			}
			previous, trusted = trusted, link.Roster
		}
	}
	return previous, trusted, nil
}
