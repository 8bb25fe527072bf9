package coordinator

import (
	"bytes"
	"math/bits"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func (s *Coordinator) combineAttempt(a *attempt) {
	var result *Result
	var faultySigners seat.Set
	key, hasKey := a.resolveKey()
	if hasKey {
		result, faultySigners = s.protocols[a.request.KeyID.Scheme].combineOutputs(a, &key)
	}
	if result == nil {
		s.Counters.InvalidSignatures.Add(1)
	} else {
		result.Epoch, result.Signers = a.epoch, a.signers
	}
	s.flagSigners(faultySigners, "malformed output", a.id)
	s.updateState(func() {
		a.result, a.isInvalid = result, result == nil && hasKey && faultySigners == 0
		s.handleEventLocked(policy.Combined{AttemptID: a.id, IsValid: result != nil})
	})
}

// identifyFaults compares the other attempts of a finished call with the valid one.
func (s *Coordinator) identifyFaults(valid *attempt, invalidAttempts []*attempt) {
	// One of the 4 signers that agreed on the key's record is honest.
	record := valid.keyRecords[bits.TrailingZeros8(uint8(valid.signers))]
	for _, a := range valid.call.attempts {
		s.FlagSigners(a.signers.Filter(func(signer seat.Index) bool {
			return valid.local.PublicKey == nil && a.local.PublicKey == nil && len(a.outputs[signer]) > 0 && !bytes.Equal(a.keyRecords[signer], record)
		}), "false key record")
	}
	for _, invalid := range invalidAttempts[:min(len(invalidAttempts), seat.Threshold)] {
		s.FlagSigners(s.protocols[valid.request.KeyID.Scheme].identifyFaultySigners(invalid, valid), "invalid partial signature")
	}
}

// resolveKey returns the request's key. A coordinator without the record takes
// it from the signers: the key ID binds the public key, and one of 4 signers
// that agree on the chain code is honest.
func (a *attempt) resolveKey() (key wire.DerivedKey, isValid bool) {
	var chainCode [32]byte
	publicKey := a.local.PublicKey
	if publicKey == nil {
		var record []byte
		for signer := range a.signers.All() {
			if record != nil && !bytes.Equal(record, a.keyRecords[signer]) || len(a.keyRecords[signer]) <= len(chainCode) {
				return wire.DerivedKey{}, false
			}
			record = a.keyRecords[signer]
		}
		chainCode, publicKey = [32]byte(record), record[len(chainCode):]
		if !a.request.KeyID.MatchesPublicKey(publicKey) {
			return wire.DerivedKey{}, false
		}
	} else if len(a.request.Path) > 0 {
		chainCode = a.local.ChainCode
	}
	key, err := wire.DeriveKey(publicKey, chainCode, a.request.Path)
	return key, err == nil
}
