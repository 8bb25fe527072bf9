package simulator

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

func (c *checker) observeRequest(call *Call) {
	call.savedIndex = c.getSavedIndex()
	call.wasRevoked = c.isRevoked(call.Request)
	if request := call.Request; request.Operation.IsChange() {
		c.observeChange(call)
	} else {
		call.savedEpoch = c.getSavedEpoch(request.KeyID.Shard)
	}
}

// getSavedEpoch returns the last epoch that 4 members have acknowledged with their shares.
func (c *checker) getSavedEpoch(shard uint32) uint64 {
	var epoch uint64
	for c.getEpochRecord(epochID{shard: shard, epoch: epoch + 1}).acknowledgers.GetSize() >= seat.Threshold {
		epoch++
	}
	return epoch
}

func (c *checker) observeReply(call *Call) {
	if call.wasRevoked {
		c.group.CountMark("request of a revoked credential")
	}
	switch operation := call.Request.Operation; {
	case call.Err == nil && call.wasRevoked && !c.hasStaleSigner(call):
		c.reportViolation("P8: seat %d served %v %s after 4 members had confirmed the revocation of its credential", call.seat, operation, call.Request.RequestID)
	case operation.IsChange() && apierror.IsRejected(call.Err):
		c.observeRejection(call)
	case call.Err != nil:
		c.group.CountMark("refusal: " + string(apierror.GetCode(call.Err)))
	case operation == auth.Sign:
		c.group.CountMark("signature: " + call.Request.KeyID.Scheme.String())
		if !call.seat.IsValid() {
			c.group.CountMark("signature coordinated by the client")
		}
		c.checkSignature(call)
	default:
		c.group.CountMark("acknowledged: " + operation.String())
		c.checkAcknowledgedRequest(call)
	}
}

// findKey returns the record of a key after the entry at index.
func (c *checker) findKey(request *auth.Request, index uint64) (keyring.Key, error) {
	if shards := c.history[index].shards; int(request.KeyID.Shard) < len(shards) {
		return shards[request.KeyID.Shard].FindKey(request.KeyID)
	}
	return keyring.Key{}, keyring.ErrUnassigned
}

func (c *checker) checkSignature(call *Call) {
	request, result := call.Request, call.Result
	key, err := c.findKey(request, c.state.Index)
	if err == nil {
		publicKey := request.KeyID.Scheme.FormatPublicKey(key.PublicKey)
		if request.Taproot || len(request.Path) > 0 {
			publicKey = result.PublicKey
		}
		err = history.VerifySignature(request.KeyID.Scheme, publicKey, request.Message, result.Signature, result.RecoveryID)
	}
	if err != nil {
		c.reportViolation("P1: seat %d returned an invalid signature for %s: %v", call.seat, request.RequestID, err)
		return
	}
	nonce := [32]byte(result.Signature)
	if c.nonces[nonce] {
		c.reportViolation("nonce: the signature for %s repeats the nonce %x", request.RequestID, nonce)
	}
	c.nonces[nonce] = true

	isStale, isForbidden := result.Epoch < call.savedEpoch, !c.wasPermittedDuring(call)
	switch {
	case (isStale || isForbidden) && c.hasStaleSigner(call):
		c.group.CountMark("stale signature after a wrong declare-intact")
	case isStale:
		c.reportViolation("P2: seats %07b signed %s with epoch %d after epoch %d was saved", result.Signers, request.RequestID, result.Epoch, call.savedEpoch)
	case isForbidden:
		c.reportViolation("P8: seats %07b signed %s with a key that is disabled or has another owner since index %d", result.Signers, request.RequestID, call.savedIndex)
	}
}

func haveSameIDs(a, b []keyring.Key) bool {
	return slices.EqualFunc(a, b, func(x, y keyring.Key) bool { return x.ID == y.ID })
}

func (c *checker) checkAcknowledgedRequest(call *Call) {
	request := call.Request
	outcome := c.state.FindOutcome(request)
	if outcome == nil && request.Operation != auth.CreateKey && c.state.TimeMS > request.ExpiresAtMS {
		return
	}
	if outcome != nil && call.node.Member == nil {
		c.observeFailedResponder(call, outcome.Index)
	}
	if outcome == nil || outcome.Index > c.getSavedIndex() || !haveSameIDs(call.Keys, c.state.ListKeys(outcome)) {
		c.reportViolation("P5: seat %d acknowledged %v %s, which 4 members have not applied", call.seat, request.Operation, request.RequestID)
		return
	}
	switch request.Operation {
	case auth.CreateKey:
		c.checkCreation(call)
	case auth.RefreshKey:
		if epoch, saved := call.Keys[0].Epoch, c.getSavedEpoch(request.KeyID.Shard); epoch < outcome.Epoch || epoch > saved {
			c.reportViolation("P2: %s returned epoch %d, expected at least %d and at most the saved epoch %d", request.RequestID, epoch, outcome.Epoch, saved)
		}
	}
}

func (c *checker) checkCreation(call *Call) {
	requestID := call.Request.RequestID
	if earlier, ok := c.createdKeys[requestID]; ok {
		c.group.CountMark("repeated creation answered")
		if !haveSameIDs(earlier, call.Keys) {
			c.reportViolation("P8: two replies to %s name different keys", requestID)
		}
		return
	}
	if len(call.Keys) != int(call.Request.Count) {
		c.reportViolation("P8: %s returned %d keys, expected %d", requestID, len(call.Keys), call.Request.Count)
	}
	for _, key := range call.Keys {
		if c.getSavedEpoch(key.ID.Shard) == 0 {
			c.reportViolation("P5: %s was acknowledged before 4 members had stored shard %d", requestID, key.ID.Shard)
		}
		if slices.ContainsFunc(c.group.AcknowledgedKeys, func(other keyring.Key) bool { return other.ID.Shard == key.ID.Shard && other.ID.Slot == key.ID.Slot }) {
			c.reportViolation("P8: %s returned key %s, whose slot another request has", requestID, key.ID)
		}
		c.group.AcknowledgedKeys = append(c.group.AcknowledgedKeys, key)
	}
	c.createdKeys[requestID] = call.Keys
}
