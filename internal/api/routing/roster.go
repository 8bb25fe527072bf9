package routing

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// rosterCache holds the newest roster that the Router has verified since the group's last recovery order.
type rosterCache struct {
	// roster is guarded by groupState.mutex.
	roster roster.Roster
	// branchCheckTime is the start of the last proof that a conflict with roster has caused. Only a call in Router.proofs uses it.
	branchCheckTime time.Time
}

// getRosterCache starts an empty cache at each recovery order, because the adopted state may lack the latest rotations.
// A call that began before the order keeps the former cache, so it cannot restore an abandoned roster.
func (r *Router) getRosterCache(group uint16) *rosterCache {
	state := r.getGroup(group)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if order := &r.config.GetTopology().FindGroup(group).Recovery; order.Serial != 0 && *order != state.recovery {
		state.recovery, state.rosterCache = *order, nil
	}
	if state.rosterCache == nil {
		state.rosterCache = new(rosterCache)
	}
	return state.rosterCache
}

// mergeRoster records a verified candidate, and returns the newest of it, the
// cached roster and the topology's checkpoint.
func (r *Router) mergeRoster(group uint16, cache *rosterCache, candidate roster.Roster) roster.Roster {
	checkpoint, state := r.config.GetTopology().FindGroup(group).Checkpoint, r.getGroup(group)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if candidate.Version > cache.roster.Version {
		cache.roster = candidate
	}
	if checkpoint.Version >= cache.roster.Version {
		return checkpoint
	}
	return cache.roster
}

// loadRoster returns the newest known roster of a group, and the cache for the rosters that are verified from it.
func (r *Router) loadRoster(group uint16) (roster.Roster, *rosterCache) {
	cache := r.getRosterCache(group)
	return r.mergeRoster(group, cache, roster.Roster{}), cache
}

// GetRoster returns the newest known roster of a group in the topology.
func (r *Router) GetRoster(group uint16) roster.Roster {
	known, _ := r.loadRoster(group)
	return known
}

// FollowRoster verifies the node's roster links until minVersion is known or
// the node has no more, and returns the newest known roster of its group.
func (r *Router) FollowRoster(ctx context.Context, node *Node, minVersion uint64) (roster.Roster, error) {
	group, _ := topology.LocateNode(node.Number)
	known, cache := r.loadRoster(group)
	for known.Version < minVersion {
		// A caller that asks for all links, such as for a checkpoint, gets no proof instead.
		if minVersion != math.MaxUint64 {
			r.skipLinks(ctx, group, minVersion)
			if known, cache = r.loadRoster(group); known.Version >= minVersion {
				break
			}
		}
		response, err := node.Cluster.ListRosterLinks(ctx, &dilmunv1.ListRosterLinksRequest{AfterVersion: known.Version})
		if err != nil {
			// A node drops the links before its checkpoint, which is in its topology.
			if r.PollTopology(ctx, []*Node{node}, connectTimeout) == nil && r.GetRoster(group).Version > known.Version {
				known, cache = r.loadRoster(group)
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
		signed := r.config.GetTopology()
		next, err := known.FollowChain(roster.Scope{ClusterID: signed.ClusterID, Group: group}, links, signed.FindGroup(group).KeyRecoveries...)
		if err != nil && !r.replaceAbandonedRoster(ctx, group, known) {
			return roster.Roster{}, fmt.Errorf("invalid roster chain: %w", err)
		}
		r.mergeRoster(group, cache, next)
		known, cache = r.loadRoster(group)
	}
	return known, nil
}

// Vote is one member's answer, and its attestation of the answer's digest.
type Vote[Answer any] struct {
	Answer      Answer
	Digest      [32]byte
	Attestation *dilmunv1.Attestation
	// Unattested covers the fields that earlier releases do not attest. Votes agree only if it is equal too.
	Unattested [32]byte

	// attestedBy is the member key that signed Digest, or zero.
	attestedBy roster.Key
}

func (v *Vote[Answer]) agreesWith(other *Vote[Answer]) bool {
	return v.Digest == other.Digest && v.Unattested == other.Unattested
}

// Tally holds each member's last vote, and the largest set of them that attest the same digest.
type Tally[Answer any] struct {
	Votes    [seat.Count]Vote[Answer]
	Agreeing seat.Set
	// IsUnanimous makes RequireAgreement wait for all 7 members.
	IsUnanimous bool
}

// RequireAgreement makes call verify each vote, and succeed once 4 members agree. At most 3 are corrupt, so that answer is
// the group's. Only the keys of one roster count: member keys that were stolen at different times must not add up to a quorum.
func (t *Tally[Answer]) RequireAgreement(r *Router, call *Call[Vote[Answer]]) {
	var responders, settled seat.Set
	send := call.Send
	call.settled = &settled
	call.Send = func(ctx context.Context, node *Node) (Vote[Answer], error) {
		vote, err := send(context.WithValue(ctx, comparedKey{}, true), node)
		if err == nil {
			vote.attestedBy, err = r.VerifyAttestation(ctx, node, vote.Digest, vote.Attestation)
		}
		return vote, err
	}
	call.Collect = func(node *Node, vote Vote[Answer]) (missingCount int) {
		keys := r.GetRoster(call.Group).Keys
		t.Votes[node.GetSeat()], t.Agreeing = vote, 0
		attested := seat.Full.Filter(func(i seat.Index) bool { return keys[i] != roster.Key{} && t.Votes[i].attestedBy == keys[i] })
		for candidate := range attested.All() {
			if matching := attested.Filter(func(i seat.Index) bool { return t.Votes[i].agreesWith(&t.Votes[candidate]) }); matching.GetSize() > t.Agreeing.GetSize() {
				t.Agreeing = matching
			}
		}
		// Until a vote differs, only further members can complete the call.
		if responders, settled = responders.With(node.GetSeat()), 0; responders == t.Agreeing {
			settled = responders
		}
		if t.IsUnanimous {
			return seat.Count - t.Agreeing.GetSize()
		}
		return seat.Threshold - t.Agreeing.GetSize()
	}
}

// VerifyAttestation returns the node's member key if that has signed digest. The result is zero if
// attestation is nil, or if the node's key has been replaced since.
func (r *Router) VerifyAttestation(ctx context.Context, node *Node, digest [32]byte, attestation *dilmunv1.Attestation) (attestedBy roster.Key, err error) {
	if attestation == nil {
		return attestedBy, nil
	}
	current, err := r.FollowRoster(ctx, node, attestation.GetRosterVersion())
	if key := current.Keys[node.GetSeat()]; err == nil && key.Verify(digest, attestation.GetSignature()) {
		attestedBy = key
	} else if err == nil && attestation.GetRosterVersion() >= current.Version {
		if group, _ := topology.LocateNode(node.Number); r.replaceAbandonedRoster(ctx, group, current) {
			return r.VerifyAttestation(ctx, node, digest, attestation)
		}
		err = errors.New("the attestation is not signed by the node's member key")
	}
	return attestedBy, err
}
