package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

// A member refuses further creations while maxPendingCreations wait for the log, or while
// minPendingCreations do and one has waited for maxCreationDelay, or while they need
// maxAwaitedShards shards beyond the spare keys. See journal/key-placement.md.
const (
	minPendingCreations, maxPendingCreations = 16, 256
	maxCreationDelay                         = 200 * time.Millisecond
	// maxAwaitedShards keeps the key generation that a whole group has admitted within requestTimeout.
	maxAwaitedShards = 3
)

// exceedsCreationLimit reports whether a request must be refused before it reaches the log. One
// that is pending or decided is never refused: it uses spare keys regardless, so its client must receive them.
func (m *Member) exceedsCreationLimit(request *auth.Request) bool {
	if request.Operation != auth.CreateKey {
		return false
	}
	limit, signatures, awaitedKeyCount := maxPendingCreations, map[string]bool{}, 0
	for _, pending := range m.requests {
		other := pending.request
		if other.Operation != auth.CreateKey || signatures[string(other.Signature)] {
			continue
		}
		signatures[string(other.Signature)] = true
		if m.getUptime()-pending.submittedAt > maxCreationDelay {
			limit = minPendingCreations
		}
		if route := other.GetRoute(); pending.awaitedIndex == 0 && !other.FindOnly && route.NextGroup == m.scope.Group && other.Scheme.GetCurve() == request.Scheme.GetCurve() {
			awaitedKeyCount += other.CountBatchKeys(route.BatchIndex, route.BatchSize)
		}
	}
	if signatures[string(request.Signature)] {
		return false
	}
	excessKeyCount := awaitedKeyCount - maxAwaitedShards*m.topology.Settings.ShardSize
	if excessKeyCount >= 0 && excessKeyCount >= m.state.CountFreeSlots(request.Scheme.GetCurve()) && m.state.CountRequiredSlots(request) > 0 {
		return true
	}
	return len(signatures) >= limit && m.state.FindDecision(request) == nil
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
