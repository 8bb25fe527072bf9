package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

// A member refuses further creations while maxPendingCreations wait for the log, or while
// minPendingCreations do and one has waited for maxCreationDelay. See journal/key-placement.md.
const (
	minPendingCreations, maxPendingCreations = 16, 256
	maxCreationDelay                         = 200 * time.Millisecond
)

// exceedsCreationLimit reports whether a request must be refused before it reaches the log. One
// that is pending or decided is never refused: it uses spare keys regardless, so its client must receive them.
func (m *Member) exceedsCreationLimit(request *auth.Request) bool {
	if request.Operation != auth.CreateKey || len(m.requests) < minPendingCreations {
		return false
	}
	limit, signatures := maxPendingCreations, map[string]bool{}
	for _, pending := range m.requests {
		if pending.request.Operation != auth.CreateKey {
			continue
		}
		signatures[string(pending.request.Signature)] = true
		if m.getUptime()-pending.submittedAt > maxCreationDelay {
			limit = minPendingCreations
		}
	}
	return len(signatures) >= limit && !signatures[string(request.Signature)] && m.state.FindDecision(request) == nil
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
