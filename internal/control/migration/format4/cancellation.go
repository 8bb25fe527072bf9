package format4

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// IsApplicableCancellation reports whether the next entry would apply an untrusted request, and so end a pending deletion or recovery.
func (s *State) IsApplicableCancellation(request *auth.Request) bool {
	operation := request.Operation
	endsRecovery := operation == auth.CancelRecovery || operation == auth.SetOwner || operation == auth.ScheduleDeletion
	if !endsRecovery && operation != auth.CancelDeletion {
		return false
	}
	key, err := s.GetShardKeys(request.KeyID.Shard).FindKey(request.KeyID)
	if err != nil || endsRecovery && key.Recovery == nil || !endsRecovery && key.State != keyring.KeyPendingDeletion ||
		s.Outcomes[GetRequestKey(request)] != nil || s.checkGroup(request) != nil || s.FindDecision(request) != nil || request.Authenticate(s.topology) != nil {
		return false
	}
	_, err = s.prepareAttempt(request)
	return err == nil
}
