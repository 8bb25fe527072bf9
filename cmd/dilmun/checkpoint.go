package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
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

const (
	rosterLinksTimeout   = 5 * time.Second
	snapshotPollInterval = 500 * time.Millisecond
	// snapshotWaitMargin is added to two tick periods, for an election and the collection of signatures.
	snapshotWaitMargin = 5 * time.Second
)

// waitForSignedSnapshots returns once the members hold snapshots that checkpoints at rosters can verify. Otherwise a log that
// stopped next would need --allow-unsigned. After the timeout, 4 members of each group suffice, so that no corrupt one blocks the order.
func (s *operatorSession) waitForSignedSnapshots(ctx context.Context, rosters []roster.Roster) error {
	deadline := time.Now().Add(2*s.Topology.Settings.GetTickPeriod() + snapshotWaitMargin)
	for pollCount := 0; ; pollCount++ {
		laggingNodes, err := findLaggingSnapshots(s.Topology.Topology, rosters, s.sdk.FetchTopologyReceipts(ctx))
		switch {
		case len(laggingNodes) == 0:
			return nil
		case time.Now().After(deadline):
			if err == nil {
				fmt.Fprintf(os.Stderr, "dilmun: warning: nodes %v report no snapshot that the new checkpoint can verify; inspect them\n", laggingNodes)
			}
			return err
		case pollCount == 0:
			fmt.Fprintln(os.Stderr, "dilmun: waiting for the next tick, at which the current member keys sign a snapshot")
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(snapshotPollInterval):
		}
	}
}

// findLaggingSnapshots returns the nodes that report a signed snapshot from before the roster to which their group's
// checkpoint moves. The error names each group with such a node in which fewer than 4 members report a later one.
func findLaggingSnapshots(t *topology.Topology, rosters []roster.Roster, receipts []client.TopologyReceipt) (laggingNodes []int, err error) {
	for group, next := range rosters {
		var lagging []int
		signedCount := 0
		for node := group * seat.Count; node < min((group+1)*seat.Count, len(receipts)); node++ {
			switch version := receipts[node].SignedRosterVersion; {
			case version == nil || next.Version <= t.Groups[group].Checkpoint.Version:
			case *version >= next.Version:
				signedCount++
			default:
				lagging = append(lagging, node)
			}
		}
		if laggingNodes = append(laggingNodes, lagging...); len(lagging) > 0 && signedCount < seat.Threshold {
			err = errors.Join(err, fmt.Errorf("%d members of group %d have a snapshot that roster version %d has signed, expected %d; check nodes %v with `dilmun status`, and repeat the command",
				signedCount, group, next.Version, seat.Threshold, lagging))
		}
	}
	return laggingNodes, err
}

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
		trusted, proposed := base.Groups[group].Checkpoint, review.Draft.Groups[group].Checkpoint
		var confirmedCount int
		var causes []error
		// Retired member keys can sign a second chain, so 4 members must have the last link.
		for _, node := range router.ListMembers(group, 0) {
			previous, last, err := followRosterChain(ctx, node, review.Base, trusted, proposed.Version)
			if err == nil && last != proposed {
				err = fmt.Errorf("the proposed checkpoint is NOT roster version %d of the chain", last.Version)
			}
			if err != nil {
				causes = append(causes, fmt.Errorf("node %d: %w", node.Number, err))
			} else if trusted, confirmedCount = previous, confirmedCount+1; confirmedCount == seat.Threshold {
				return nil
			}
		}
		if proven, isLost := fetchCheckpointSubstitute(ctx, base, group); isLost && proven == proposed {
			return nil
		}
		return fmt.Errorf("%d members confirm the proposed checkpoint of group %d, expected %d:\n%w", confirmedCount, group, seat.Threshold, errors.Join(causes...))
	})
}

// fetchNewestRoster returns the newest roster that any of members proves, or else the group's checkpoint or its substitute.
func fetchNewestRoster(ctx context.Context, signed *topology.Signed, group uint16, members []client.NodeStatus) roster.Roster {
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	newest := signed.Groups[group].Checkpoint
	for _, status := range members {
		// After an error, the next member continues the chain.
		_, newest, _ = followRosterChain(ctx, router.GetNode(status.Node), signed.Topology, newest, status.RosterVersion)
	}
	if newest == signed.Groups[group].Checkpoint {
		newest, _ = fetchCheckpointSubstitute(ctx, signed, group)
	}
	return newest
}

// followRosterChain verifies the node's links from trusted to version. It returns the last two verified rosters, also with an error.
func followRosterChain(ctx context.Context, node *routing.Node, t *topology.Topology, trusted roster.Roster, version uint64) (previous, last roster.Roster, err error) {
	group, _ := topology.LocateNode(node.Number)
	scope := roster.Scope{ClusterID: t.ClusterID, Group: group}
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
			if _, err := trusted.FollowChain(scope, []roster.Link{link}, t.Groups[group].KeyRecoveries...); err != nil {
				return previous, trusted, err
			}
			previous, trusted = trusted, link.Roster
		}
	}
	return previous, trusted, nil
}

type fleetCheckpointCommand struct {
	Groups []int `name:"group" placeholder:"G" help:"Move only these groups' checkpoints. The default is every group of which 4 members answer."`
}

func (c *fleetCheckpointCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.validateGroups(c.Groups); err != nil {
		return err
	}
	rosters, isLost := make([]roster.Roster, len(session.Topology.Groups)), make([]bool, len(session.Topology.Groups))
	silent := session.Survey.ListSilentGroups()
	if len(c.Groups) == 0 && len(silent) > 0 {
		fmt.Fprintf(os.Stderr, "dilmun: warning: groups %v do not answer, and keep their checkpoints\n", silent)
	}
	if err := provision.RunInParallel(len(rosters), func(group int) (err error) {
		if !slices.Contains(c.Groups, group) && (len(c.Groups) > 0 || slices.Contains(silent, group)) {
			return nil
		}
		if rosters[group], isLost[group] = fetchRecoveredRoster(ctx, session.Topology, uint16(group)); isLost[group] {
			return nil
		}
		if rosters[group], err = session.sdk.FetchRoster(ctx, group); err != nil {
			return fmt.Errorf("cannot verify the member keys of group %d, which --group can omit: %w", group, err)
		}
		return nil
	}); err != nil {
		return err
	}
	if err := session.waitForSignedSnapshots(ctx, rosters); err != nil {
		return err
	}
	lostCount := 0
	for group, next := range rosters {
		if isLost[group] {
			session.SetNextCheckpoint(uint16(group), next)
			lostCount++
		}
	}
	movedCount, err := session.AdvanceCheckpoints(rosters)
	if err != nil {
		return err
	}
	movedCount += lostCount
	return session.pushOrder(ctx, object{"moved_count": movedCount}, fmt.Sprintf("Moved the checkpoints of %d of %d groups.", movedCount, len(rosters)))
}
