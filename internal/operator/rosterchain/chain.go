// Package rosterchain reads and verifies the links between a group's rosters, for the orders that name one.
// It needs no profile: the operators have signed the addresses, and the members the links.
package rosterchain

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const (
	requestTimeout = 5 * time.Second
	// recoveredChainTimeout bounds the search for the first link after a key recovery.
	recoveredChainTimeout = 30 * time.Second
)

// Reader asks the members of one group.
type Reader struct {
	router *routing.Router
	scope  roster.Scope
	group  *topology.Group
}

// Open connects to no node yet. The caller closes the result.
func Open(t *topology.Topology, group int) *Reader {
	signed := &topology.Signed{Topology: t}
	return &Reader{
		router: routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return signed }}),
		scope:  roster.Scope{ClusterID: t.ClusterID, Group: uint16(group)}, group: &t.Groups[group],
	}
}

// Close ends the connections.
func (r *Reader) Close() { r.router.Close() }

func (r *Reader) fetchLinks(ctx context.Context, node int, afterVersion uint64) ([]roster.Link, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := r.router.GetNode(node).Cluster.ListRosterLinks(ctx, &dilmunv1.ListRosterLinksRequest{AfterVersion: afterVersion})
	links := make([]roster.Link, len(response.GetLinks()))
	for i := 0; i < len(links) && err == nil; i++ {
		err = codec.Unmarshal(response.GetLinks()[i], &links[i])
	}
	return links, err
}

// followChain returns trusted and the rosters that node's links verify from it, up to lastVersion. An error says why the result ends earlier.
func (r *Reader) followChain(ctx context.Context, node int, trusted roster.Roster, lastVersion uint64) ([]roster.Roster, error) {
	chain := []roster.Roster{trusted}
	for trusted.Version < lastVersion {
		links, err := r.fetchLinks(ctx, node, trusted.Version)
		if err != nil {
			return chain, err
		} else if len(links) == 0 {
			return chain, fmt.Errorf("its roster chain ends at version %d, before version %d", trusted.Version, lastVersion)
		}
		for _, link := range links[:min(uint64(len(links)), lastVersion-trusted.Version)] {
			if _, err := trusted.FollowChain(r.scope, []roster.Link{link}, r.group.KeyRecoveries...); err != nil {
				return chain, err
			}
			trusted, chain = link.Roster, append(chain, link.Roster)
		}
	}
	return chain, nil
}

// collectChains runs fetch for all members at once, and concatenates the results.
func (r *Reader) collectChains(fetch func(node int) []roster.Roster) []roster.Roster {
	chains := make([][]roster.Roster, seat.Count)
	var requests sync.WaitGroup
	for index, node := range topology.ListNodes(r.scope.Group, seat.Full) {
		requests.Go(func() { chains[index] = fetch(node) })
	}
	requests.Wait()
	return slices.Concat(chains...)
}

// followsCheckpoint reports whether any member's links lead from the checkpoint to target.
func (r *Reader) followsCheckpoint(ctx context.Context, target roster.Roster) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return len(r.collectChains(func(node int) []roster.Roster {
		chain, _ := r.followChain(ctx, node, r.group.Checkpoint, target.Version)
		if chain[len(chain)-1].ComputeDigest() != target.ComputeDigest() {
			return nil
		}
		cancel()
		return chain
	})) > 0
}

// FetchNewest returns the newest roster that any of members proves, or else the checkpoint or its substitute.
func (r *Reader) FetchNewest(ctx context.Context, members []client.NodeStatus) roster.Roster {
	newest := r.group.Checkpoint
	for _, status := range members {
		chain, _ := r.followChain(ctx, status.Node, newest, status.RosterVersion) // After an error, the next member continues the chain.
		newest = chain[len(chain)-1]
	}
	if newest == r.group.Checkpoint {
		newest, _ = r.FetchSubstitute(ctx)
	}
	return newest
}

// VerifyCheckpoint returns an error unless proposed follows from the checkpoint, or is its substitute.
func (r *Reader) VerifyCheckpoint(ctx context.Context, proposed roster.Roster) error {
	trusted, confirmedCount := r.group.Checkpoint, 0
	var causes error
	// Retired member keys can sign a second chain, so 4 members must have the last link.
	for _, node := range topology.ListNodes(r.scope.Group, seat.Full) {
		chain, err := r.followChain(ctx, node, trusted, proposed.Version)
		if last := chain[len(chain)-1]; err == nil && last != proposed {
			err = fmt.Errorf("the proposed checkpoint is NOT roster version %d of the chain", last.Version)
		}
		if err != nil {
			causes = errors.Join(causes, fmt.Errorf("node %d: %w", node, err))
		} else if trusted, confirmedCount = chain[max(0, len(chain)-2)], confirmedCount+1; confirmedCount == seat.Threshold {
			return nil
		}
	}
	if proven, isLost := r.FetchSubstitute(ctx); isLost && proven == proposed {
		return nil
	}
	return fmt.Errorf("%d members confirm the proposed checkpoint of group %d, expected %d:\n%w", confirmedCount, r.scope.Group, seat.Threshold, causes)
}

