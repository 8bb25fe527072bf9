package routing

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"golang.org/x/sync/singleflight"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// RosterFollower holds the newest verified roster of each group. It is safe for concurrent use.
type RosterFollower struct {
	router     *Router
	topologies *TopologyFollower
	proofs     singleflight.Group

	mutex   sync.Mutex
	rosters map[uint16]roster.Roster
}

// NewRosterFollower returns a follower that starts at the checkpoints in the router's topology.
func NewRosterFollower(router *Router, topologies *TopologyFollower) *RosterFollower {
	return &RosterFollower{router: router, topologies: topologies, rosters: map[uint16]roster.Roster{}}
}

// mergeRoster records a verified candidate, and returns the newest of it, the
// cached roster and the topology's checkpoint.
func (f *RosterFollower) mergeRoster(group uint16, candidate roster.Roster) roster.Roster {
	checkpoint := f.router.config.GetTopology().Groups[group].Checkpoint
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if candidate.Version > f.rosters[group].Version {
		f.rosters[group] = candidate
	}
	if checkpoint.Version >= f.rosters[group].Version {
		return checkpoint
	}
	return f.rosters[group]
}

// GetRoster returns the newest known roster of a group in the topology.
func (f *RosterFollower) GetRoster(group uint16) roster.Roster {
	return f.mergeRoster(group, roster.Roster{})
}

// FollowRoster verifies the node's roster links until minVersion is known or
// the node has no more, and returns the newest known roster of its group.
func (f *RosterFollower) FollowRoster(ctx context.Context, node *Node, minVersion uint64) (roster.Roster, error) {
	group, _ := topology.LocateNode(node.Number)
	known := f.GetRoster(group)
	for known.Version < minVersion {
		// A caller that asks for all links, such as for a checkpoint, gets no proof instead.
		if minVersion != math.MaxUint64 {
			if known = f.skipLinks(ctx, group, minVersion); known.Version >= minVersion {
				break
			}
		}
		response, err := node.Cluster.ListRosterLinks(ctx, &dilmunv1.ListRosterLinksRequest{AfterVersion: known.Version})
		if err != nil {
			// A node drops the links before its checkpoint, which is in its topology.
			if f.topologies.PollTopology(ctx, []*Node{node}, connectTimeout) == nil && f.GetRoster(group).Version > known.Version {
				known = f.GetRoster(group)
				continue
			}
			return roster.Roster{}, fmt.Errorf("cannot fetch roster links: %v", err) //nolint:errorlint // The code must not pass for the request's.
		}
		links := make([]roster.Link, len(response.GetLinks()))
		if len(links) == 0 {
			break
		}
		for i, data := range response.GetLinks() {
			if err := codec.Unmarshal(data, &links[i]); err != nil {
				return roster.Roster{}, fmt.Errorf("malformed roster link: %w", err)
			}
		}
		next, err := known.FollowChain(roster.Scope{ClusterID: f.router.config.GetTopology().ClusterID, Group: group}, links)
		if err != nil {
			return roster.Roster{}, fmt.Errorf("invalid roster chain: %w", err)
		}
		known = f.mergeRoster(group, next)
	}
	return known, nil
}

// Vote is the digest of one member's answer.
type Vote struct {
	Digest [32]byte
	// AttestedBy is the member key that signed Digest, or zero.
	AttestedBy roster.Key
}

// VerifyAttestation returns the node's vote for digest. It is not attested if
// attestation is nil, or if the node's key has been replaced since.
func (f *RosterFollower) VerifyAttestation(ctx context.Context, node *Node, digest [32]byte, attestation *dilmunv1.Attestation) (Vote, error) {
	vote := Vote{Digest: digest}
	if attestation == nil {
		return vote, nil
	}
	current, err := f.FollowRoster(ctx, node, attestation.GetRosterVersion())
	if err != nil {
		return vote, err
	}
	if key := current.Keys[node.GetSeat()]; key.Verify(digest, attestation.GetSignature()) {
		vote.AttestedBy = key
	} else if attestation.GetRosterVersion() >= current.Version {
		return vote, errors.New("the attestation is not signed by the node's member key")
	}
	return vote, nil
}

// FindAgreement returns the largest set of seats that attest the same digest. Only the keys
// of one roster count: member keys that were stolen at different times must not add up to a quorum.
func (f *RosterFollower) FindAgreement(group uint16, votes *[seat.Count]Vote) (agreeing seat.Set) {
	current := f.GetRoster(group)
	attested := seat.Full.Filter(func(i seat.Index) bool {
		return votes[i].AttestedBy != roster.Key{} && votes[i].AttestedBy == current.Keys[i]
	})
	for candidate := range attested.All() {
		matching := attested.Filter(func(i seat.Index) bool { return votes[i].Digest == votes[candidate].Digest })
		if matching.GetSize() > agreeing.GetSize() {
			agreeing = matching
		}
	}
	return agreeing
}
