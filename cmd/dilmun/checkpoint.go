package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/operator/rosterchain"
)

const (
	snapshotPollInterval = 500 * time.Millisecond
	// snapshotWaitMargin is added to two tick periods, for an election and the collection of signatures.
	snapshotWaitMargin = 5 * time.Second
)

// waitForGroupKey repeats the survey once the root has the group key that the first order needs. After an upgrade from
// release 51e2c67, only the first tick reserves that key. The order itself reports a root that does not become ready.
func (s *operatorSession) waitForGroupKey(ctx context.Context) error {
	if _, hasKey := s.Survey.FindGroupKey(s.Topology.Root.Group); hasKey || s.Topology.Root.GroupKey != (roster.Key{}) {
		return nil
	}
	if _, err := ordering.WaitForRoot(ctx, s.sdk, s.Topology); err != nil {
		return ctx.Err()
	}
	return s.followNodes(ctx)
}

// waitForSignedSnapshots returns once the members hold snapshots that checkpoints at rosters can verify. Otherwise a log that
// stopped next would need --allow-unsigned. After the timeout, 4 members of each group suffice, so that no corrupt one blocks the order.
func (s *operatorSession) waitForSignedSnapshots(ctx context.Context, rosters []roster.Roster) error {
	var quorumErr error
	announceWait := sync.OnceFunc(func() {
		fmt.Fprintln(os.Stderr, "dilmun: waiting for the next tick, at which the current member keys sign a snapshot")
	})
	err := wait.Retry(ctx, 2*s.Topology.Settings.GetTickPeriod()+snapshotWaitMargin, snapshotPollInterval, func() error {
		var laggingNodes []int
		if laggingNodes, quorumErr = findLaggingSnapshots(s.Topology.Topology, rosters, s.sdk.FetchTopologyReceipts(ctx)); len(laggingNodes) == 0 {
			return nil
		}
		announceWait()
		return fmt.Errorf("nodes %v report no snapshot that the new checkpoint can verify; inspect them", laggingNodes)
	})
	if err != nil && quorumErr == nil {
		fmt.Fprintln(os.Stderr, "dilmun: warning:", err)
	}
	return cmp.Or(ctx.Err(), quorumErr)
}

// findLaggingSnapshots returns the nodes that report a signed snapshot from before the roster to which their group's
// checkpoint moves. The error names each group in which fewer than 4 members report a later one, if it has such a node or fewer than 4 proven ones answer.
// One member alone may have that roster, and a checkpoint at it would halt the log once that member lost its disk.
func findLaggingSnapshots(t *topology.Topology, rosters []roster.Roster, receipts []client.TopologyReceipt) (laggingNodes []int, err error) {
	for group, next := range rosters {
		var lagging, silent []int
		signedCount := 0
		for node := group * seat.Count; node < min((group+1)*seat.Count, len(receipts)); node++ {
			switch version := receipts[node].SignedRosterVersion; {
			case next.Version <= t.Groups[group].Checkpoint.Version:
			case receipts[node].Err != nil || version == nil && !receipts[node].IsProven:
				silent = append(silent, node)
			case version == nil: // An earlier release reports none.
			case *version >= next.Version:
				signedCount++
			default:
				lagging = append(lagging, node)
			}
		}
		if laggingNodes = append(laggingNodes, lagging...); (len(lagging) > 0 || seat.Count-len(silent) < seat.Threshold) && signedCount < seat.Threshold {
			suspects := lagging
			if seat.Count-len(silent) < seat.Threshold {
				suspects = append(suspects, silent...)
			}
			err = errors.Join(err, fmt.Errorf("%d members of group %d have a snapshot that roster version %d has signed, expected %d; check nodes %v with `dilmun status`, and repeat the command",
				signedCount, group, next.Version, seat.Threshold, suspects))
		}
	}
	return laggingNodes, err
}

// verifyCheckpoints checks each checkpoint in which the draft differs from its base, and returns their number.
func verifyCheckpoints(ctx context.Context, review *topology.Review) (movedCount int, err error) {
	var moved []int
	for group := range min(len(review.Base.Groups), len(review.Draft.Groups)) {
		if review.Base.Groups[group].Checkpoint != review.Draft.Groups[group].Checkpoint {
			moved = append(moved, group)
		}
	}
	return len(moved), provision.RunInParallel(len(moved), func(index int) error {
		chain := rosterchain.Open(review.Base, moved[index])
		defer chain.Close()
		return chain.VerifyCheckpoint(ctx, review.Draft.Groups[moved[index]].Checkpoint)
	})
}

type fleetCheckpointCommand struct {
	Groups []int `name:"group" placeholder:"G" help:"Move only these groups' checkpoints. The default is every group of which 4 members answer."`
}

func (c *fleetCheckpointCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := cmp.Or(session.validateGroups(c.Groups), session.waitForGroupKey(ctx)); err != nil {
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
		chain := rosterchain.Open(session.Topology.Topology, group)
		defer chain.Close()
		if rosters[group], isLost[group] = chain.FetchRecovered(ctx); isLost[group] {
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
