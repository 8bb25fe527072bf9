package requests

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// The backlog is the weighted sum of the creations that wait for the log. See journal/key-placement.md.
const (
	maxCreationBacklog = 256
	// A creation weighs 1, or delayedWeight once it has waited for maxCreationDelay.
	delayedWeight    = 16
	maxCreationDelay = 200 * time.Millisecond
	// shardWeight is added per shard that must first be generated. It keeps what a whole group has admitted within requestTimeout.
	shardWeight = 86
)

// exceedsCreationLimit reports whether a request must be refused before it reaches the log. One
// that is pending or decided is never refused: it uses spare keys regardless, so its client must receive them.
func (t *Tracker) exceedsCreationLimit(view *View, request *auth.Request) bool {
	if request.Operation != auth.CreateKey || request.FindOnly {
		return false
	}
	backlog, awaitedKeyCount, signatures := 0, 0, map[string]bool{}
	for _, pending := range t.requests {
		other := pending.request
		if other.Operation != auth.CreateKey || other.FindOnly || signatures[string(other.Signature)] {
			continue
		}
		signatures[string(other.Signature)] = true
		if view.Now-pending.submittedAt > maxCreationDelay {
			backlog += delayedWeight
		} else {
			backlog++
		}
		if route := other.GetRoute(); pending.awaitedIndex == 0 && !other.IsLookup() && other.Import == nil && !other.StepOptions.IsQuery && route.NextGroup == view.State.Scope.Group && other.Scheme.GetCurve() == request.Scheme.GetCurve() {
			awaitedKeyCount += other.CountBatchKeys(route.BatchIndex, route.BatchSize)
		}
	}
	if missingCount := awaitedKeyCount - view.State.CountFreeSlots(request.Scheme.GetCurve()); missingCount > 0 && view.State.CountRequiredSlots(request) > 0 {
		backlog += missingCount * shardWeight / view.Topology.Settings.ShardSize
	}
	return backlog >= maxCreationBacklog && !signatures[string(request.Signature)] && view.State.FindDecision(request) == nil
}
