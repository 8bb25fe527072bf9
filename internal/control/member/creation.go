package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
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
func (m *Member) exceedsCreationLimit(request *auth.Request) bool {
	if request.Operation != auth.CreateKey {
		return false
	}
	backlog, awaitedKeyCount, signatures := 0, 0, map[string]bool{}
	for _, pending := range m.requests {
		other := pending.request
		if other.Operation != auth.CreateKey || signatures[string(other.Signature)] {
			continue
		}
		signatures[string(other.Signature)] = true
		if m.getUptime()-pending.submittedAt > maxCreationDelay {
			backlog += delayedWeight
		} else {
			backlog++
		}
		if route := other.GetRoute(); pending.awaitedIndex == 0 && !other.FindOnly && route.NextGroup == m.scope.Group && other.Scheme.GetCurve() == request.Scheme.GetCurve() {
			awaitedKeyCount += other.CountBatchKeys(route.BatchIndex, route.BatchSize)
		}
	}
	if missingCount := awaitedKeyCount - m.state.CountFreeSlots(request.Scheme.GetCurve()); missingCount > 0 && m.state.CountRequiredSlots(request) > 0 {
		backlog += missingCount * shardWeight / m.topology.Settings.ShardSize
	}
	return backlog >= maxCreationBacklog && !signatures[string(request.Signature)] && m.state.FindDecision(request) == nil
}

// ListFormat1Creations returns the final list of the group's creations of log format 1, in any order.
func (m *Member) ListFormat1Creations() ([]groupstate.Format1Creation, error) {
	if m.replica != nil {
		if creations, isFinal := m.state.ListFormat1Creations(); isFinal {
			return creations, nil
		}
	}
	return nil, apierror.New(apierror.Unavailable, "this member has not yet applied a log entry of the current format")
}
