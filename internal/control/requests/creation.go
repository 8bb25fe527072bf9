package requests

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// The backlog is the weighted sum of the creations that the log has yet to decide. See journal/key-placement.md.
// Reservations have a backlog of their own, because they take other shards.
const (
	maxCreationBacklog = 256
	// A creation weighs 1, or delayedWeight once it has waited for maxCreationDelay. That covers an election across regions.
	delayedWeight    = 16
	maxCreationDelay = 3 * time.Second
	// shardWeight is added per shard that must first be generated. It keeps what a whole group has admitted within requestTimeout.
	shardWeight = 86
)

// exceedsCreationLimit reports whether a request must be refused before it reaches the log. One
// that is pending or decided is never refused: it uses spare keys regardless, so its client must receive them.
// A creation with two names is refused at the query of its label, because a later refusal would waste the steps in the other name's home.
func (t *Tracker) exceedsCreationLimit(view *View, request *auth.Request) bool {
	if request.Operation != auth.CreateKey && request.Operation != auth.ReserveImport || request.FindOnly || request.StepOptions.IDStep > 0 && request.GetRoute().Step == 0 {
		return false
	}
	backlog, awaitedKeyCount, keyCurve := 0, 0, request.Scheme.GetCurve()
	for _, pending := range t.requests {
		other := pending.request
		if other.Operation != request.Operation || other.FindOnly || pending.awaitedIndex != 0 || pending.isCopy {
			continue
		}
		if view.Now-pending.submittedAt > maxCreationDelay {
			backlog += delayedWeight
		} else {
			backlog++
		}
		if other.Scheme.GetCurve() == keyCurve {
			awaitedKeyCount += countAwaitedSlots(view, other)
		}
	}
	freeCount, needsSlots := view.State.CountFreeSlots(keyCurve), true
	if request.Operation == auth.ReserveImport {
		_, freeCount = view.State.FindImportShard(request)
	} else {
		needsSlots = awaitedKeyCount > freeCount && view.State.CountRequiredSlots(request) > 0
	}
	if needsSlots {
		backlog += max(awaitedKeyCount-freeCount, 0) * shardWeight / view.Topology.Settings.ShardSize
	}
	if backlog < maxCreationBacklog {
		return false
	}
	decision := view.State.FindDecision(request)
	return decision == nil || decision.Flags.IsOpen && request.StepOptions.Names == auth.LabelOnly
}

// countAwaitedSlots returns the free slots of this group that an undecided creation or reservation would take.
func countAwaitedSlots(view *View, request *auth.Request) int {
	switch route := request.GetRoute(); {
	case request.Operation == auth.ReserveImport:
		// A reservation ends with its shard.
		return min(int(request.Count), view.Topology.Settings.ShardSize)
	case request.IsLookup() || request.Import != nil || request.StepOptions.IsQuery || route.NextGroup != view.State.Scope.Group:
		return 0
	default:
		return request.CountBatchKeys(route.BatchIndex, route.BatchSize)
	}
}