// FetchFormerKey returns the member key that a seat had when the group applied order.
// The order's own roster may be older, and a key that was replaced since is erased, or may be stolen.
func (r *Reader) FetchFormerKey(ctx context.Context, index seat.Index, order topology.Replacement) (key roster.Key, isProven bool) {
	trusted := r.group.Checkpoint
	if trusted.Serials[index] >= order.Serial {
		// The links before the checkpoint are deleted.
		return key, false
	}
	if order.Roster.Version > trusted.Version && order.Roster.Serials[index] < order.Serial {
		trusted = order.Roster
	}
	for _, node := range topology.ListNodes(r.scope.Group, seat.Full) {
		chain, _ := r.followChain(ctx, node, trusted, math.MaxUint64) // After an error, the next member continues the chain.
		if first := slices.IndexFunc(chain, func(members roster.Roster) bool { return members.Serials[index] >= order.Serial }); first > 0 {
			// The roster before a key recovery may lack the machine's last rotations.
			digest := chain[first-1].ComputeDigest()
			return chain[first-1].Keys[index], !slices.ContainsFunc(r.group.KeyRecoveries, func(recovery roster.KeyRecovery) bool { return recovery.RosterDigest == digest })
		}
		trusted = chain[len(chain)-1]
	}
	return key, false
}

// FetchSubstitute returns the roster that 4 members prove under the checkpoint's keys or those of a later key recovery, if no chain leads from
// the checkpoint to it. A recovery order has then given up the entry of the checkpoint. Otherwise it returns the checkpoint.
func (r *Reader) FetchSubstitute(ctx context.Context) (proven roster.Roster, isLost bool) {
	if proven, isLost = r.FetchRecovered(ctx); isLost {
		return proven, true
	}
	checkpoint := r.group.Checkpoint
	proven = r.router.FetchProvenRoster(ctx, r.scope.Group, checkpoint, requestTimeout)
	// A proof can be replayed, and the keys that an earlier roster does not share with the checkpoint may have been stolen.
	shared := seat.Full.Filter(func(i seat.Index) bool { return proven.Keys[i] == checkpoint.Keys[i] })
	if proven.Version <= checkpoint.Version && shared.GetSize() < seat.Threshold || r.followsCheckpoint(ctx, proven) {
		return checkpoint, false
	}
	return proven, true
}

// FetchRecovered returns the newest roster to which the links of 4 members lead from the keys of the group's last key recovery.
// isLost is false if the checkpoint has moved since that order, or if a chain leads from the checkpoint to that roster.
func (r *Reader) FetchRecovered(ctx context.Context) (newest roster.Roster, isLost bool) {
	order, isFound := r.group.FindKeyRecoveryAfterCheckpoint()
	if !isFound {
		return newest, false
	}
	holderCounts := map[roster.Roster]int{}
	for _, members := range r.collectChains(func(node int) []roster.Roster { return r.fetchRecoveredChain(ctx, node, order) }) {
		if holderCounts[members]++; holderCounts[members] == seat.Threshold && members.Version > newest.Version {
			newest = members
		}
	}
	return newest, newest.Version > 0 && !r.followsCheckpoint(ctx, newest)
}

// fetchRecoveredChain returns the node's rosters, starting at a link that the keys of order have certified.
// The order names no roster version, so the search descends from that of the checkpoint.
func (r *Reader) fetchRecoveredChain(ctx context.Context, node int, order roster.KeyRecovery) []roster.Roster {
	ctx, cancel := context.WithTimeout(ctx, recoveredChainTimeout)
	defer cancel()
	for version := r.group.Checkpoint.Version; ; version-- {
		links, err := r.fetchLinks(ctx, node, version)
		if first := slices.IndexFunc(links, func(link roster.Link) bool { return order.HasCertifiedLink(r.scope, link) }); first >= 0 {
			chain, _ := r.followChain(ctx, node, links[first].Roster, math.MaxUint64) // Each chain ends with an error.
			return chain
		}
		if err != nil || version == 0 {
			return nil
		}
	}
}
