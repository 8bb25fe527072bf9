package coordinator

import (
	"errors"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// spareTicketCount requests of a light client may overlap. At 1 per second and a round trip of 66 ms, 1 in 400 overlaps with 2 others.
const spareTicketCount = 3

// ecdsaProtocol signs with DKLs23 in 3 message delays, or in 4 without tickets. docs/ecdsa.md describes it.
type ecdsaProtocol struct {
	owner *Coordinator
	pool  ticketPool
	// isRefillScheduled is always false on a member. shortageCount counts the consecutive refills that found offers missing.
	isRefillScheduled bool
	shortageCount     int
}

// scheduleRefillLocked makes a client check its spare offers. The delay grows while the signers
// send none, as in a group without ECDSA keys, and lets a new client measure its round trips first.
func (p *ecdsaProtocol) scheduleRefillLocked() {
	if s := p.owner; s.local == nil && !p.isRefillScheduled {
		p.isRefillScheduled = true
		s.config.Scheduler.AfterFunc(time.Duration(p.shortageCount+1)*reportInterval/2, func() { s.updateState(p.refillPoolLocked) })
	}
}

func (p *ecdsaProtocol) refillPoolLocked() {
	s := p.owner
	signers := s.machine.SelectTicketSet(s.now)
	shortages := p.pool.findShortages(signers, spareTicketCount)
	if p.isRefillScheduled = false; shortages == 0 || s.isClosed {
		p.shortageCount = 0
		return
	}
	request := &wire.Message{Kind: wire.KindOfferRequest, Scheme: keyid.ECDSA, Payload: []byte{byte(signers)}}
	for signer := range shortages.All() {
		s.addTaskLocked(func() { s.sendMessage(signer, request, 0) })
	}
	p.scheduleRefillLocked()
	p.shortageCount++
}

// ecdsaStarts holds the signers' payloads in order of seat.
type ecdsaStarts = [seat.Threshold]wire.ECDSAStart

func (p *ecdsaProtocol) prepareLocked(a *attempt, action policy.Prepare) {
	var starts *ecdsaStarts
	// With one credit the signers are congested. They replace no ticket then, and a refill of all clients would prolong the overload.
	if first := a.call.attempts[0]; a == first && action.Credits > 1 {
		starts = p.pool.takeStarts(a.signers, p.owner.getActiveGeneration())
	} else if first.state != nil {
		// A refresh invalidates the tickets of all signers at once, so a later attempt only asks for new ones.
		starts = new(ecdsaStarts)
	}
	if starts != nil {
		a.state = starts
		for position := range starts {
			starts[position].HasAlternative = action.HasAlternative && p.pool.hasOffer
		}
	}
}

func (p *ecdsaProtocol) buildPayloads(a *attempt) (payloads [seat.Count][]byte, _ seat.Set) {
	if starts, hasStarts := a.state.(*ecdsaStarts); hasStarts {
		for signer := range a.signers.All() {
			payloads[signer] = wire.AppendFixed(nil, &starts[a.signers.GetPosition(signer)])
		}
	}
	return payloads, 0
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

func (p *ecdsaProtocol) receiveOfferLocked(from seat.Index, payload []byte) (isValid bool) {
	var offer wire.ECDSAOffer
	if isValid = wire.DecodeFixed(payload, &offer); isValid {
		p.pool.addOffer(from, &offer, p.owner.now)
		// A member is busy, and learns of each refresh from its own log.
		if p.owner.local == nil {
			p.pool.dropEarlierOffers(from, p.owner.now.Add(-maxEarlierOfferAge))
		} else {
			p.pool.dropEarlierOffers(from, p.owner.now)
		}
	}
	return isValid
}
