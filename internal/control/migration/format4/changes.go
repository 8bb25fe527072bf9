package format4

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// KeyChange is a request that took effect, or a deletion or recovery that became final.
type KeyChange struct {
	// Request is nil for a deletion or recovery that became final.
	Request *auth.Request
	// IsRecovery tells a completed recovery from a deletion.
	IsRecovery bool
	// Keys holds the records after the change.
	Keys []keyring.Key
}

// observeRequest returns the function that adds request, which may be nil, to
// Effects.KeyChanges if it has taken effect between the two calls.
func (s *State) observeRequest(request *auth.Request) func() {
	findOutcome := func() *Outcome {
		if request.Operation == auth.CreateKey && !s.isEntryBefore(formatWithGroupKeys) {
			return s.FindOutcome(request)
		}
		return s.Outcomes[GetRequestKey(request)]
	}
	if request == nil || findOutcome() != nil || s.isRepeatedLabel(request) {
		return func() {}
	}
	return func() {
		if outcome := findOutcome(); outcome != nil && len(outcome.Slots) > 0 {
			s.effects.KeyChanges = append(s.effects.KeyChanges, KeyChange{Request: request, Keys: s.ListKeys(outcome)})
		}
	}
}

// isRepeatedLabel reports whether request is a creation whose label has its key. Its entry records only the request ID.
func (s *State) isRepeatedLabel(request *auth.Request) bool {
	if request.Operation != auth.CreateKey || s.isEntryBefore(formatWithShareClaims) {
		return false
	}
	placement := s.findNamePlacement(request.SplitNames()[0])
	return placement != nil && placement.hasKeys()
}

func (s *State) recordDeletion(shard uint32, slotIndex int) {
	s.effects.KeyChanges = append(s.effects.KeyChanges, KeyChange{Keys: []keyring.Key{s.GetShardKeys(shard).GetKey(slotIndex)}})
}
