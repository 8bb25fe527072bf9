package coordinator

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// ecdsaProtocol signs with DKLs23 in 3 message delays, or in 4 without tickets. docs/ecdsa.md describes it.
type ecdsaProtocol struct{ pool ticketPool }

func (p *ecdsaProtocol) prepareAttempt(a *attempt) {
	var starts *[seat.Threshold]wire.ECDSAStart
	// With one credit the signers are congested. They replace no ticket then, and a refill of all clients would prolong the overload.
	if first := a.parent.attempts[0]; a == first && a.parent.flow.queue.GetLoad().Credits > 1 {
		starts = p.pool.takeStarts(a.signers, a.parent.owner.role.getActiveGeneration(), a.startTime)
	} else if first.state != nil {
		// A refresh invalidates the tickets of all signers at once, so a later attempt only asks for new ones.
		starts = new([seat.Threshold]wire.ECDSAStart)
	}
	if starts == nil {
		a.sendStarts(nil)
		return
	}
	a.state = starts
	// Members that have just returned lack setups. One attempt per member that can be spared may abort for that reason.
	spareCount := seat.Count - seat.Threshold - a.parent.owner.health.getSilentPeers(a.startTime, probeInterval).GetSize()
	for _, failureCount := range a.parent.setFailureCounts {
		spareCount -= int(failureCount)
	}
	hasAlternative := spareCount > 0 && p.pool.hasOffer.Load()
	a.sendStarts(func(signer seat.Index) []byte {
		start := &starts[a.signers.GetPosition(signer)]
		start.HasAlternative = hasAlternative
		return wire.AppendFixed(nil, start)
	})
}

func (p *ecdsaProtocol) combineOutputs(a *attempt, key *wire.DerivedKey) (*Result, seat.Set) {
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
func (p *ecdsaProtocol) identifyFaultySigners(_, _ *attempt) seat.Set { return 0 }

func (p *ecdsaProtocol) receiveOffer(from seat.Index, payload []byte) (isValid bool) {
	var offer wire.ECDSAOffer
	if isValid = wire.DecodeFixed(payload, &offer); isValid {
		p.pool.addOffer(from, &offer)
	}
	return isValid
}
