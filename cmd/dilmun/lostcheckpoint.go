package main

import (
	"context"
	"fmt"
	"os"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// fetchCheckpointSubstitute returns the roster that 4 members prove under the checkpoint's keys or those of a later key recovery, if no chain leads from
// the checkpoint to it. A recovery order has then given up the entry of the checkpoint.
func fetchCheckpointSubstitute(ctx context.Context, signed *topology.Signed, group uint16) (proven roster.Roster, isLost bool) {
	if proven, isLost = fetchRecoveredRoster(ctx, signed, group); isLost {
		return proven, true
	}
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	checkpoint := signed.Groups[group].Checkpoint
	proven = router.FetchProvenRoster(ctx, group, checkpoint, rosterLinksTimeout)
	// A proof can be replayed, and the keys that an earlier roster does not share with the checkpoint may have been stolen.
	shared := seat.Full.Filter(func(i seat.Index) bool { return proven.Keys[i] == checkpoint.Keys[i] })
	if proven.ComputeDigest() == checkpoint.ComputeDigest() || proven.Version <= checkpoint.Version && shared.GetSize() < seat.Threshold {
		return checkpoint, false
	}
	for _, node := range router.ListMembers(group, 0) {
		if _, last, _ := followRosterChain(ctx, node, signed.Topology, checkpoint, proven.Version); last == proven {
			return checkpoint, false
		}
	}
	return proven, true
}

// findLostCheckpoint returns the substitute for a lost checkpoint, from which no new machine could verify its rejoin, or nil. newest is the result of fetchNewestRoster.
func findLostCheckpoint(ctx context.Context, signed *topology.Signed, group uint16, newest roster.Roster) *roster.Roster {
	proven, isLost := fetchCheckpointSubstitute(ctx, signed, group)
	if !isLost || proven.Version < newest.Version {
		return nil
	}
	fmt.Fprintf(os.Stderr, "dilmun: the log of group %d lacks its checkpoint, so the order moves that to roster version %d\n", group, proven.Version)
	return &proven
}
