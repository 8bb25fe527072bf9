package coordinator

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// ecdsaProtocol signs with DKLs23 in two round trips. docs/ecdsa.md describes it.
type ecdsaProtocol struct{}

func (p ecdsaProtocol) prepareAttempt(a *attempt) { a.sendStarts(nil) }

func (p ecdsaProtocol) combineOutputs(a *attempt, key *wire.DerivedKey) (*Result, seat.Set) {
	var partials [seat.Count]transcript.Partial
	faultySigners := a.signers.Filter(func(signer seat.Index) bool { return !wire.DecodeFixed(a.outputs[signer], &partials[signer]) })
	if faultySigners != 0 {
		return nil, faultySigners
	}
	signature, err := transcript.Combine(wire.BuildECDSAStatement(a.request, key, a.signers), &partials)
	if fault, isFault := errors.AsType[*transcript.PeerError](err); isFault {
		return nil, seat.NewSet(fault.Peer)
	} else if err != nil {
		return nil, 0
	}
	return &Result{Signature: signature.Bytes[:], RecoveryID: signature.RecoveryID, PublicKey: key.Child}, 0
}

// identifyFaultySigners finds no signer: a partial of DKLs23 cannot be verified alone.
func (p ecdsaProtocol) identifyFaultySigners(_, _ *attempt) seat.Set { return 0 }

func (p ecdsaProtocol) receiveOffer(seat.Index, []byte) (isValid bool) { return false }
