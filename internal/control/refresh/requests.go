package refresh

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file has the leader's part of a refresh request; groupstate/healing.go describes the steps.

const (
	// minDemandInterval limits the rate at which one member can cause refreshes.
	minDemandInterval = 125 * time.Millisecond
	// maxRotationsPerRequest covers a rotation that began before the request, and a restart.
	maxRotationsPerRequest = 3
)

// Demand asks the leader to refresh a shard again, because a request waits for a live member.
type Demand struct {
	_     struct{} `cbor:",toarray"`
	Shard uint32
	Epoch uint64
}

// requests is what a Scheduler remembers of refresh requests.
type requests struct {
	// demands holds the last demand of each member.
	demands  [seat.Count]Demand
	demandAt [seat.Count]time.Duration
	// rotationCounts counts the early rotations since the request at countedIndex.
	rotationCounts [seat.Count]int
	countedIndex   uint64
}

// FilterRotated returns the seats whose member key was generated after the entry at index.
func FilterRotated(state *groupstate.State, seats seat.Set, index uint64) seat.Set {
	return seats.Filter(func(i seat.Index) bool { return state.Seats[i].KeyOriginIndex >= index })
}

// ReceiveDemand replaces a member's demand, and reports false if it exceeds the rate limit.
func (s *Scheduler) ReceiveDemand(from seat.Index, demand Demand, now time.Duration) bool {
	isAccepted := deadline.AdvanceIfDue(&s.demandAt[from], now, minDemandInterval)
	if isAccepted {
		s.demands[from] = demand
	}
	return isAccepted
}

// AdmitEarlyRotation counts a rotation of a young member key, and reports whether a refresh request needs it.
func (s *Scheduler) AdmitEarlyRotation(state *groupstate.State, index seat.Index) bool {
	if s.countedIndex != state.RefreshRequestIndex {
		s.countedIndex, s.rotationCounts = state.RefreshRequestIndex, [seat.Count]int{}
	}
	s.rotationCounts[index]++
	return state.NeedsNewMemberKey(index) && s.rotationCounts[index] <= maxRotationsPerRequest
}

// isRequested reports whether a client waits for a refresh of the shard that can start now.
func (r *requests) isRequested(view *View, number uint32) bool {
	shard := view.State.Shards[number]
	return slices.Contains(r.demands[:], Demand{Shard: number, Epoch: shard.Epoch}) ||
		shard.Urgency == groupstate.UrgencyRequested && FilterRotated(view.State, view.Live, shard.RequestIndex) == view.Live
}

// hasDemand reports whether a member demands the refresh of a shard's present epoch.
func (r *requests) hasDemand(state *groupstate.State) bool {
	return slices.ContainsFunc(r.demands[:], func(demand Demand) bool {
		shard := state.GetShard(demand.Shard)
		return shard != nil && shard.Epoch == demand.Epoch
	})
}

// takeDemands removes every copy of demand, and reports whether there was one.
func (r *requests) takeDemands(demand Demand) (isFound bool) {
	for i := range r.demands {
		if r.demands[i] == demand {
			r.demands[i], isFound = Demand{}, true
		}
	}
	return isFound
}
