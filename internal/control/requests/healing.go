package requests

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file drives the steps of a refresh request; groupstate/healing.go describes them.

// rotationWait is how long a requested refresh waits for the member keys of all live members, beyond View.RenewalTime.
const rotationWait = 3 * time.Second

// advanceHealing reports whether a refresh request is complete. If not, it demands
// a refresh that the leader would not start by itself.
func (pending *pendingRequest) advanceHealing(view *View, outcome *groupstate.Outcome) bool {
	number := outcome.Slots[0].Shard
	// An entry of format 1 sets no RefreshRequestIndex.
	shard, index := view.State.Shards[number], min(outcome.Index, view.State.RefreshRequestIndex)
	awaited := view.Live | view.RemoteLive | view.Running | seat.Full.Filter(func(i seat.Index) bool { return view.RunningIndexes[i] >= outcome.Index })
	pending.unhealed = awaited & findUnhealed(view.State, outcome)
	if pending.unhealed == 0 {
		return shard.Epoch >= outcome.Epoch && view.hasQuorum()
	}
	ready := view.FilterHolders(refresh.FilterRotated(view.State, pending.unhealed, index), number)
	isLate := view.Now-pending.submittedAt > rotationWait+view.RenewalTime
	isNeeded := isLate
	if shard.Urgency != groupstate.UrgencyRequested {
		isNeeded = ready == pending.unhealed || isLate && ready != 0
	}
	if view.HasLeader && isNeeded && deadline.AdvanceIfDue(&pending.sendAt, view.Now, deadline.ResendInterval) {
		view.SendDemand(&refresh.Demand{Shard: number, Epoch: shard.Epoch})
	}
	return false
}

// findUnhealed returns the seats of which a stolen copy, if it predates a refresh request, may still yield a current share.
func findUnhealed(state *groupstate.State, outcome *groupstate.Outcome) seat.Set {
	shard, index := state.Shards[outcome.Slots[0].Shard], min(outcome.Index, state.RefreshRequestIndex)
	return seat.Full.Filter(func(i seat.Index) bool { return shard.HealedIndexes[i] < index })
}
