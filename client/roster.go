package client

import (
	"context"
	"fmt"
	"sync"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/routing"
)

// Roster lists the member keys of a group, in the fields Version, Keys and Serials.
type Roster = roster.Roster

// rosterCache holds the newest roster of a group that the client has verified.
type rosterCache struct {
	mutex  sync.Mutex
	newest Roster
}

// mergeRoster records a verified candidate, and returns the newest of it, the
// cached roster and the topology's checkpoint.
func (c *Client) mergeRoster(group uint16, candidate Roster) Roster {
	checkpoint := c.topology.Load().Groups[group].Checkpoint
	entry, isCached := c.rosters.Load(group)
	if !isCached {
		entry, _ = c.rosters.LoadOrStore(group, &rosterCache{newest: checkpoint})
	}
	cache := entry.(*rosterCache)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if candidate.Version > cache.newest.Version {
		cache.newest = candidate
	}
	if checkpoint.Version >= cache.newest.Version {
		cache.newest = checkpoint
	}
	return cache.newest
}

func (c *Client) getKnownRoster(group uint16) Roster { return c.mergeRoster(group, Roster{}) }

// followRoster verifies the node's roster links until the client knows
// minVersion or the node has no more, and returns the newest known roster.
func (c *Client) followRoster(ctx context.Context, group uint16, node *routing.Node, minVersion uint64) (Roster, error) {
	known := c.getKnownRoster(group)
	for known.Version < minVersion {
		response, err := node.Cluster.ListRosterLinks(ctx, &dilmunv1.ListRosterLinksRequest{AfterVersion: known.Version})
		if err != nil {
			// A node drops the links before its checkpoint, which is in its topology.
			if c.follower.PollTopology(ctx, []*routing.Node{node}, c.options.Timeout) == nil && c.getKnownRoster(group).Version > known.Version {
				known = c.getKnownRoster(group)
				continue
			}
			return Roster{}, fmt.Errorf("cannot fetch roster links: %v", err) //nolint:errorlint // The code must not pass for the request's.
		}
		links := make([]roster.Link, len(response.GetLinks()))
		if len(links) == 0 {
			break
		}
		for i, data := range response.GetLinks() {
			if err := codec.Unmarshal(data, &links[i]); err != nil {
				return Roster{}, fmt.Errorf("malformed roster link: %w", err)
			}
		}
		next, err := known.FollowChain(roster.Scope{ClusterID: c.topology.Load().ClusterID, Group: group}, links)
		if err != nil {
			return Roster{}, fmt.Errorf("invalid roster chain: %w", err)
		}
		known = c.mergeRoster(group, next)
	}
	return known, nil
}

// FetchRoster returns the group's current roster: the newest that 4 members
// have, verified from the topology's checkpoint.
func (c *Client) FetchRoster(ctx context.Context, group int) (Roster, error) {
	if err := c.checkGroup(ctx, group); err != nil {
		return Roster{}, err
	}
	var answered seat.Set
	_, err := routing.Run(ctx, c.router, routing.Call[Roster]{
		Group: uint16(group), Class: routing.Write, QuorumTimeout: c.options.Timeout,
		Send: func(ctx context.Context, node *routing.Node) (Roster, error) {
			return c.followRoster(ctx, uint16(group), node, ^uint64(0))
		},
		Collect: func(node *routing.Node, _ Roster) int {
			answered = answered.With(node.GetSeat())
			return seat.Threshold - answered.GetSize()
		},
	})
	if err != nil {
		return Roster{}, err
	}
	return c.getKnownRoster(uint16(group)), nil
}
