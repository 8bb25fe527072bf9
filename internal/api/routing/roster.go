package routing

import (
	"context"
	"errors"
	"fmt"
	"math"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// mergeRoster records a verified candidate, and returns the newest of it, the
// cached roster and the topology's checkpoint.
func (r *Router) mergeRoster(group uint16, candidate roster.Roster) roster.Roster {
	checkpoint, state := r.config.GetTopology().Groups[group].Checkpoint, r.getGroup(group)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if candidate.Version > state.roster.Version {
		state.roster = candidate
	}
	if checkpoint.Version >= state.roster.Version {
		return checkpoint
	}
	return state.roster
}

// GetRoster returns the newest known roster of a group in the topology.
func (r *Router) GetRoster(group uint16) roster.Roster {
	return r.mergeRoster(group, roster.Roster{})
}

// FollowRoster verifies the node's roster links until minVersion is known or
// the node has no more, and returns the newest known roster of its group.
func (r *Router) FollowRoster(ctx context.Context, node *Node, minVersion uint64) (roster.Roster, error) {
	group, _ := topology.LocateNode(node.Number)
	known := r.GetRoster(group)
	for known.Version < minVersion {
		// A caller that asks for all links, such as for a checkpoint, gets no proof instead.
		if minVersion != math.MaxUint64 {
			if known = r.skipLinks(ctx, group, minVersion); known.Version >= minVersion {
				break
			}
		}
		response, err := node.Cluster.ListRosterLinks(ctx, &dilmunv1.ListRosterLinksRequest{AfterVersion: known.Version})
		if err != nil {
			// A node drops the links before its checkpoint, which is in its topology.
			if r.PollTopology(ctx, []*Node{node}, connectTimeout) == nil && r.GetRoster(group).Version > known.Version {
				known = r.GetRoster(group)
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
		next, err := known.FollowChain(roster.Scope{ClusterID: r.config.GetTopology().ClusterID, Group: group}, links)
		if err != nil {
			return roster.Roster{}, fmt.Errorf("invalid roster chain: %w", err)
		}
		known = r.mergeRoster(group, next)
	}
	return known, nil
}

// Vote is one member's answer, and its attestation of the answer's digest.
type Vote[Answer any] struct {
	Answer      Answer
	Digest      [32]byte
	Attestation *dilmunv1.Attestation

	// attestedBy is the member key that signed Digest, or zero.
	attestedBy roster.Key
}

// Tally holds each member's last vote, and the largest set of them that attest the same digest.
type Tally[Answer any] struct {
	Votes    [seat.Count]Vote[Answer]
	Agreeing seat.Set
}

// RequireAgreement makes call verify each vote, and succeed once 4 members agree. At most 3 are corrupt, so that answer is
// the group's. Only the keys of one roster count: member keys that were stolen at different times must not add up to a quorum.
func (t *Tally[Answer]) RequireAgreement(r *Router, call *Call[Vote[Answer]]) {
	send := call.Send
	call.Send = func(ctx context.Context, node *Node) (Vote[Answer], error) {
		vote, err := send(ctx, node)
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
			if matching := attested.Filter(func(i seat.Index) bool { return t.Votes[i].Digest == t.Votes[candidate].Digest }); matching.GetSize() > t.Agreeing.GetSize() {
				t.Agreeing = matching
			}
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
		err = errors.New("the attestation is not signed by the node's member key")
	}
	return attestedBy, err
}
